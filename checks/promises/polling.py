"""Waits for conditions, so that no part of a run depends on the speed of the machine."""

import time
from collections.abc import Callable

POLL_INTERVAL_S = 1


def wait_until(condition: Callable[[], bool], timeout_s: float) -> bool:
    """Returns whether `condition` became true within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(POLL_INTERVAL_S)
    return True
