"""Runs a network with a released `tiwa`, and archives everything that it stored.

See docs/upgrade-test.md. `manifest.json` in the archive holds the expected results.
"""

import argparse
import json
import os
import shutil
import signal
import socket
import sqlite3
import subprocess
import tarfile
import tempfile
import time
from collections.abc import Callable
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path
from typing import Any

GROUP_COUNT = 6
FOUNDER_COUNT = 13
JOINED_PEER_INDEX = FOUNDER_COUNT
CHUNK_BYTES = 512 << 10
TIMEOUT_S = 300
# The time that members get to erase the previous configuration after a handoff.
ERASURE_DELAY_S = 20
# Members sign a handoff within this time, also if 2 of them are paused.
SIGNING_DELAY_S = 5
STALLING_AUTHORITY_COUNT = 5
# Starts like a root, so it is chunked although it is small.
ROOT_LIKE_CONTENT = b"\0tiwa/structured-content\0\x01"

Content = bytes | dict[str, bytes]


@dataclass(frozen=True)
class Machine:
    """The working directory of one peer, group or device."""

    executable: Path
    directory: Path

    def build_environment(self) -> dict[str, str]:
        return {
            "PATH": os.environ["PATH"],
            "TIWA_HOME": "home",
            "TIWA_PASSPHRASE_FILE": "../passphrase",
            "TIWA_PEER_CONFIG": "peer.toml",
        }

    def run_command(self, arguments: str, input_text: str = "") -> Any:
        """Runs `tiwa` with the space-separated `arguments`, and returns its JSON output."""
        print(f"{self.directory.name}: tiwa {arguments[:70]}", flush=True)
        process = subprocess.run(
            [self.executable, "--json", "--yes", *arguments.split()],
            cwd=self.directory,
            env=self.build_environment(),
            input=input_text,
            capture_output=True,
            text=True,
            timeout=TIMEOUT_S,
            check=False,
        )
        if process.returncode != 0:
            raise RuntimeError(f"`tiwa {arguments}` failed: {process.stdout}{process.stderr}")
        return json.loads(process.stdout)

    def read_status(self) -> Any:
        return json.loads((self.directory / "peer.status").read_text())

    def list_stored_configurations(self) -> set[tuple[int, int]]:
        """Returns the shard and number of each, from a copy of a stopped peer's store."""
        with tempfile.TemporaryDirectory() as directory:
            shutil.copytree(self.directory / "data/store", directory, dirs_exist_ok=True)
            with closing(sqlite3.connect(Path(directory) / "store.sqlite")) as database:
                return {(key[0], key[1]) for (key,) in database.execute("SELECT key FROM records")}


def wait_until(condition: Callable[[], bool], interval_s: float = 1) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition was false for {TIMEOUT_S} s")
        time.sleep(interval_s)


class Network:
    """A network that partner groups found by exchanging files."""

    def __init__(self, executable: Path, root: Path, first_port: int) -> None:
        self.executable = executable
        self.root = root
        self.coordinator = self.create_machine("coordinator")
        self.groups = [self.create_machine(f"group-{index}") for index in range(GROUP_COUNT)]
        self.peers = [self.create_machine(f"peer-{index}") for index in range(FOUNDER_COUNT + 1)]
        self.addresses = [f"127.0.0.1:{first_port + index}" for index in range(len(self.peers))]
        self.processes: dict[Machine, subprocess.Popen[bytes]] = {}
        for index in range(len(self.peers)):
            socket.create_server(("127.0.0.1", first_port + index)).close()

    def create_machine(self, name: str) -> Machine:
        (self.root / name).mkdir()
        return Machine(self.executable, self.root / name)

    def list_group_files(self, file_name: str) -> str:
        return " ".join(f"../group-{index}/{file_name}" for index in range(GROUP_COUNT))

    def initialize_peer(self, index: int, options: str) -> None:
        address = self.addresses[index]
        self.peers[index].run_command(
            f"peer init --advertise {address} --listen {address} {options}"
        )

    def start_peer(self, peer: Machine) -> None:
        with (peer.directory / "peer.log").open("wb") as log:
            self.processes[peer] = subprocess.Popen(
                [self.executable, "peer", "run"],
                cwd=peer.directory,
                env=peer.build_environment(),
                stdout=log,
                stderr=log,
            )

    def stop_peers(self) -> None:
        for process in self.processes.values():
            process.terminate()
        for process in self.processes.values():
            process.wait(TIMEOUT_S)

    def found_network(self) -> None:
        for index in range(FOUNDER_COUNT):
            self.initialize_peer(index, "--founding")
        for index, group in enumerate(self.groups):
            peer_indexes = range(index, FOUNDER_COUNT, GROUP_COUNT)
            requests = " ".join(f"../peer-{peer}/join-request.toml" for peer in peer_indexes)
            group.run_command(f"group init group-{index}")
            group.run_command(f"group export --quota 10 -o profile.toml {requests}")
        profiles = self.list_group_files("profile.toml")
        self.coordinator.run_command(f"network draft --planned-peers 1 -o draft.toml {profiles}")
        signatures = self.sign_document("draft.toml")
        self.coordinator.run_command(f"network found draft.toml {signatures}")
        for machine in self.groups + self.peers:
            shutil.copy(self.coordinator.directory / "network.toml", machine.directory)
        for peer in self.peers[:FOUNDER_COUNT]:
            peer.run_command("peer join --network network.toml")
            self.start_peer(peer)
        self.coordinator.run_command("network status --wait")

    def sign_document(self, file_name: str) -> str:
        """Has every group sign the coordinator's `file_name`, and returns the signatures' paths."""
        for group in self.groups:
            group.run_command(f"group sign ../coordinator/{file_name} -o signature-{file_name}")
        return self.list_group_files(f"signature-{file_name}")

    def propose_change(self, file_name: str, change: str) -> str:
        """Returns the command that submits the signed proposal."""
        self.coordinator.run_command(f"network propose {change} -o {file_name}")
        return f"network submit {file_name} {self.sign_document(file_name)}"

    def list_storage_peers(self) -> list[Machine]:
        return [
            peer for peer in self.processes if peer.run_command("peer status")["role"] == "storage"
        ]

    def set_issuer(self) -> None:
        self.list_storage_peers()[0].run_command("peer export-issuer -o ../coordinator/issuer.toml")
        self.coordinator.run_command(self.propose_change("issuers.toml", "set-issuers issuer.toml"))

    def describe_peers(self) -> dict[str, Any]:
        """Returns the manifest's fields for a network that is about to stop."""
        return {
            "network": self.coordinator.run_command("network status --wait"),
            "peers": {
                peer.directory.name: peer.run_command("peer status")["peer_id"]
                for peer in self.processes
            },
            "addresses": self.addresses,
            "stop_time_unix_s": int(time.time()),
        }

    def replace_peer(self) -> None:
        """Admits a designated machine, which replaces a leaving founder as an authority."""
        departing_peer, joining_peer = self.list_storage_peers()[-1], self.peers[JOINED_PEER_INDEX]
        self.initialize_peer(
            JOINED_PEER_INDEX, "--network network.toml --max-disk 1GB --max-monthly-traffic 900TB"
        )
        path = f"../peer-{JOINED_PEER_INDEX}"
        self.groups[1].run_command(
            f"group admit --designate {path}/join-request.toml -o {path}/credential.toml"
        )
        joining_peer.run_command("peer join credential.toml")
        self.start_peer(joining_peer)
        joining_peer.run_command("peer status --wait")
        wait_until(
            lambda: self.coordinator.run_command("network status")["spare_authority_count"] > 0
        )
        departing_peer.run_command("peer leave")
        self.processes.pop(departing_peer).wait(TIMEOUT_S)
        shutil.rmtree(departing_peer.directory)
        self.coordinator.run_command("network status --wait")
        time.sleep(ERASURE_DELAY_S)
        self.coordinator.run_command("network refresh")

    def interrupt_handoffs(self) -> None:
        """Restarts a member, stalls the directory during its handoffs, and kills every peer."""
        *members, restarted = self.list_storage_peers()
        guards = [peer for peer in self.processes if peer not in [*members, restarted]]
        authorities = [peer for peer in guards + members if peer.read_status()["is_authority"]]
        self.processes[restarted].kill()
        self.processes[restarted].wait(TIMEOUT_S)
        self.start_peer(restarted)
        wait_until(lambda: not all(peer.read_status()["is_serving"] for peer in members), 0.005)
        for peer in authorities[:STALLING_AUTHORITY_COUNT]:
            self.processes[peer].send_signal(signal.SIGSTOP)
        time.sleep(SIGNING_DELAY_S)
        for process in self.processes.values():
            process.kill()
            process.wait(TIMEOUT_S)
        witness = members[-1]
        shards = witness.read_status()["shards"]
        successors = {(shard["shard"], shard["configuration_number"] + 1) for shard in shards}
        unfinished = successors & witness.list_stored_configurations()
        if not unfinished:
            raise RuntimeError("every handoff ended before the stall; run the script again")
        print(f"{len(unfinished)} of {len(shards)} shards have an unfinished handoff")


class Owner:
    """A user's first device. `content/OWNER/` mirrors the user's records."""

    def __init__(self, network: Network, name: str, quota: int) -> None:
        self.network = network
        self.device = network.create_machine(name)
        self.device_names = [name]
        self.content_directory = network.root / "content" / name
        self.content_directory.mkdir(parents=True)
        self.invitation = network.groups[0].run_command(f"group invite --quota {quota}")["code"]
        self.phrase = self.device.run_command(
            f"init --network ../coordinator/network.toml --invite {self.invitation}"
        )["recovery_phrase"]
        self.identity = self.device.run_command("address")

    def put_record(self, name: str, content: Content) -> None:
        path = self.content_directory / name
        option = "--overwrite" if path.exists() else ""
        files = content if isinstance(content, dict) else {"": content}
        for relative_path, data in files.items():
            (path / relative_path).parent.mkdir(parents=True, exist_ok=True)
            (path / relative_path).write_bytes(data)
        self.device.run_command(f"put {os.path.relpath(path, self.device.directory)} {option}")

    def remove_record(self, name: str) -> None:
        self.device.run_command(f"rm {name}")
        (self.content_directory / name).unlink()

    def set_release(self, name: str, options: str, content: Content | None = None) -> None:
        self.put_record(name, content or f"content of {name}\n".encode())
        self.device.run_command(f"release set {name} {options}")

    def add_device(self, name: str) -> None:
        self.device_names.append(name)
        self.network.create_machine(name).run_command(
            "init --network ../coordinator/network.toml --recover", self.phrase
        )

    def describe_state(self) -> dict[str, Any]:
        releases = self.device.run_command("release list")["releases"]
        for release in releases:
            release.pop("remaining_ms", None)
        return {
            "devices": self.device_names,
            "phrase": self.phrase,
            "invitation": self.invitation,
            "identity": {key: self.identity[key] for key in ("address", "fingerprint")},
            "releases": releases,
            "records": self.device.run_command("ls")["records"],
            "contacts": self.device.run_command("contact list")["contacts"],
            "token_count": self.device.run_command("tokens")["available_count"],
        }


def populate_network(network: Network) -> dict[str, Any]:
    """Saves records and releases on both sides of a handoff, and returns the expected state."""
    quotas = {"reporter": 32, "absent": 16, "late": 3, "recipient": 2}
    owners = {name: Owner(network, name, quota) for name, quota in quotas.items()}
    reporter, absent, late, recipient = owners.values()
    address = recipient.identity["address"]
    reporter.device.run_command("phrase confirm", reporter.phrase)
    reporter.device.run_command(f"contact add lawyer --address {address}")
    recipient.device.run_command(
        f"contact add source --fingerprint {absent.identity['fingerprint'].replace(' ', '')}"
    )

    reporter.put_record("notes", b"first version")
    reporter.put_record("removed", b"a removed name precedes other names in the catalog")
    reporter.put_record("empty", b"")
    reporter.add_device("reporter-stale")
    reporter.put_record("root-like", ROOT_LIKE_CONTENT)
    reporter.remove_record("removed")
    reporter.set_release("checked-in", "--to lawyer --after 30d")
    reporter.set_release("cancelled", "--to lawyer --after 1h")
    reporter.device.run_command("release cancel cancelled")
    absent.set_release("overdue-checked-in", f"--to {address} --after 1h", {"a/b.txt": b"chunked"})
    for owner in (reporter, absent):
        owner.device.run_command("check-in")
    absent.set_release("collected", f"--to {address} --after 5s")
    wait_until(lambda: len(recipient.device.run_command("inbox")["releases"]) == 1)

    network.replace_peer()

    lines = b"".join(b"%1023d\n" % index for index in range(CHUNK_BYTES // 1024))
    reporter.put_record("story", {"draft.txt": lines, "\u1ecdr\u1ecd/last.txt": b"second chunk"})
    reporter.put_record("notes", b"second version")
    reporter.set_release("pending", "--to lawyer --after 60d")
    late.set_release("postponed-in-grace", f"--to {address} --after 1h")
    absent.set_release("overdue", f"--to {address} --after 1h --anonymous")
    absent.set_release("uncollected", f"--to {address} --after 5s", {"c.txt": b"fired, chunked"})
    # Another device observes the delivery, so that the first one's feed cursor stays behind it.
    observer = network.create_machine("observer")
    observer.run_command("init --network ../coordinator/network.toml --recover", recipient.phrase)
    wait_until(lambda: len(observer.run_command("inbox")["releases"]) == 2)
    shutil.rmtree(observer.directory)
    return {name: owner.describe_state() for name, owner in owners.items()}


def create_local_cluster(machine: Machine) -> None:
    """Keeps the roster and the configuration files of `tiwa cluster`, without the stores."""
    try:
        machine.run_command("cluster up --dir . --peers 12 --detach")
    finally:
        machine.run_command("cluster down --dir .")
    for data_directory in machine.directory.glob("peer-*/data"):
        shutil.rmtree(data_directory)


def filter_archive_entry(entry: tarfile.TarInfo) -> tarfile.TarInfo | None:
    entry.uid = entry.gid = entry.mtime = 0
    entry.uname = entry.gname = ""
    return None if entry.name.endswith("/peer.log") else entry


def write_archive(root: Path, output_path: Path) -> None:
    # A reserve is random filler that no peer reads, and would add 10 MB for each peer.
    for path in root.glob("peer-*/data/*/reserve"):
        path.write_bytes(bytes(path.stat().st_size))
    with tarfile.open(output_path, "w:xz", preset=9) as archive:
        archive.add(root, ".", filter=filter_archive_entry)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable", type=Path, help="the released tiwa binary")
    parser.add_argument("output_path", type=Path, help="the .tar.xz archive to write")
    parser.add_argument("first_port", type=int, help="the first of the peers' 14 ports")
    parser.add_argument(
        "--interrupt-handoffs", action="store_true", help="kill the peers during handoffs"
    )
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        root = Path(directory)
        (root / "passphrase").write_text("fixture passphrase\n")
        network = Network(arguments.executable.resolve(), root, arguments.first_port)
        create_local_cluster(network.create_machine("local-cluster"))
        try:
            network.found_network()
            network.set_issuer()
            manifest = {
                "owners": populate_network(network),
                "submit_command": network.propose_change("quota.toml", "set-quota group-0 11"),
                "has_release_indexes": True,
                **network.describe_peers(),
            }
            if arguments.interrupt_handoffs:
                network.interrupt_handoffs()
        finally:
            network.stop_peers()
        (root / "manifest.json").write_text(json.dumps(manifest, indent=1))
        write_archive(root, arguments.output_path)


if __name__ == "__main__":
    main()
