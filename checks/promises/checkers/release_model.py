"""Collects what a history says about each release. A name has at most one `release set`."""

import math
from dataclasses import dataclass
from typing import Any

from ..history import Command, Content, ExitCode, History

FIRING_LIMIT_S = 600
# A deadline includes a random extension of up to 1% of the interval.
MAX_INTERVAL_FACTOR = 1.01
# Members' readings of network time agree within 10 s.
NETWORK_TIME_ERROR_S = 10


@dataclass(frozen=True)
class Report:
    """The entry of one release in the output of `command`."""

    command: Command
    entry: dict[str, Any]

    @property
    def deadline_s(self) -> float:
        return float(self.entry["deadline_unix_ms"]) / 1000


@dataclass(frozen=True)
class Release:
    set_command: Command
    # The owner's commands on this name, and on all names, by start time.
    owner_commands: list[Command]
    # The entries of `inbox` commands, with the state `collected`.
    collections: list[Report]

    @property
    def name(self) -> str:
        return self.set_command.name

    @property
    def is_locked(self) -> bool:
        return self.set_command.final_deadline_s is not None

    @property
    def final_deadline_s(self) -> float:
        return self.set_command.final_deadline_s or math.inf

    @property
    def first_deadline_s(self) -> float:
        """The reported deadline, or its lower bound if `release set` reported none."""
        command = self.set_command
        if command.is_successful:
            return Report(command, command.output).deadline_s
        return command.start_s + command.interval_s - NETWORK_TIME_ERROR_S

    def select_commands(self, *actions: str) -> list[Command]:
        return [command for command in self.owner_commands if command.action in actions]

    def select_reports(self, *states: str) -> list[Report]:
        """Returns the entries of `check-in` and `release list` that have one of `states`."""
        return [
            Report(command, entry)
            for command in self.select_commands("check-in", "list")
            for entry in command.output.get("releases", [])
            if entry["name"] == self.name and entry["state"] in states
        ]

    def list_cancellations(self) -> list[Command]:
        """Returns the saved cancellations and those of unknown outcome."""
        actions = ["cancel"] if self.is_locked else ["cancel", "rm"]
        return [command for command in self.select_commands(*actions) if not command.is_rejected]

    def find_first_firing_evidence(self) -> Command | None:
        commands = [report.command for report in self.collections + self.select_reports("fired")]
        commands += [
            command
            for command in self.owner_commands
            if command.name
            and (command.exit_code == ExitCode.FIRED or "fired_names" in command.output)
        ]
        return min(commands, key=lambda command: command.end_s, default=None)

    def list_possible_contents(self) -> list[Content]:
        """Returns the last saved content, and those of later writes of unknown outcome.

        Writes after a lock, or after the firing that they report, do not count.
        """
        contents: list[Content] = []
        for write in self.select_commands("put", "overwrite"):
            is_after_lock = self.is_locked and write.start_s > self.set_command.end_s
            if is_after_lock or "fired_names" in write.output:
                break
            if write.is_successful:
                contents.clear()
            if not write.is_rejected:
                contents.append(write.contents[self.name])
        return contents

    def compute_firing_limit(self, history: History) -> float:
        """Returns the time by which recipients must have the release, unless it was cancelled."""
        interval_s = self.set_command.interval_s * MAX_INTERVAL_FACTOR
        deadlines = [self.first_deadline_s]
        deadlines += [report.deadline_s for report in self.select_reports("saved")]
        answered = [report.command for report in self.select_reports("saved", "fired")]
        deadlines += [
            max(command.end_s + interval_s, command.until_s)
            for command in self.select_commands("check-in")
            if not command.is_successful and command not in answered
        ]
        # Its report names no release.
        deadlines += [
            command.end_s + interval_s for command in self.select_commands("key-check-in")
        ]
        deadline_s = min(max(deadlines), self.final_deadline_s)
        outage_s = sum(
            fault.end_s - fault.start_s
            for fault in history.select_faults()
            if fault.kind == "restart-all"
            and fault.end_s > deadline_s
            and fault.start_s < deadline_s + FIRING_LIMIT_S
        )
        return deadline_s + FIRING_LIMIT_S + outage_s

    def list_waiting_recipients(self) -> list[str]:
        """Returns the recipients that must receive the release and have not collected it."""
        must_fire = self.set_command.is_successful and not self.list_cancellations()
        if not must_fire and self.find_first_firing_evidence() is None:
            return []
        collectors = {report.command.user for report in self.collections}
        return [user for user in self.set_command.recipients if user not in collectors]


def list_collections(history: History) -> list[Report]:
    return [
        Report(command, entry)
        for command in history.select_commands("inbox")
        for entry in command.output.get("releases", [])
        if entry["state"] == "collected"
    ]


def build_releases(history: History) -> list[Release]:
    commands, collections = history.select_commands(), list_collections(history)
    return [
        Release(
            set_command,
            [
                command
                for command in commands
                if command.user == set_command.user and command.name in (set_command.name, "")
            ],
            [report for report in collections if report.entry["name"] == set_command.name],
        )
        for set_command in history.select_commands("set")
        if not set_command.is_rejected
    ]
