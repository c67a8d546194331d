"""A run that exercised too little fails, since the other checkers would pass vacuously."""

from collections import Counter
from collections.abc import Iterator

from ..history import Abort, DiskScan, History, Outage
from .release_model import build_releases
from .violation import Violation

CHUNKING_THRESHOLD_BYTES = 2 << 20
# The counts to reach before the faults stop, before the clients stop, and in the whole run.
FAULT_MINIMUMS = {"success during a fault": 5, "get during a fault": 1, "get during an outage": 1}
LOAD_MINIMUMS = FAULT_MINIMUMS | {
    "put": 5,
    "overwrite": 3,
    "get": 10,
    "rm": 1,
    "ls": 1,
    "chunked write": 1,
    "postponed release": 1,
    "cancelled release": 1,
    "locked release": 1,
}
RUN_MINIMUMS = LOAD_MINIMUMS | {
    "delivered release": 1,
    "scan after a cancelled deadline": 1,
    "disk scan": 1,
}


def count_successes(history: History) -> Counter[str]:
    commands = [command for command in history.select_commands() if command.is_successful]
    faults = history.select_faults()
    outages = [event for event in history.events if isinstance(event, Outage)]
    counts = Counter(command.action for command in commands if not command.is_final)
    for command in commands:
        if command.action in ("put", "overwrite"):
            size_bytes = command.contents[command.name].size_bytes
            counts["chunked write"] += size_bytes > CHUNKING_THRESHOLD_BYTES
        if any(fault.start_s < command.start_s and command.end_s < fault.end_s for fault in faults):
            counts["success during a fault"] += command.action != "inbox"
            counts["get during a fault"] += command.action == "get"
        counts["get during an outage"] += command.action == "get" and any(
            outage.start_s < command.start_s and command.end_s < outage.end_s for outage in outages
        )
    for release in build_releases(history):
        if release.is_locked:
            counts["locked release"] += release.set_command.is_successful
            continue
        counts["postponed release"] += bool(release.select_reports("saved"))
        counts["delivered release"] += bool(release.collections)
        if any(command.is_successful for command in release.list_cancellations()):
            counts["cancelled release"] += 1
            counts["scan after a cancelled deadline"] += any(
                command.action == "inbox"
                and command.user in release.set_command.recipients
                and command.start_s > release.first_deadline_s
                for command in commands
            )
    counts["disk scan"] = sum(
        isinstance(event, DiskScan) and event.scanned_bytes > 0 for event in history.events
    )
    return counts


def meets_minimums(history: History, minimums: dict[str, int]) -> bool:
    return count_successes(history) >= Counter(minimums)


def check_coverage(history: History) -> Iterator[Violation]:
    for event in history.events:
        if isinstance(event, Abort):
            yield Violation("run", "aborted", event.message)
    counts = count_successes(history)
    for label, minimum in RUN_MINIMUMS.items():
        if counts[label] < minimum:
            message = f"the count of '{label}' is {counts[label]}, expected at least {minimum}"
            yield Violation("run", "too_few_operations", message)
