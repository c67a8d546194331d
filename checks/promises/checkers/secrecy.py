"""P3: no peer's file has a marker or a user identifier."""

from collections.abc import Iterator

from ..history import DiskScan, History
from .violation import Violation


def check_secrecy(history: History) -> Iterator[Violation]:
    scans = [event for event in history.events if isinstance(event, DiskScan)]
    matches = {path: labels for scan in scans for path, labels in scan.matches.items()}
    for path, labels in matches.items():
        yield Violation("P3", "plaintext_on_peer", f"{path} contains: {', '.join(labels)}")
