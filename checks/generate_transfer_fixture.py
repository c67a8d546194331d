"""Archives a network and a device whose transfers a released `tiwa` left unfinished.

See docs/upgrade-test.md. `content/reporter/` in the archive holds what the device has saved, and
`content/unsaved/` what it was uploading.
"""

import argparse
import json
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from generate_upgrade_fixture import CHUNK_BYTES, TIMEOUT_S, Machine, Network, Owner, write_archive

TOKEN_QUOTA = 100
# Far more than an upload saves before it is killed.
UPLOAD_CHUNK_COUNT = 6
POLL_INTERVAL_S = 0.002


def generate_lines(label: bytes, byte_count: int) -> bytes:
    """Returns content that compresses well, and in which no line repeats."""
    return b"".join(b"%1015d %7s\n" % (index, label) for index in range(byte_count // 1024))


def kill_command(device: Machine, arguments: str, condition: Callable[[], bool]) -> None:
    """Runs `tiwa` with the space-separated `arguments` until `condition` holds."""
    deadline = time.monotonic() + TIMEOUT_S
    with subprocess.Popen(
        [device.executable, *arguments.split()],
        cwd=device.directory,
        env=device.build_environment(),
    ) as process:
        while not condition():
            if process.poll() is not None or time.monotonic() > deadline:
                process.kill()
                raise RuntimeError(f"`tiwa {arguments}` ended before its interruption")
            time.sleep(POLL_INTERVAL_S)
        process.kill()


def interrupt_upload(device: Machine, arguments: str) -> None:
    """Kills `put` at the second version of its ledger, which follows the first saved chunk."""
    pattern = "home/chunks-" + "?" * 16
    earlier_paths = set(device.directory.glob(pattern))
    ledger_versions: set[bytes] = set()

    def has_saved_chunk() -> bool:
        paths = set(device.directory.glob(pattern)) - earlier_paths
        ledger_versions.update(path.read_bytes() for path in paths)
        return len(ledger_versions) > 1

    kill_command(device, arguments, has_saved_chunk)


def interrupt_transfers(network: Network) -> Owner:
    owner = Owner(network, "reporter", TOKEN_QUOTA)
    device = owner.device
    owner.put_record("downloaded", {"draft.txt": generate_lines(b"saved", 5 * CHUNK_BYTES // 2)})
    owner.put_record("overwritten", {"draft.txt": b"previous version"})
    for name in ("created", "overwritten"):
        path = network.root / "content" / "unsaved" / name / "draft.txt"
        path.parent.mkdir(parents=True)
        path.write_bytes(generate_lines(name[:7].encode(), UPLOAD_CHUNK_COUNT * CHUNK_BYTES))
        interrupt_upload(device, f"put ../content/unsaved/{name} --overwrite")

    def has_downloaded_chunk() -> bool:
        paths = device.directory.glob("home/download-*")
        return any(path.stat().st_size > CHUNK_BYTES for path in paths)

    kill_command(device, "get downloaded -o downloaded", has_downloaded_chunk)
    return owner


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable", type=Path, help="the released tiwa binary")
    parser.add_argument("output_path", type=Path, help="the .tar.xz archive to write")
    parser.add_argument("first_port", type=int, help="the first of the peers' 14 ports")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        root = Path(directory)
        (root / "passphrase").write_text("fixture passphrase\n")
        network = Network(arguments.executable.resolve(), root, arguments.first_port)
        try:
            network.found_network()
            network.set_issuer()
            manifest = {
                "owners": {"reporter": interrupt_transfers(network).describe_state()},
                **network.describe_peers(),
            }
        finally:
            network.stop_peers()
        (root / "manifest.json").write_text(json.dumps(manifest, indent=1))
        write_archive(root, arguments.output_path)


if __name__ == "__main__":
    main()
