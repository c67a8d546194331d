"""Runs the `tiwa` executable, which is the only interface to the product."""

import json
import os
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any

COMMAND_TIMEOUT_S = 300


@dataclass(frozen=True)
class Result:
    """`exit_code` is `None` after a timeout. `output` is empty unless it was a JSON object."""

    exit_code: int | None
    output: dict[str, Any]
    stderr: str


class Executable:
    """Runs the binary at `path`. Each machine is a subdirectory of `work_directory`."""

    def __init__(self, path: Path, work_directory: Path) -> None:
        self.path = path
        self.work_directory = work_directory
        self.environment = {
            "PATH": os.environ["PATH"],
            "TIWA_HOME": "home",
            "TIWA_PASSPHRASE_FILE": "../passphrase",
            "TIWA_PEER_CONFIG": "peer.toml",
        }
        (work_directory / "passphrase").write_text("promise check passphrase\n")

    def ensure_directory(self, machine: str) -> Path:
        directory = self.work_directory / machine
        directory.mkdir(exist_ok=True)
        return directory

    def start_peer(self, machine: str) -> subprocess.Popen[bytes]:
        directory = self.ensure_directory(machine)
        with (directory / "peer.log").open("ab") as log:
            return subprocess.Popen(
                [self.path, "peer", "run"],
                cwd=directory,
                env=self.environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    def run_command(self, machine: str, arguments: list[str], input_text: str = "") -> Result:
        try:
            process = subprocess.run(
                [self.path, "--json", *arguments],
                cwd=self.ensure_directory(machine),
                env=self.environment,
                input=input_text,
                capture_output=True,
                text=True,
                errors="replace",
                timeout=COMMAND_TIMEOUT_S,
                check=False,
            )
        except subprocess.TimeoutExpired as error:
            return Result(None, {}, (error.stderr or b"").decode(errors="replace"))
        try:
            output = json.loads(process.stdout)
        except json.JSONDecodeError:
            output = None
        if isinstance(output, dict):
            return Result(process.returncode, output, process.stderr)
        return Result(process.returncode, {}, process.stdout + process.stderr)

    def require_output(
        self, machine: str, arguments: list[str], input_text: str = ""
    ) -> dict[str, Any]:
        """Returns the output of a command that must succeed."""
        result = self.run_command(machine, arguments, input_text)
        if result.exit_code != 0:
            raise RuntimeError(f"`tiwa {' '.join(arguments)}` failed on {machine}: {result}")
        return result.output
