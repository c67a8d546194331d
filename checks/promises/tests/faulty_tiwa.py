"""Usage: faulty_tiwa.py BINARY ARGUMENT...

Runs the `tiwa` at BINARY, with a planted fault for each promise. Its state is in the parent of
the working directory, which is the directory of the run.
"""

import json
import shutil
import subprocess
import sys
from pathlib import Path


def run_with_stale_read(command: list[str], name: str, output_path: Path) -> int:
    """P1 and P2: `get` returns the first content that any device read under `name`."""
    exit_code = subprocess.run(command, check=False).returncode
    cache_path = Path(f"../cache-{name}")
    if exit_code == 0 and cache_path.exists():
        shutil.copy(cache_path, output_path)
    elif exit_code == 0:
        shutil.copy(output_path, cache_path)
    return exit_code


def run_with_faults(command: list[str]) -> int:
    match command[2:]:
        case ["get", name, "-o", output_path]:
            return run_with_stale_read(command, name, Path(output_path))
        case ["put", _, "--name", name] if name.endswith("-unsent"):
            # P1: a write is reported as saved, and is not sent.
            size_bytes = Path(command[3]).stat().st_size
            receipts = [{"peer_id": index} for index in range(7)]
            print(json.dumps({"name": name, "size_bytes": size_bytes, "receipts": receipts}))
            return 0
        case ["release", "set", name, *_]:
            # P3: a name is written among the peers' files.
            Path("../coordinator/peer-0/planted.log").write_text(name)
        case ["release", "cancel", name]:
            # P4: a cancellation is reported as saved, and is not sent.
            print(json.dumps({"name": name, "cancelled": True}))
            return 0
    return subprocess.run(command, check=False).returncode


if __name__ == "__main__":
    sys.exit(run_with_faults(sys.argv[1:]))
