"""A seeded fault schedule. At most 2 peers are faulty at a time, except in a restart of all."""

import shutil
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

from .cluster import Cluster, Peer, pause_peers
from .history import Fault, Recorder, get_time
from .polling import wait_until

FAULTY_PEER_COUNT = 2
FAULT_KINDS = ("kill", "pause", "empty-disk", "old-disk", "replace", "restart-all")
# The directory removes a peer after about 11 s of silence, so this range has both outcomes.
FAULT_DURATION_RANGE_S = (3, 15)
WRITES_PER_FAULT = 2
WRITE_TIMEOUT_S = 60


def generate_fault_kinds(random: Random, kinds: list[str]) -> Iterator[str]:
    """Yields all of `kinds` in a random order, repeatedly."""
    while True:
        yield from random.sample(kinds, len(kinds))


@dataclass(frozen=True)
class FaultInjector:
    cluster: Cluster
    recorder: Recorder
    random: Random
    # Searches the peers' files. It is called before a fault destroys any.
    scan_disks: Callable[[], None]

    def inject_fault(self, kind: str) -> None:
        """Injects one fault, ends it, and waits until the cluster is healthy."""
        peers = self.cluster.list_peers()
        selected_peers = self.random.sample(peers, FAULTY_PEER_COUNT)
        inject, faulty_peers = {
            "kill": (self.inject_crash, selected_peers),
            "pause": (self.inject_pause, selected_peers),
            "empty-disk": (self.inject_empty_disk, selected_peers),
            "old-disk": (self.inject_old_disk, selected_peers),
            "replace": (self.inject_replacement, selected_peers[:1]),
            "restart-all": (self.inject_restart, peers),
        }[kind]
        indexes = [peer.index for peer in faulty_peers]
        print(f"fault: {kind} of peers {indexes}", flush=True)
        start_s = get_time()
        try:
            inject(faulty_peers)
            self.cluster.wait_until_healthy()
        finally:
            self.recorder.record_event(Fault(kind, indexes, start_s, get_time()))

    def wait_for_writes(self) -> None:
        """Keeps the cluster as it is for a random duration, and until clients have saved writes."""
        start_s = get_time()
        end_s = start_s + self.random.uniform(*FAULT_DURATION_RANGE_S)

        def is_complete() -> bool:
            writes = self.recorder.get_history().select_commands("put", "overwrite", "rm")
            write_count = sum(write.is_successful and write.start_s > start_s for write in writes)
            return write_count >= WRITES_PER_FAULT and get_time() > end_s

        wait_until(is_complete, WRITE_TIMEOUT_S)

    def inject_crash(self, peers: list[Peer]) -> None:
        self.cluster.kill_peers(peers)
        self.wait_for_writes()
        self.cluster.restart_stopped_peers()

    def inject_pause(self, peers: list[Peer]) -> None:
        with pause_peers(peers):
            self.wait_for_writes()

    def inject_empty_disk(self, peers: list[Peer]) -> None:
        self.scan_disks()
        self.cluster.kill_peers(peers)
        for peer in peers:
            shutil.rmtree(peer.data_directory)
            peer.data_directory.mkdir(mode=0o700)
        self.cluster.restart_stopped_peers()

    def inject_old_disk(self, peers: list[Peer]) -> None:
        with TemporaryDirectory(dir=self.cluster.executable.work_directory) as directory:
            snapshots = {peer: Path(directory) / str(peer.index) for peer in peers}
            with pause_peers(peers):
                for peer, snapshot in snapshots.items():
                    shutil.copytree(peer.data_directory, snapshot)
            self.wait_for_writes()
            self.scan_disks()
            self.cluster.kill_peers(peers)
            for peer, snapshot in snapshots.items():
                shutil.rmtree(peer.data_directory)
                snapshot.rename(peer.data_directory)
        self.cluster.restart_stopped_peers()

    def inject_replacement(self, peers: list[Peer]) -> None:
        self.scan_disks()
        for peer in peers:
            options = self.random.choice([[], ["--kill"]])
            self.cluster.run_subcommand("remove", str(peer.index), *options)
            self.wait_for_writes()
            self.cluster.run_subcommand("add")

    def inject_restart(self, peers: list[Peer]) -> None:
        self.cluster.kill_peers(peers)
        self.cluster.restart_stopped_peers()
