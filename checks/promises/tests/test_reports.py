"""Planted histories for commands whose exit code, output and files disagree."""

from dataclasses import replace

from ..checkers.reports import check_reports
from .builders import (
    FIRST,
    CheckerTestCase,
    build_cancel,
    build_get,
    build_release_report,
    build_rm,
    build_scan,
    build_write,
    fail_command,
)

WRITE = build_write(0, FIRST)


class ReportTest(CheckerTestCase):
    checker = staticmethod(check_reports)

    def test_consistent_commands_pass(self) -> None:
        failures = [fail_command(WRITE), fail_command(WRITE, 1, "conflict"), build_get(0, None)]
        self.assert_kinds([WRITE, build_get(0, FIRST), build_rm(0), build_cancel(0), *failures])

    def test_six_distinct_receipts_fail(self) -> None:
        receipts = [{"peer_id": index % 6} for index in range(7)]
        write = replace(WRITE, output=WRITE.output | {"receipts": receipts})
        self.assert_kinds([write], "too_few_receipts")

    def test_false_success_fails(self) -> None:
        for command in (
            replace(WRITE, output=WRITE.output | {"size_bytes": 0}),
            replace(build_get(0, FIRST), contents={}),
            replace(build_rm(0), output={"removed": False}),
            replace(build_cancel(0), output={"cancelled": False}),
            replace(build_scan("alice", 0), output={"complete": False}),
            build_release_report("check-in", 0, "not_saved", 100),
        ):
            self.assert_kinds([command], "false_success")

    def test_file_of_a_refused_read_fails(self) -> None:
        self.assert_kinds([fail_command(build_get(0, FIRST))], "partial_output")

    def test_refusal_fails_only_if_it_reports_a_loss(self) -> None:
        for command in (build_get(2, None), build_scan("alice", 2)):
            self.assert_kinds([fail_command(command, 4, "unconfirmed")])
            history = [WRITE, fail_command(command, 4, "lost"), build_write(4, FIRST)]
            self.assert_kinds(history, "reported_loss")

    def test_crash_timeout_and_missing_output_fail(self) -> None:
        for command in (
            fail_command(WRITE, 101),
            fail_command(WRITE, None),
            fail_command(WRITE, 1, "error"),
            replace(WRITE, output={}),
        ):
            self.assert_kinds([command], "unexpected_exit")
