"""P1: a saved record stays readable while at most 2 peers are faulty."""

from collections import defaultdict
from collections.abc import Iterator

from ..history import Command, ExitCode, History
from .violation import Violation

# The directory removes a silent peer after about 11 s, and a handoff follows.
MAX_REFUSAL_PERIOD_S = 30


def check_availability(history: History) -> Iterator[Violation]:
    restarts = [fault for fault in history.select_faults() if fault.kind == "restart-all"]
    # By device and name, the consecutive refused reads.
    refusals: defaultdict[tuple[str, str], list[Command]] = defaultdict(list)
    for command in history.select_commands():
        is_during_restart = any(
            command.start_s < fault.end_s and fault.start_s < command.end_s for fault in restarts
        )
        if command.error_kind == "unconfirmed" and not is_during_restart:
            message = f"`{command.action}` reported a record as unconfirmed"
            yield Violation("P1", "unconfirmed_record", message, [command])
        if command.action != "get" or command.is_final:
            continue
        reads = refusals[command.device, command.name]
        if command.exit_code != ExitCode.REFUSED or is_during_restart:
            reads.clear()
            continue
        reads.append(command)
        if command.start_s - reads[0].start_s >= MAX_REFUSAL_PERIOD_S:
            message = f"reads of {command.name} were refused for {MAX_REFUSAL_PERIOD_S} s"
            yield Violation("P1", "unavailable_record", message, [reads[0], command])
            reads.clear()
