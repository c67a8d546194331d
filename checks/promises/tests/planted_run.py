"""Runs the whole check against `faulty_tiwa.py`, and requires a violation for each plant."""

import argparse
import shlex
import sys
from pathlib import Path
from tempfile import TemporaryDirectory

from ..checkers import check_history
from ..history import Recorder
from ..process import Executable
from ..run import Run

EXPECTED_KINDS = {"stale_read", "lost_write", "plaintext_on_peer", "fired_after_cancel"}
DURATION_S = 30
# Peers bypass the Python script, so that signals reach them.
WRAPPER = """#!/bin/sh
[ "$1" = --json ] || exec {real} "$@"
exec {faulty} "$@"
"""


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable", type=Path, help="the tiwa binary")
    executable_path = parser.parse_args().executable.resolve(strict=True)
    script_path = Path(__file__).with_name("faulty_tiwa.py")
    command = shlex.join([sys.executable, "-I", str(script_path), str(executable_path)])
    with TemporaryDirectory() as directory:
        work_directory = Path(directory)
        wrapper_path = work_directory / "tiwa"
        wrapper_path.write_text(
            WRAPPER.format(real=shlex.quote(str(executable_path)), faulty=command)
        )
        wrapper_path.chmod(0o700)
        recorder = Recorder(work_directory / "history.jsonl")
        Run(Executable(wrapper_path, work_directory), recorder, 1).run_phases(DURATION_S, ["kill"])
    kinds = {violation.kind for violation in check_history(recorder.get_history())}
    print(f"reported: {sorted(kinds)}; undetected: {sorted(EXPECTED_KINDS - kinds)}")
    return 0 if kinds >= EXPECTED_KINDS else 1


if __name__ == "__main__":
    sys.exit(main())
