"""Planted files for P3."""

from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

from ..checkers.secrecy import check_secrecy
from ..history import DiskScan
from ..markers import NAME_MARKER, generate_content, scan_directories
from .builders import CheckerTestCase


def scan_file(data: bytes) -> DiskScan:
    with TemporaryDirectory() as directory:
        path = Path(directory) / "peer-0" / "store"
        path.parent.mkdir()
        path.write_bytes(data)
        return scan_directories([Path(directory)], {"address": "age1example"})


class SecrecyTest(CheckerTestCase):
    checker = staticmethod(check_secrecy)

    def test_random_bytes_pass(self) -> None:
        self.assert_kinds([scan_file(Random(1).randbytes(10_000))])

    def test_content_name_and_identifier_fail(self) -> None:
        fragment = generate_content(Random(1), is_chunked=False)[5:105]
        for data in (fragment, fragment.hex().encode(), NAME_MARKER.encode(), b"age1example"):
            self.assert_kinds([scan_file(b"\0" + data)], "plaintext_on_peer")
