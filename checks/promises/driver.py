"""Runs users' commands on their devices, and records each one."""

from dataclasses import dataclass, replace
from datetime import UTC, datetime
from pathlib import Path

from .history import Command, ExitCode, Recorder, get_time
from .markers import describe_content
from .operators import Operators
from .process import Executable


def format_time(time_s: int) -> str:
    return f"{datetime.fromtimestamp(time_s, UTC):%Y-%m-%dT%H:%M:%SZ}"


@dataclass(frozen=True)
class User:
    name: str
    recovery_phrase: str
    address: str
    fingerprint: str


@dataclass(frozen=True)
class Device:
    """One `TIWA_HOME`. `is_final` marks the reads that end a run."""

    executable: Executable
    operators: Operators
    recorder: Recorder
    user: User
    name: str
    is_final: bool = False

    def get_scratch_path(self, file_name: str) -> Path:
        return self.executable.ensure_directory(self.name) / file_name

    def run_command(
        self, action: str, name: str, arguments: list[str], input_text: str = ""
    ) -> Command:
        start_s = get_time()
        result = self.executable.run_command(self.name, arguments, input_text)
        return Command(
            user=self.user.name,
            device=self.name,
            action=action,
            start_s=start_s,
            end_s=get_time(),
            exit_code=result.exit_code,
            output=result.output,
            name=name,
            is_final=self.is_final,
            arguments=arguments,
            stderr=result.stderr,
        )

    def record_command(self, command: Command) -> Command:
        self.recorder.record_event(command)
        return command

    def fetch_tokens(self) -> bool:
        """Returns whether the device has tokens, which it cannot get while the issuer is faulty."""
        result = self.executable.run_command(self.name, ["tokens", "refill"])
        if result.exit_code != ExitCode.REFUSED and not result.output.get("available_count"):
            arguments = ["tokens", "add", self.operators.create_invitation()]
            result = self.executable.run_command(self.name, arguments)
        return bool(result.output.get("available_count"))

    def put_record(self, name: str, data: bytes, is_overwrite: bool = False) -> Command:
        path = self.get_scratch_path("input")
        path.write_bytes(data)
        action, options = ("overwrite", ["--overwrite"]) if is_overwrite else ("put", [])
        command = self.run_command(action, name, ["put", str(path), "--name", name, *options])
        if command.error_kind == "no_tokens":
            self.fetch_tokens()
        return self.record_command(replace(command, contents={name: describe_content(data)}))

    def get_record(self, name: str) -> Command:
        path = self.get_scratch_path(f"output-{name}")
        path.unlink(missing_ok=True)
        command = self.run_command("get", name, ["get", name, "-o", str(path)])
        contents = {name: describe_content(path.read_bytes())} if path.exists() else {}
        return self.record_command(replace(command, contents=contents))

    def remove_record(self, name: str) -> Command:
        return self.record_command(self.run_command("rm", name, ["rm", name]))

    def list_records(self) -> Command:
        return self.record_command(self.run_command("ls", "", ["ls", "--long"]))

    def set_release(
        self,
        name: str,
        recipients: list[User],
        interval_s: int,
        final_deadline_s: int | None = None,
    ) -> Command:
        # `--yes` skips the confirmation of the recovery phrase.
        arguments = ["release", "set", name, "--yes", "--after", f"{interval_s}s"]
        for recipient in recipients:
            arguments += ["--to", recipient.address]
        if final_deadline_s is not None:
            arguments += ["--lock", "--final-deadline", format_time(final_deadline_s)]
        command = self.run_command("set", name, arguments)
        if command.error_kind == "no_tokens":
            self.fetch_tokens()
        names = [recipient.name for recipient in recipients]
        return self.record_command(
            replace(
                command, recipients=names, interval_s=interval_s, final_deadline_s=final_deadline_s
            )
        )

    def cancel_release(self, name: str) -> Command:
        return self.record_command(self.run_command("cancel", name, ["release", "cancel", name]))

    def cancel_locked_release(self, name: str, release_code: str) -> Command:
        arguments = ["release", "cancel", name, "--code"]
        return self.record_command(self.run_command("cancel", name, arguments, release_code))

    def list_releases(self) -> Command:
        return self.record_command(self.run_command("list", "", ["release", "list"]))

    def check_in(self) -> Command:
        return self.record_command(self.run_command("check-in", "", ["check-in"]))

    def postpone_releases(self, until_s: int) -> Command:
        command = self.run_command("check-in", "", ["check-in", "--until", format_time(until_s)])
        return self.record_command(replace(command, until_s=until_s))

    def issue_key(self) -> str:
        """Returns the check-in key, or an empty text after a failure."""
        result = self.executable.run_command(self.name, ["release", "key"])
        return str(result.output.get("check_in_key", ""))

    def revoke_key(self) -> Command:
        return self.record_command(self.run_command("check-in", "", ["release", "key", "--revoke"]))

    def check_in_with_key(self, key: str, is_revoked: bool = False) -> Command:
        action = "revoked-check-in" if is_revoked else "key-check-in"
        return self.record_command(self.run_command(action, "", ["check-in", "--key"], key))

    def scan_inbox(self) -> Command:
        directory = self.get_scratch_path("inbox")
        command = self.run_command("inbox", "", ["inbox", "-o", str(directory)])
        contents = {
            release["name"]: describe_content(Path(release["path"]).read_bytes())
            for release in command.output.get("releases", [])
            if release["state"] == "collected"
        }
        return self.record_command(replace(command, contents=contents))


class DeviceFactory:
    """Initializes the users and devices of the network of `operators`."""

    def __init__(self, executable: Executable, operators: Operators, recorder: Recorder) -> None:
        self.executable = executable
        self.operators = operators
        self.recorder = recorder
        self.init_arguments = ["init", "--network", str(operators.network_path)]
        self.users: list[User] = []

    def create_user(self, name: str) -> Device:
        """Returns the first device of a new user."""
        phrase = self.executable.require_output(name, self.init_arguments)["recovery_phrase"]
        identity = self.executable.require_output(name, ["address"])
        user = User(name, phrase, identity["address"], identity["fingerprint"])
        self.users.append(user)
        return Device(self.executable, self.operators, self.recorder, user, name)

    def recover_device(self, user: User, suffix: str, is_final: bool = False) -> Device:
        name = f"{user.name}-{suffix}"
        arguments = [*self.init_arguments, "--recover"]
        self.executable.require_output(name, arguments, user.recovery_phrase)
        return Device(self.executable, self.operators, self.recorder, user, name, is_final)

    def list_identifiers(self) -> dict[str, str]:
        """Returns, by label, the texts that identify a user."""
        identifiers = {}
        for user in self.users:
            identifiers[f"address of {user.name}"] = user.address
            identifiers[f"fingerprint of {user.name}"] = user.fingerprint
            identifiers[f"recovery phrase of {user.name}"] = user.recovery_phrase
        return identifiers
