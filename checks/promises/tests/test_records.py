"""Planted histories for P1 and P2."""

from dataclasses import replace

from ..checkers.records import check_records
from ..history import Command, Content
from .builders import (
    FIRST,
    SECOND,
    THIRD,
    CheckerTestCase,
    build_get,
    build_ls,
    build_rm,
    build_write,
    fail_command,
)

CREATION = build_write(0, FIRST, "put")
OVERWRITE = build_write(10, SECOND)


def build_history(final_content: Content | None, *commands: Command) -> list[Command]:
    return [CREATION, *commands, build_get(1000, final_content, is_final=True)]


class RecordTest(CheckerTestCase):
    checker = staticmethod(check_records)

    def test_sequential_commands_pass(self) -> None:
        commands = [OVERWRITE, build_get(20, SECOND), build_ls(30, SECOND), build_rm(40)]
        self.assert_kinds(build_history(None, *commands, build_ls(50)))

    def test_concurrent_read_may_return_either_content(self) -> None:
        for content in (FIRST, SECOND):
            self.assert_kinds(build_history(SECOND, OVERWRITE, build_get(10.5, content)))

    def test_refused_read_passes(self) -> None:
        self.assert_kinds(build_history(FIRST, fail_command(build_get(10, SECOND))))

    def test_unknown_write_may_take_effect_late_or_never(self) -> None:
        for content in (FIRST, SECOND):
            self.assert_kinds(build_history(content, fail_command(OVERWRITE), build_get(20, FIRST)))

    def test_many_unknown_writes_do_not_make_the_search_exponential(self) -> None:
        writes = [
            fail_command(build_write(10 + 2 * index, Content(str(index), 9))) for index in range(40)
        ]
        self.assert_kinds(build_history(Content("7", 9), *writes, build_get(500, FIRST)))

    def test_stale_read_fails(self) -> None:
        for content in (FIRST, None):
            history = build_history(SECOND, OVERWRITE, build_get(20, content))
            self.assert_kinds(history, "stale_read")

    def test_old_content_after_new_content_fails(self) -> None:
        reads = [build_get(20, SECOND), build_get(30, FIRST)]
        for write in (replace(OVERWRITE, end_s=50), fail_command(OVERWRITE)):
            self.assert_kinds(build_history(SECOND, write, *reads), "stale_read")

    def test_read_of_removed_content_fails(self) -> None:
        self.assert_kinds(build_history(None, build_rm(10), build_get(20, FIRST)), "stale_read")

    def test_foreign_content_fails(self) -> None:
        self.assert_kinds(build_history(FIRST, build_get(10, THIRD)), "foreign_content")

    def test_visible_conflict_fails(self) -> None:
        history = build_history(SECOND, fail_command(OVERWRITE, 1, "conflict"))
        self.assert_kinds(history, "rejected_write_visible")

    def test_stale_listing_fails(self) -> None:
        for listing in (build_ls(20, FIRST), build_ls(20)):
            self.assert_kinds(build_history(SECOND, OVERWRITE, listing), "stale_listing")

    def test_lost_write_fails(self) -> None:
        for content in (FIRST, None):
            self.assert_kinds(build_history(content, OVERWRITE), "lost_write")

    def test_overwrite_of_unread_content_fails(self) -> None:
        read, write = (replace(item, device="other") for item in (build_get(5, FIRST), OVERWRITE))
        self.assert_kinds(build_history(SECOND, read, write))
        self.assert_kinds(build_history(SECOND, write), "lost_update")

    def test_second_creation_fails(self) -> None:
        self.assert_kinds(build_history(SECOND, build_write(10, SECOND, "put")), "lost_update")

    def test_missing_or_refused_final_read_fails(self) -> None:
        self.assert_kinds([CREATION], "unreadable_record")
        refusal = fail_command(build_get(10, FIRST, is_final=True))
        self.assert_kinds([CREATION, refusal], "unreadable_record")
