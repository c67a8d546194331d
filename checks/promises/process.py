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
    """Runs the binary at `path` with all state below `work_directory`."""

    def __init__(self, path: Path, work_directory: Path) -> None:
        self.path = path
        self.work_directory = work_directory
        self.passphrase_path = work_directory / "passphrase"
        self.passphrase_path.write_text("promise check passphrase\n")

    def run_command(self, device: str, arguments: list[str], input_text: str = "") -> Result:
        try:
            process = subprocess.run(
                [self.path, "--json", *arguments],
                cwd=self.work_directory,
                env={
                    "PATH": os.environ["PATH"],
                    "TIWA_HOME": str(self.work_directory / "homes" / device),
                    "TIWA_PASSPHRASE_FILE": str(self.passphrase_path),
                },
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
        self, device: str, arguments: list[str], input_text: str = ""
    ) -> dict[str, Any]:
        """Returns the output of a command that must succeed."""
        result = self.run_command(device, arguments, input_text)
        if result.exit_code != 0:
            raise RuntimeError(f"`tiwa {' '.join(arguments)}` failed on {device}: {result}")
        return result.output
