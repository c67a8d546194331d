"""Builds the commands of planted histories. Each lasts `DURATION_S` and succeeds."""

import unittest
from collections.abc import Callable, Iterable
from dataclasses import replace
from typing import Any

from ..checkers.violation import Violation
from ..history import Command, Content, Event, History

NAME = "record"
DURATION_S = 1
INTERVAL_S = 100
FIRST, SECOND, THIRD = Content("first", 1), Content("second", 2), Content("third", 3)


def build_command(action: str, start_s: float, output: dict[str, Any], name: str = "") -> Command:
    return Command("owner", "owner", action, start_s, start_s + DURATION_S, 0, output, name)


def build_write(start_s: float, content: Content, action: str = "overwrite") -> Command:
    receipts = [{"peer_id": index} for index in range(7)]
    output = {"size_bytes": content.size_bytes, "receipts": receipts}
    return replace(build_command(action, start_s, output, NAME), contents={NAME: content})


def build_get(start_s: float, content: Content | None, is_final: bool = False) -> Command:
    command = replace(build_command("get", start_s, {}, NAME), is_final=is_final)
    if content is None:
        return fail_command(command, 3, "not_found")
    return replace(command, output={"size_bytes": content.size_bytes}, contents={NAME: content})


def build_rm(start_s: float) -> Command:
    return build_command("rm", start_s, {"removed": True}, NAME)


def build_ls(start_s: float, *contents: Content) -> Command:
    records = [{"name": NAME, "size_bytes": content.size_bytes} for content in contents]
    return build_command("ls", start_s, {"records": records})


def build_set(start_s: float, deadline_s: float) -> Command:
    command = build_command("set", start_s, {"deadline_unix_ms": deadline_s * 1000}, NAME)
    return replace(command, recipients=["alice", "bob"], interval_s=INTERVAL_S)


def build_cancel(start_s: float) -> Command:
    return build_command("cancel", start_s, {"cancelled": True}, NAME)


def build_release_report(action: str, start_s: float, state: str, deadline_s: float) -> Command:
    entry = {"name": NAME, "state": state, "deadline_unix_ms": deadline_s * 1000}
    return build_command(action, start_s, {"complete": True, "releases": [entry]})


def build_scan(user: str, start_s: float) -> Command:
    command = build_command("inbox", start_s, {"complete": True, "releases": []})
    return replace(command, user=user, device=user)


def build_collection(
    user: str, start_s: float, content: Content = FIRST, release_id: str = "id"
) -> Command:
    entry = {"id": release_id, "name": NAME, "state": "collected"}
    output = {"complete": True, "releases": [entry]}
    return replace(build_scan(user, start_s), output=output, contents={NAME: content})


def fail_command(command: Command, exit_code: int | None = 4, kind: str = "unavailable") -> Command:
    return replace(command, exit_code=exit_code, output={"error": {"kind": kind}})


class CheckerTestCase(unittest.TestCase):
    checker: Callable[[History], Iterable[Violation]]

    def assert_kinds(self, events: Iterable[Event], *expected_kinds: str) -> None:
        violations = type(self).checker(History(list(events)))
        self.assertEqual({violation.kind for violation in violations}, set(expected_kinds))
