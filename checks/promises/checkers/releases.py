"""P4: a release fires once, on time, for its recipients, unless its owner prevented it."""

from collections.abc import Iterator

from ..history import History
from .release_model import (
    NETWORK_TIME_ERROR_S,
    Release,
    Report,
    build_releases,
    list_collections,
)
from .violation import Violation

# How far network time may be ahead of the clock of the machine that runs all peers.
CLOCK_TOLERANCE_S = 1


def check_releases(history: History) -> Iterator[Violation]:
    releases = build_releases(history)
    names = {release.name for release in releases}
    for report in list_collections(history):
        if report.entry["name"] not in names:
            message = f"{report.entry['name']} was collected, but has no release"
            yield Violation("P4", "foreign_release", message, [report.command])
    for release in releases:
        yield from check_firing(release)
        yield from check_collections(release)
        yield from check_delivery(release, history)
        yield from check_deadlines(release)


def check_firing(release: Release) -> Iterator[Violation]:
    evidence = release.find_first_firing_evidence()
    if evidence is None:
        return
    name, fired_by_s = release.name, evidence.end_s + CLOCK_TOLERANCE_S
    if fired_by_s < release.first_deadline_s:
        message = f"{name} fired before its deadline {release.first_deadline_s:.3f}"
        yield Violation("P4", "early_release", message, [release.set_command, evidence])
    for report in release.select_reports("saved"):
        if fired_by_s < report.deadline_s:
            message = f"{name} fired before {report.deadline_s:.3f}, which a check-in saved"
            yield Violation("P4", "fired_after_check_in", message, [report.command, evidence])
    set_command = release.set_command
    for command in release.select_commands("key-check-in"):
        is_timely = set_command.end_s < command.start_s and command.end_s < release.first_deadline_s
        deadline_s = min(command.start_s + set_command.interval_s, release.final_deadline_s)
        is_saved = is_timely and command.is_successful and set_command.is_successful
        if is_saved and fired_by_s < deadline_s - CLOCK_TOLERANCE_S:
            message = f"{name} fired before {deadline_s:.3f}, which a check-in key saved"
            yield Violation("P4", "fired_after_check_in", message, [command, evidence])
    for cancellation in release.list_cancellations():
        if cancellation.is_successful:
            message = f"{name} fired, although its cancellation was saved"
            yield Violation("P4", "fired_after_cancel", message, [cancellation, evidence])


def check_collections(release: Release) -> Iterator[Violation]:
    name = release.name
    commands = [report.command for report in release.collections]
    release_ids = {report.entry["id"] for report in release.collections}
    if len(release_ids) > 1 or len({command.device for command in commands}) < len(commands):
        yield Violation("P4", "duplicate_release", f"{name} arrived twice", commands)
    if len({command.contents[name] for command in commands}) > 1:
        yield Violation("P4", "recipients_disagree", f"{name} has several contents", commands)
    for command in commands:
        if command.user not in release.set_command.recipients:
            message = f"{command.user} is not a recipient of {name}"
            yield Violation("P4", "wrong_recipient", message, [release.set_command, command])
        if command.contents[name] not in release.list_possible_contents():
            writes = release.select_commands("put", "overwrite")
            message = f"the released content of {name} is not its last saved one"
            yield Violation("P4", "wrong_released_content", message, [*writes, command])


def check_delivery(release: Release, history: History) -> Iterator[Violation]:
    name, limit_s = release.name, release.compute_firing_limit(history)
    for user in release.list_waiting_recipients():
        message = f"{user} never received {name}; the limit was {limit_s:.3f}"
        yield Violation("P4", "missed_release", message, [release.set_command])
    scans = history.select_commands("inbox")
    for user in release.set_command.recipients:
        collected = [
            report.command for report in release.collections if report.command.user == user
        ]
        if not collected:
            continue
        late_scans = [
            scan
            for scan in scans
            if scan.user == user and limit_s < scan.start_s < collected[0].start_s
        ]
        if late_scans and release.set_command.is_successful:
            message = f"{user} lacked {name} after the limit {limit_s:.3f}"
            yield Violation("P4", "late_release", message, [release.set_command, late_scans[0]])
        if not any(command.is_final for command in collected):
            message = f"a new device of {user} did not receive {name}"
            yield Violation("P4", "lost_release", message, collected)


def check_deadlines(release: Release) -> Iterator[Violation]:
    """Checks the deadlines that the owner was shown."""
    name, set_command = release.name, release.set_command
    if not set_command.is_successful:
        return
    saved_reports = [Report(set_command, set_command.output), *release.select_reports("saved")]
    for saved in saved_reports:
        expected_s = max(saved.command.start_s + set_command.interval_s, saved.command.until_s)
        expected_s = min(expected_s, release.final_deadline_s)
        if saved.deadline_s < expected_s - NETWORK_TIME_ERROR_S:
            message = f"the deadline of {name} is before {expected_s:.3f}"
            yield Violation("P4", "short_deadline", message, [saved.command])
        for listed in release.select_reports("pending"):
            is_later = listed.command.start_s > saved.command.end_s
            if is_later and listed.deadline_s < saved.deadline_s:
                message = f"{name} is listed with a deadline before the saved one"
                yield Violation("P4", "stale_deadline", message, [saved.command, listed.command])
    for report in saved_reports + release.select_reports("pending"):
        if report.deadline_s > release.final_deadline_s:
            message = f"the deadline of {name} is after its final one, {release.final_deadline_s}"
            yield Violation("P4", "exceeded_final_deadline", message, [set_command, report.command])
    reports = release.select_reports("saved", "pending", "fired")
    for command in release.select_commands("check-in", "list"):
        is_pending = (
            set_command.end_s < command.start_s
            and command.end_s < release.first_deadline_s
            and all(other.start_s > command.end_s for other in release.list_cancellations())
        )
        is_reported = any(report.command is command for report in reports)
        if is_pending and command.is_successful and not is_reported:
            message = f"`{command.action}` succeeded without the pending release of {name}"
            yield Violation("P4", "omitted_release", message, [set_command, command])
