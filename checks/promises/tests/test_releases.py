"""Planted histories for P4."""

from dataclasses import replace

from ..checkers.releases import check_releases
from ..history import Command, Content, Fault
from .builders import (
    FIRST,
    SECOND,
    CheckerTestCase,
    build_cancel,
    build_collection,
    build_command,
    build_release_report,
    build_rm,
    build_scan,
    build_set,
    build_write,
    fail_command,
)

CREATION = build_write(0, FIRST, "put")
SETUP = [CREATION, build_set(10, deadline_s=110)]
CHECK_IN = build_release_report("check-in", 50, "saved", deadline_s=150)
LOCKED_SETUP = [CREATION, replace(build_set(10, deadline_s=110), final_deadline_s=160)]


def build_delivery(
    start_s: float, content: Content = FIRST, users: tuple[str, ...] = ("alice", "bob")
) -> list[Command]:
    """Returns the collections of `users` at `start_s`, and on new devices at the end."""
    return [build_collection(user, start_s, content) for user in users] + [
        replace(build_collection(user, 5000, content), device=f"{user}-final", is_final=True)
        for user in users
    ]


class ReleaseTest(CheckerTestCase):
    checker = staticmethod(check_releases)

    def test_timely_postponed_and_cancelled_releases_pass(self) -> None:
        self.assert_kinds([*SETUP, *build_delivery(112)])
        self.assert_kinds([*SETUP, CHECK_IN, *build_delivery(152)])
        self.assert_kinds([*SETUP, build_cancel(50), build_scan("alice", 800)])

    def test_check_in_key_postpones_a_release_unless_it_is_revoked(self) -> None:
        check_in = build_command("key-check-in", 50, {"releases": []})
        self.assert_kinds([*SETUP, check_in, *build_delivery(152)])
        self.assert_kinds([*SETUP, check_in, *build_delivery(112)], "fired_after_check_in")
        late_events = [build_scan("alice", 730), *build_delivery(740)]
        self.assert_kinds([*SETUP, check_in, *late_events])
        revoked = replace(check_in, action="revoked-check-in")
        self.assert_kinds([*SETUP, revoked, *late_events], "late_release")

    def test_postponement_reaches_its_time(self) -> None:
        self.assert_kinds([*SETUP, replace(CHECK_IN, until_s=150), *build_delivery(152)])
        self.assert_kinds(
            [*SETUP, replace(CHECK_IN, until_s=300), *build_delivery(152)], "short_deadline"
        )

    def test_edit_after_a_firing_is_not_released(self) -> None:
        edit = replace(build_write(115, SECOND), output={"fired_names": [CREATION.name]})
        self.assert_kinds([*SETUP, edit, *build_delivery(120)])
        self.assert_kinds([*SETUP, edit, *build_delivery(120, SECOND)], "wrong_released_content")
        self.assert_kinds([*SETUP, replace(edit, end_s=50), *build_delivery(120)], "early_release")

    def test_locked_release_ignores_later_writes(self) -> None:
        events = [*LOCKED_SETUP, build_write(20, SECOND), build_rm(30)]
        self.assert_kinds([*events, *build_delivery(112)])
        self.assert_kinds([*events, *build_delivery(112, SECOND)], "wrong_released_content")
        self.assert_kinds(events, "missed_release")

    def test_locked_release_obeys_its_deadline_check_ins_and_code(self) -> None:
        self.assert_kinds([*LOCKED_SETUP, *build_delivery(100)], "early_release")
        self.assert_kinds([*LOCKED_SETUP, CHECK_IN, *build_delivery(112)], "fired_after_check_in")
        self.assert_kinds([*LOCKED_SETUP, build_cancel(50)])
        self.assert_kinds(
            [*LOCKED_SETUP, build_cancel(50), *build_delivery(112)], "fired_after_cancel"
        )

    def test_no_check_in_postpones_the_final_deadline(self) -> None:
        capped = build_release_report("check-in", 100, "saved", deadline_s=160)
        self.assert_kinds([*LOCKED_SETUP, capped, *build_delivery(162)])
        uncapped = build_release_report("check-in", 100, "saved", deadline_s=200)
        self.assert_kinds(
            [*LOCKED_SETUP, uncapped, *build_delivery(202)], "exceeded_final_deadline"
        )
        events = [*LOCKED_SETUP, fail_command(capped), build_scan("alice", 770)]
        self.assert_kinds([*events, *build_delivery(780)], "late_release")

    def test_lock_may_be_rejected_only_if_its_final_deadline_is_too_near(self) -> None:
        lock = fail_command(LOCKED_SETUP[1], 2, "usage")
        self.assertFalse(lock.is_rejected)
        self.assertTrue(replace(lock, end_s=61).is_rejected)

    def test_unknown_cancellation_allows_both_outcomes(self) -> None:
        cancellation = fail_command(build_cancel(50))
        self.assert_kinds([*SETUP, cancellation])
        self.assert_kinds([*SETUP, cancellation, *build_delivery(112)])

    def test_unknown_check_in_allows_both_deadlines(self) -> None:
        commands = [*SETUP, fail_command(CHECK_IN)]
        self.assert_kinds([*commands, *build_delivery(112)])
        self.assert_kinds([*commands, build_scan("alice", 720), *build_delivery(730)])

    def test_early_release_fails(self) -> None:
        self.assert_kinds([*SETUP, *build_delivery(107)], "early_release")
        for evidence in (
            build_release_report("list", 50, "fired", 110),
            fail_command(build_cancel(50), 5, "fired"),
        ):
            self.assert_kinds([*SETUP, evidence, *build_delivery(112)], "early_release")

    def test_release_despite_check_in_fails(self) -> None:
        self.assert_kinds([*SETUP, CHECK_IN, *build_delivery(112)], "fired_after_check_in")

    def test_release_despite_cancellation_fails(self) -> None:
        for cancellation in (build_cancel(50), build_rm(50), build_cancel(200)):
            self.assert_kinds([*SETUP, cancellation, *build_delivery(112)], "fired_after_cancel")

    def test_second_release_fails(self) -> None:
        for collection in (
            build_collection("alice", 200),
            replace(build_collection("alice", 200, release_id="other"), device="other"),
        ):
            self.assert_kinds([*SETUP, *build_delivery(112), collection], "duplicate_release")

    def test_missed_release_fails(self) -> None:
        self.assert_kinds(SETUP, "missed_release")
        self.assert_kinds([*SETUP, *build_delivery(112, users=("alice",))], "missed_release")

    def test_late_release_fails_unless_an_outage_explains_it(self) -> None:
        commands = [*SETUP, build_scan("alice", 720), *build_delivery(730)]
        self.assert_kinds(commands, "late_release")
        self.assert_kinds([*commands, Fault("kill", ["peer-0"], 100, 130)], "late_release")
        self.assert_kinds([*commands, Fault("restart-all", [], 100, 130)])

    def test_release_missing_on_a_new_device_fails(self) -> None:
        collections = [build_collection(user, 112) for user in ("alice", "bob")]
        self.assert_kinds([*SETUP, *collections], "lost_release")

    def test_wrong_recipient_fails(self) -> None:
        commands = [*SETUP, *build_delivery(112), build_collection("carol", 112)]
        self.assert_kinds(commands, "wrong_recipient")

    def test_release_that_was_never_set_fails(self) -> None:
        self.assert_kinds([CREATION, *build_delivery(112)], "foreign_release")

    def test_replaced_content_fails(self) -> None:
        commands = [*SETUP, build_write(50, SECOND)]
        self.assert_kinds([*commands, *build_delivery(112, SECOND)])
        self.assert_kinds([*commands, *build_delivery(112, FIRST)], "wrong_released_content")

    def test_different_contents_fail(self) -> None:
        deliveries = build_delivery(112, FIRST, ("alice",)) + build_delivery(112, SECOND, ("bob",))
        commands = [*SETUP, fail_command(build_write(50, SECOND)), *deliveries]
        self.assert_kinds(commands, "recipients_disagree")

    def test_short_deadline_fails(self) -> None:
        check_in = build_release_report("check-in", 50, "saved", deadline_s=110)
        self.assert_kinds([*SETUP, check_in, *build_delivery(112)], "short_deadline")

    def test_stale_deadline_fails(self) -> None:
        listing = build_release_report("list", 60, "pending", deadline_s=110)
        self.assert_kinds([*SETUP, CHECK_IN, listing, *build_delivery(152)], "stale_deadline")

    def test_check_in_that_omits_a_release_fails(self) -> None:
        check_in = build_command("check-in", 50, {"complete": True, "releases": []})
        self.assert_kinds([*SETUP, check_in, *build_delivery(112)], "omitted_release")
