"""Searches for a linearization of the operations on one register."""

from collections import defaultdict, deque
from collections.abc import Iterator
from dataclasses import dataclass

from ..history import Command, Content

# `None` is the value of an absent record.
Value = Content | None


@dataclass(frozen=True, eq=False)
class Operation:
    """Takes effect at an instant when the register holds one of `expected_values`."""

    command: Command
    expected_values: frozenset[Value]
    is_write: bool = False
    new_value: Value = None
    # A write of unknown outcome takes effect at most once, at any time after its start.
    is_unknown: bool = False


@dataclass(frozen=True)
class SearchState:
    value: Value
    # The operations that have started and have not taken effect.
    pending: frozenset[Operation]


def apply_operation(state: SearchState, operation: Operation) -> SearchState:
    value = operation.new_value if operation.is_write else state.value
    return SearchState(value, state.pending - {operation})


def is_subsumed(state: SearchState, other: SearchState) -> bool:
    """Returns whether `other` equals `state`, except that more unknown writes are pending."""
    return (
        other.value == state.value
        and other.pending >= state.pending
        and all(operation.is_unknown for operation in other.pending - state.pending)
    )


def complete_operation(states: list[SearchState], operation: Operation) -> Iterator[SearchState]:
    """Yields the earliest successors of `states` in which `operation` has taken effect.

    The search is breadth-first and skips subsumed states, so it does not enumerate every subset
    of the unknown writes.
    """
    queue = deque(sorted(states, key=lambda state: -len(state.pending)))
    visited: defaultdict[Value, list[SearchState]] = defaultdict(list)
    while queue:
        state = queue.popleft()
        if any(is_subsumed(state, other) for other in visited[state.value]):
            continue
        visited[state.value].append(state)
        if operation not in state.pending:
            yield state
            continue
        queue.extend(
            apply_operation(state, candidate)
            for candidate in state.pending
            if state.value in candidate.expected_values
        )


def find_impossible_operation(operations: list[Operation]) -> Operation | None:
    """Returns the first operation at whose end the history has no linearization, if any."""
    starts = [(operation.command.start_s, False, operation) for operation in operations]
    ends = [
        (operation.command.end_s, True, operation)
        for operation in operations
        if not operation.is_unknown
    ]
    states = [SearchState(None, frozenset())]
    for _, is_end, operation in sorted(starts + ends, key=lambda event: event[:2]):
        if not is_end:
            states = [SearchState(state.value, state.pending | {operation}) for state in states]
            continue
        states = list(complete_operation(states, operation))
        if not states:
            return operation
    return None
