"""Drives a real cluster through `faulty_tiwa.py`, and requires a violation for each plant."""

import argparse
import shlex
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

from ..checkers import check_history
from ..driver import Device, DeviceFactory
from ..history import History, Recorder
from ..markers import NAME_MARKER, generate_content, scan_directories
from ..operators import COORDINATOR, Operators
from ..polling import wait_until
from ..process import Executable

EXPECTED_KINDS = {"stale_read", "lost_write", "plaintext_on_peer", "fired_after_cancel"}
FIRST_CONTENT, SECOND_CONTENT = (generate_content(Random(seed), False) for seed in range(2))
RELEASE_INTERVAL_S = 5
FIRING_TIMEOUT_S = 600


def trigger_stale_read(device: Device) -> None:
    name = f"{NAME_MARKER}-stale"
    device.put_record(name, FIRST_CONTENT)
    device.get_record(name)
    device.put_record(name, SECOND_CONTENT, is_overwrite=True)
    device.get_record(name)


def trigger_lost_write(device: Device) -> None:
    name = f"{NAME_MARKER}-unsent"
    device.put_record(name, FIRST_CONTENT)
    replace(device, is_final=True).get_record(name)


def trigger_leak_and_cancelled_release(device: Device) -> None:
    name = f"{NAME_MARKER}-release"
    device.put_record(name, FIRST_CONTENT)
    device.set_release(name, [device.user], RELEASE_INTERVAL_S)
    device.cancel_release(name)
    wait_until(lambda: bool(device.scan_inbox().contents), FIRING_TIMEOUT_S)


def record_history(executable: Executable) -> History:
    """Injects no other fault, so a local cluster is enough."""
    operators = Operators(executable)
    recorder = Recorder(executable.work_directory / "history.jsonl")
    factory = DeviceFactory(executable, operators, recorder)
    triggers = (trigger_stale_read, trigger_lost_write, trigger_leak_and_cancelled_release)
    try:
        operators.run_command(COORDINATOR, "cluster up --dir . --peers 12 --detach")
        with ThreadPoolExecutor() as executor:
            list(executor.map(lambda run: run(factory.create_user(run.__name__)), triggers))
    finally:
        operators.run_command(COORDINATOR, "cluster down --dir .")
    recorder.record_event(scan_directories([operators.get_directory(COORDINATOR)], {}))
    return recorder.get_history()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable", type=Path, help="the tiwa binary")
    executable_path = parser.parse_args().executable.resolve(strict=True)
    script_path = Path(__file__).with_name("faulty_tiwa.py")
    command = shlex.join([sys.executable, "-I", str(script_path), str(executable_path)])
    with TemporaryDirectory() as directory:
        wrapper_path = Path(directory, "tiwa")
        wrapper_path.write_text(f'#!/bin/sh\nexec {command} "$@"\n')
        wrapper_path.chmod(0o700)
        history = record_history(Executable(wrapper_path, Path(directory)))
    kinds = {violation.kind for violation in check_history(history)}
    print(f"detected: {sorted(EXPECTED_KINDS & kinds)}; missed: {sorted(EXPECTED_KINDS - kinds)}")
    return 0 if kinds >= EXPECTED_KINDS else 1


if __name__ == "__main__":
    sys.exit(main())
