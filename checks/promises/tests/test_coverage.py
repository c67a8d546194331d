"""Planted histories of runs that exercised too little."""

from ..checkers import check_history
from ..checkers.coverage import check_coverage, count_successes
from ..history import Abort, DiskScan, Event, Fault, History, decode_history, encode_event
from .builders import FIRST, CheckerTestCase, build_get, build_write, fail_command


class CoverageTest(CheckerTestCase):
    checker = staticmethod(check_coverage)

    def test_empty_history_fails(self) -> None:
        self.assertTrue(check_history(History([])))
        self.assert_kinds([], "too_few_operations")

    def test_refusals_do_not_count(self) -> None:
        commands = [build_write(1, FIRST, "put"), build_get(2, FIRST)]
        fault = Fault("kill", ["peer-0"], 0, 10)
        counts = count_successes(History([fault, *commands]))
        self.assertEqual(+counts, {"put": 1, "get": 1, "success during a fault": 2})
        self.assertEqual(count_successes(History([fault, *map(fail_command, commands)])).total(), 0)

    def test_aborted_run_fails(self) -> None:
        self.assert_kinds([Abort("planted")], "aborted", "too_few_operations")

    def test_history_file_keeps_every_event(self) -> None:
        events: list[Event] = [
            build_write(0, FIRST),
            Fault("kill", ["peer-0"], 0, 10),
            DiskScan(1, {"peer.log": ["name"]}),
            Abort("planted"),
        ]
        self.assertEqual(decode_history(map(encode_event, events)), History(events))
