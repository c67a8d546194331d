"""Planted histories of runs that exercised too little."""

from ..checkers import check_history
from ..checkers.coverage import FAULT_MINIMUMS, check_coverage, count_successes, meets_minimums
from ..history import Abort, DiskScan, Event, Fault, History, Outage, decode_history, encode_event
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
        expected = {"put": 1, "get": 1, "success during a fault": 2, "get during a fault": 1}
        self.assertEqual(+counts, expected)
        self.assertEqual(count_successes(History([fault, *map(fail_command, commands)])).total(), 0)

    def test_refusal_of_every_read_during_faults_fails(self) -> None:
        events: list[Event] = [Fault("kill", ["peer-0"], 0, 10), Outage(0, 9), build_get(11, FIRST)]
        events.extend(build_write(start_s, FIRST) for start_s in range(1, 6))
        read = build_get(7, FIRST)
        self.assertTrue(meets_minimums(History([*events, read]), FAULT_MINIMUMS))
        self.assertFalse(meets_minimums(History([*events, fail_command(read)]), FAULT_MINIMUMS))

    def test_read_after_the_return_of_the_peers_is_not_enough(self) -> None:
        events: list[Event] = [Fault("kill", ["peer-0"], 0, 10), Outage(0, 6), build_get(7, FIRST)]
        events.extend(build_write(start_s, FIRST) for start_s in range(1, 6))
        self.assertFalse(meets_minimums(History(events), FAULT_MINIMUMS))

    def test_aborted_run_fails(self) -> None:
        self.assert_kinds([Abort("planted")], "aborted", "too_few_operations")

    def test_history_file_keeps_every_event(self) -> None:
        events: list[Event] = [
            build_write(0, FIRST),
            Fault("kill", ["peer-0"], 0, 10),
            Outage(0, 5),
            DiskScan(1, {"peer.log": ["name"]}),
            Abort("planted"),
        ]
        self.assertEqual(decode_history(map(encode_event, events)), History(events))
