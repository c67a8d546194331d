"""Planted histories of records that are refused until a later write replaces them."""

from dataclasses import replace

from ..checkers.availability import MAX_REFUSAL_PERIOD_S, check_availability
from ..history import Fault
from .builders import FIRST, SECOND, CheckerTestCase, build_get, build_write, fail_command

KILL = Fault("kill", ["peer-0", "peer-1"], 0, 100)
RESTART = replace(KILL, kind="restart-all")


class AvailabilityTest(CheckerTestCase):
    checker = staticmethod(check_availability)

    def test_unconfirmed_record_fails_unless_every_peer_restarts(self) -> None:
        events = [fail_command(build_get(2, FIRST), 4, "unconfirmed"), build_write(4, SECOND)]
        self.assert_kinds([KILL, *events], "unconfirmed_record")
        self.assert_kinds([replace(RESTART, end_s=1), *events], "unconfirmed_record")
        self.assert_kinds([RESTART, *events])

    def test_long_refusal_fails_unless_every_peer_restarts(self) -> None:
        first, early, late = (
            fail_command(build_get(start_s, FIRST))
            for start_s in (0, MAX_REFUSAL_PERIOD_S - 1, MAX_REFUSAL_PERIOD_S)
        )
        self.assert_kinds([KILL, first, late, build_write(40, SECOND)], "unavailable_record")
        self.assert_kinds([KILL, first, early])
        self.assert_kinds([KILL, first, build_get(10, FIRST), late])
        self.assert_kinds([RESTART, first, late])
