"""The events of a run, and their JSON Lines file. Times are Unix times in seconds."""

import json
import threading
import time
from collections.abc import Iterable
from dataclasses import asdict, dataclass, field
from enum import IntEnum
from pathlib import Path
from typing import Any

MONOTONIC_TO_UNIX_S = time.time() - time.monotonic()
# The kinds of exit code 1 after which a write has no effect.
REJECTION_KINDS = ("already_exists", "conflict", "needs_consent", "no_tokens")
MAX_CLOCK_ERROR_S = 10


class ExitCode(IntEnum):
    DONE = 0
    ERROR = 1
    USAGE = 2
    NOT_FOUND = 3
    REFUSED = 4
    FIRED = 5


def get_time() -> float:
    """Returns a Unix time that does not follow steps of the wall clock."""
    return MONOTONIC_TO_UNIX_S + time.monotonic()


@dataclass(frozen=True)
class Content:
    digest: str
    size_bytes: int


@dataclass(frozen=True)
class Command:
    """One `tiwa` process of a user. `exit_code` is `None` after a timeout."""

    user: str
    device: str
    action: str
    start_s: float
    end_s: float
    exit_code: int | None
    output: dict[str, Any] = field(default_factory=dict)
    name: str = ""
    # By record name, the files that the command was given or that it created.
    contents: dict[str, Content] = field(default_factory=dict)
    # The terms that `release set` was given. Recipients are user names.
    recipients: list[str] = field(default_factory=list)
    interval_s: float = 0
    # `None` unless the release is locked.
    final_deadline_s: int | None = None
    # The time of `check-in --until`.
    until_s: int = 0
    is_final: bool = False
    arguments: list[str] = field(default_factory=list)
    stderr: str = ""

    @property
    def is_successful(self) -> bool:
        return self.exit_code == ExitCode.DONE

    @property
    def error_kind(self) -> str:
        return str(self.output.get("error", {}).get("kind", ""))

    @property
    def is_rejected(self) -> bool:
        """Whether the command reported that it changed nothing."""
        if self.exit_code == ExitCode.ERROR:
            return self.error_kind in REJECTION_KINDS or (
                self.action == "revoked-check-in" and self.error_kind == "wrong_key"
            )
        if self.exit_code == ExitCode.USAGE and self.until_s:
            return self.end_s > self.until_s - MAX_CLOCK_ERROR_S
        if self.exit_code == ExitCode.USAGE and self.final_deadline_s is not None:
            # An outage can delay a lock until its first deadline would follow its final one.
            return self.end_s + self.interval_s > self.final_deadline_s
        return self.exit_code in (ExitCode.NOT_FOUND, ExitCode.FIRED)


@dataclass(frozen=True)
class Fault:
    """An injected fault, from its start until the cluster was healthy again."""

    kind: str
    peers: list[str]
    start_s: float
    end_s: float


@dataclass(frozen=True)
class Outage:
    """The part of a fault during which its peers were killed or paused."""

    start_s: float
    end_s: float


@dataclass(frozen=True)
class DiskScan:
    """A search of peers' files. `matches` maps a path to the labels of the markers in it."""

    scanned_bytes: int
    matches: dict[str, list[str]]


@dataclass(frozen=True)
class Abort:
    """The error that ended a part of the run."""

    message: str


Event = Command | Fault | Outage | DiskScan | Abort
EVENT_TYPES: dict[str, type[Event]] = {
    event_type.__name__: event_type for event_type in (Command, Fault, Outage, DiskScan, Abort)
}


@dataclass(frozen=True)
class History:
    events: list[Event]

    def select_commands(self, *actions: str) -> list[Command]:
        """Returns the commands with one of `actions`, or all of them, by start time."""
        commands = (event for event in self.events if isinstance(event, Command))
        return sorted(
            (command for command in commands if not actions or command.action in actions),
            key=lambda command: command.start_s,
        )

    def select_faults(self) -> list[Fault]:
        return [event for event in self.events if isinstance(event, Fault)]


def encode_event(event: Event) -> str:
    return json.dumps({"type": type(event).__name__, **asdict(event)})


def decode_history(lines: Iterable[str]) -> History:
    events = []
    for line in lines:
        fields = json.loads(line)
        if "contents" in fields:
            contents = fields["contents"].items()
            fields["contents"] = {name: Content(**content) for name, content in contents}
        events.append(EVENT_TYPES[fields.pop("type")](**fields))
    return History(events)


class Recorder:
    """Appends the events of all threads to the file at `path`."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.events: list[Event] = []
        self.lock = threading.Lock()

    def record_event(self, event: Event) -> None:
        with self.lock, self.path.open("a") as file:
            file.write(encode_event(event) + "\n")
            self.events.append(event)

    def get_history(self) -> History:
        with self.lock:
            return History(list(self.events))
