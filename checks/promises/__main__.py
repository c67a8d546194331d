"""Runs `tiwa` on a local cluster under faults, and checks what its clients saw."""

import argparse
import shutil
import signal
import sys
import tempfile
from collections import Counter
from pathlib import Path

from .checkers import check_history
from .checkers.coverage import count_successes
from .faults import FAULT_KINDS
from .history import Command, History, Recorder, decode_history
from .process import Executable
from .run import Run

HISTORY_FILE_NAME = "history.jsonl"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/check-promises", description=__doc__)
    subparsers = parser.add_subparsers(dest="subcommand", required=True)
    run_parser = subparsers.add_parser("run", help="record a history and check it")
    run_parser.add_argument("executable", type=Path, help="the tiwa binary")
    run_parser.add_argument("--seed", type=int, default=1)
    run_parser.add_argument(
        "--duration", type=float, default=300, help="the seconds during which faults start"
    )
    run_parser.add_argument("--faults", nargs="+", choices=FAULT_KINDS, default=list(FAULT_KINDS))
    run_parser.add_argument("--history", type=Path, help="also write the history to this path")
    check_parser = subparsers.add_parser("check", help="check a recorded history")
    check_parser.add_argument("history", type=Path)
    return parser.parse_args()


def format_command(command: Command) -> str:
    digests = " ".join(content.digest[:8] for content in command.contents.values())
    error = command.output.get("error", {}).get("message", "")
    return (
        f"{command.start_s:.3f}..{command.end_s:.3f} {command.device}: {command.action} "
        f"{command.name} -> exit code {command.exit_code} {digests} {error}"
    ).rstrip()


def check_history_file(path: Path) -> bool:
    """Prints a summary and each violation, and returns whether the history has none."""
    history = decode_history(path.read_text().splitlines())
    print_summary(history)
    violations = check_history(history)
    for violation in violations:
        print(f"VIOLATION {violation.promise} {violation.kind}: {violation.message}")
        for command in violation.commands:
            print(f"    {format_command(command)}")
    print(f"{len(violations)} violations")
    return not violations


def print_summary(history: History) -> None:
    counts = {
        "faults": Counter(fault.kind for fault in history.select_faults()),
        "exit codes": Counter(str(command.exit_code) for command in history.select_commands()),
        "successes": count_successes(history),
    }
    for title, counter in counts.items():
        print(f"{title}:", ", ".join(f"{key}={count}" for key, count in sorted(counter.items())))


def run_check(arguments: argparse.Namespace) -> bool:
    # An exception unwinds the stack, which resumes and stops the peers.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    executable_path = arguments.executable.resolve(strict=True)
    work_directory = Path(tempfile.mkdtemp(prefix="tiwa-promises-")).resolve()
    print(f"seed {arguments.seed}, in {work_directory}, which stays after a failure", flush=True)
    recorder = Recorder(work_directory / HISTORY_FILE_NAME)
    run = Run(Executable(executable_path, work_directory), recorder, arguments.seed)
    run.run_guarded(lambda: run.run_phases(arguments.duration, arguments.faults))
    if arguments.history:
        shutil.copy(recorder.path, arguments.history)
    has_passed = check_history_file(recorder.path)
    if has_passed:
        shutil.rmtree(work_directory)
    return has_passed


def main() -> int:
    arguments = parse_arguments()
    if arguments.subcommand == "check":
        return 0 if check_history_file(arguments.history) else 1
    return 0 if run_check(arguments) else 1


if __name__ == "__main__":
    sys.exit(main())
