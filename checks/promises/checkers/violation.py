"""The result of a checker."""

from collections.abc import Sequence
from dataclasses import dataclass

from ..history import Command


@dataclass(frozen=True)
class Violation:
    promise: str
    kind: str
    message: str
    commands: Sequence[Command] = ()
