"""P1 and P2: each record is a linearizable register that still has its value at the end."""

from collections import defaultdict
from collections.abc import Iterator

from ..history import Command, ExitCode, History
from .linearizability import Operation, Value, find_impossible_operation
from .violation import Violation

WRITE_ACTIONS = ("put", "overwrite", "rm")
EXCERPT_COMMAND_COUNT = 8
ABSENT: frozenset[Value] = frozenset([None])


def check_records(history: History) -> Iterator[Violation]:
    commands = history.select_commands(*WRITE_ACTIONS, "get", "ls")
    for user, name in sorted({(command.user, command.name) for command in commands}):
        if name:
            record_commands = [
                command
                for command in commands
                if command.user == user and command.name in (name, "")
            ]
            yield from check_record(name, record_commands)


def check_record(name: str, commands: list[Command]) -> Iterator[Violation]:
    final_reads = [command for command in commands if command.is_final and command.action == "get"]
    if not any(read.exit_code in (ExitCode.DONE, ExitCode.NOT_FOUND) for read in final_reads):
        yield Violation("P1", "unreadable_record", f"no final read of {name} ended", final_reads)
    operations = list(build_operations(name, commands))
    if impossible := find_impossible_operation(operations):
        command = impossible.command
        writes = [
            other
            for other in commands
            if other.action in WRITE_ACTIONS and other.start_s < command.end_s
        ]
        excerpt = [write for write in writes[-EXCERPT_COMMAND_COUNT:] if write is not command]
        promise, kind = classify_violation(command, writes)
        message = f"no order of the commands on {name} explains the last one"
        yield Violation(promise, kind, message, [*excerpt, command])


def classify_violation(command: Command, writes: list[Command]) -> tuple[str, str]:
    if command.action == "get" and command.is_successful:
        matching_writes = [write for write in writes if write.contents == command.contents]
        if not matching_writes:
            return "P2", "foreign_content"
        if all(write.is_rejected for write in matching_writes):
            return "P2", "rejected_write_visible"
    if command.is_final:
        return "P1", "lost_write"
    if command.action in WRITE_ACTIONS and command.is_successful:
        return "P1", "lost_update"
    return "P2", "stale_listing" if command.action == "ls" else "stale_read"


def build_operations(name: str, commands: list[Command]) -> Iterator[Operation]:
    """Translates `commands`, which are sorted by start time. Refusals constrain nothing."""
    written_values = {
        command.contents[name] for command in commands if command.action in ("put", "overwrite")
    }
    # By device, the values that it may replace with and without `--overwrite`.
    known_values: defaultdict[str, set[Value]] = defaultdict(set)
    unresolved_values: defaultdict[str, set[Value]] = defaultdict(set)
    for command in commands:
        value = command.contents.get(name)
        if command.exit_code == ExitCode.NOT_FOUND:
            yield Operation(command, ABSENT)
        elif command.action == "get" and command.is_successful:
            known_values[command.device].add(value)
            yield Operation(command, frozenset([value]) - ABSENT)
        elif command.action == "ls" and command.is_successful:
            records = command.output.get("records", [])
            sizes = [record["size_bytes"] for record in records if record["name"] == name]
            values = frozenset(other for other in written_values if [other.size_bytes] == sizes)
            yield Operation(command, values if sizes else ABSENT)
        elif command.action in WRITE_ACTIONS and not command.is_rejected:
            replaceable_values = unresolved_values if command.action == "put" else known_values
            yield Operation(
                command,
                ABSENT | replaceable_values[command.device],
                is_write=True,
                new_value=value,
                is_unknown=not command.is_successful,
            )
            known_values[command.device].add(value)
            if not command.is_successful:
                unresolved_values[command.device].add(value)
