"""Puts markers in every name and content, and searches peers' files for them."""

import hashlib
from pathlib import Path
from random import Random

from .history import Content, DiskScan

CONTENT_MARKER = b"tiwa-check-content"
NAME_MARKER = "tiwa-check-name"
# Any 100 consecutive bytes of a content include a whole marker.
RANDOM_BYTES_PER_MARKER = 64
SMALL_SIZE_RANGE = (100, 40_000)
# A file over 2 MiB is chunked.
CHUNKED_SIZE_RANGE = ((2 << 20) + 1, (2 << 20) + 300_000)


def generate_content(random: Random, is_chunked: bool) -> bytes:
    """Returns bytes of which no 100 consecutive ones occur in another content."""
    size_bytes = random.randint(*(CHUNKED_SIZE_RANGE if is_chunked else SMALL_SIZE_RANGE))
    block_count = size_bytes // (len(CONTENT_MARKER) + RANDOM_BYTES_PER_MARKER) + 1
    blocks = (
        CONTENT_MARKER + random.randbytes(RANDOM_BYTES_PER_MARKER) for _ in range(block_count)
    )
    return b"".join(blocks)[:size_bytes]


def describe_content(data: bytes) -> Content:
    return Content(hashlib.sha256(data).hexdigest()[:32], len(data))


def scan_directories(directories: list[Path], identifiers: dict[str, str]) -> DiskScan:
    """Searches each file for the markers and `identifiers`, as they are and in hexadecimal."""
    markers = {"content": CONTENT_MARKER, "name": NAME_MARKER.encode()}
    markers |= {label: identifier.encode() for label, identifier in identifiers.items()}
    scanned_bytes = 0
    matches = {}
    paths = (path for directory in directories for path in directory.rglob("*"))
    for path in filter(Path.is_file, paths):
        data = path.read_bytes().strip(b"\0")
        scanned_bytes += len(data)
        if labels := [
            label
            for label, marker in markers.items()
            if marker in data or marker.hex().encode() in data
        ]:
            matches[str(path)] = labels
    return DiskScan(scanned_bytes, matches)
