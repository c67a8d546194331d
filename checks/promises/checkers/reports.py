"""Each command's exit code and output agree with each other and with its files."""

from collections.abc import Iterator

from ..history import Command, ExitCode, History
from .violation import Violation

RECEIPT_QUORUM = 7


def check_reports(history: History) -> Iterator[Violation]:
    for command in history.select_commands():
        if command.is_successful and command.output:
            yield from check_success(command)
        elif not command.output or not (
            command.is_rejected or command.exit_code == ExitCode.REFUSED
        ):
            message = f"`{command.action}` crashed, timed out or had an unexpected error"
            yield Violation("reports", "unexpected_exit", message, [command])
        elif command.action == "get" and command.contents:
            yield Violation("P2", "partial_output", "a failed `get` created its file", [command])
        # No injected fault may lose a record, and a later overwrite would hide the loss.
        if command.error_kind == "lost":
            message = f"`{command.action}` reported a record as permanently lost"
            yield Violation("P1", "reported_loss", message, [command])


def check_success(command: Command) -> Iterator[Violation]:
    if command.action in ("put", "overwrite"):
        peer_ids = {receipt["peer_id"] for receipt in command.output.get("receipts", [])}
        if len(peer_ids) < RECEIPT_QUORUM:
            message = f"a saved write has receipts from {len(peer_ids)} peers"
            yield Violation("P1", "too_few_receipts", message, [command])
    if not is_output_consistent(command):
        message = f"the output or the file of `{command.action}` contradicts exit code 0"
        yield Violation("reports", "false_success", message, [command])


def is_output_consistent(command: Command) -> bool:
    output = command.output
    if "error" in output or output.get("unconfirmed"):
        return False
    states = {release["state"] for release in output.get("releases", [])}
    match command.action:
        case "put" | "overwrite" | "get":
            content = command.contents.get(command.name)
            return content is not None and content.size_bytes == output.get("size_bytes")
        case "rm":
            return output.get("removed") is True
        case "cancel":
            # The workload cancels only releases that were saved, and each only once.
            return output.get("cancelled") is True
        case "check-in":
            return output.get("complete") is True and states <= {"saved", "fired"}
        case "key-check-in":
            return states <= {"saved", "fired"}
        case "revoked-check-in":
            return False
        case "inbox":
            return output.get("complete") is True and states <= {"collected", "present"}
    return True
