"""Injects faults. At most 2 peers are faulty at a time, except in a restart of all."""

import shutil
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

from .cluster import Cluster
from .history import Fault, Outage, Recorder, get_time
from .polling import wait_until

FAULTY_PEER_COUNT = 2
FAULT_KINDS = ("kill", "pause", "empty-disk", "old-disk", "replace", "restart-all")
# The directory removes a peer after about 11 s of silence, so this range has both outcomes.
FAULT_DURATION_RANGE_S = (3, 15)
WRITES_PER_FAULT = 2
WRITE_TIMEOUT_S = 60
READ_TIMEOUT_S = 120


@dataclass(frozen=True)
class FaultInjector:
    cluster: Cluster
    recorder: Recorder
    random: Random
    # Searches directories for markers, before a fault erases them.
    scan_disks: Callable[[list[Path]], None]

    def inject_fault(self, kind: str) -> None:
        """Injects one fault, ends it, and waits until the cluster is healthy."""
        peers = self.cluster.list_peers()
        selected_peers = self.random.sample(peers, FAULTY_PEER_COUNT)
        # Replacing an issuer would need a decision of the groups.
        departing_peer = self.random.choice(
            [peer for peer in peers if peer not in self.cluster.operators.issuers]
        )
        inject, faulty_peers = {
            "kill": (self.inject_crash, selected_peers),
            "pause": (self.inject_pause, selected_peers),
            "empty-disk": (self.inject_empty_disk, selected_peers),
            "old-disk": (self.inject_old_disk, selected_peers),
            "replace": (self.inject_replacement, [departing_peer]),
            "restart-all": (self.inject_restart, peers),
        }[kind]
        print(f"fault: {kind} of {' '.join(faulty_peers)}", flush=True)
        start_s = get_time()
        try:
            inject(faulty_peers)
            self.cluster.wait_until_healthy()
        finally:
            self.recorder.record_event(Fault(kind, faulty_peers, start_s, get_time()))

    def wait_for_writes(self) -> None:
        """Keeps the cluster as it is for a random duration, and until clients have saved writes."""
        start_s = get_time()
        end_s = start_s + self.random.uniform(*FAULT_DURATION_RANGE_S)

        def is_complete() -> bool:
            writes = self.recorder.get_history().select_commands("put", "overwrite", "rm")
            write_count = sum(write.is_successful and write.start_s > start_s for write in writes)
            return write_count >= WRITES_PER_FAULT and get_time() > end_s

        wait_until(is_complete, WRITE_TIMEOUT_S)

    def hold_outage(self) -> None:
        """Keeps the faulty peers down until clients have saved writes, and read a record."""
        start_s = get_time()
        self.wait_for_writes()

        def has_read() -> bool:
            reads = self.recorder.get_history().select_commands("get")
            return any(read.is_successful and read.start_s > start_s for read in reads)

        wait_until(has_read, READ_TIMEOUT_S)
        self.recorder.record_event(Outage(start_s, get_time()))

    def inject_crash(self, peers: list[str]) -> None:
        self.cluster.kill_peers(peers)
        self.hold_outage()
        self.cluster.start_peers(peers)

    def inject_pause(self, peers: list[str]) -> None:
        with self.cluster.pause_peers(peers):
            self.hold_outage()

    def inject_empty_disk(self, peers: list[str]) -> None:
        self.cluster.kill_peers(peers)
        self.erase_disks(peers)
        for peer in peers:
            self.cluster.get_data_directory(peer).mkdir(mode=0o700)
        self.cluster.start_peers(peers)

    def inject_old_disk(self, peers: list[str]) -> None:
        with TemporaryDirectory(dir=self.cluster.executable.work_directory) as directory:
            with self.cluster.pause_peers(peers):
                for peer in peers:
                    shutil.copytree(self.cluster.get_data_directory(peer), Path(directory, peer))
            self.wait_for_writes()
            self.cluster.kill_peers(peers)
            self.erase_disks(peers)
            for peer in peers:
                Path(directory, peer).rename(self.cluster.get_data_directory(peer))
        self.cluster.start_peers(peers)

    def inject_replacement(self, peers: list[str]) -> None:
        self.cluster.kill_peers(peers)
        self.hold_outage()
        self.cluster.start_peers([self.cluster.operators.admit_successor(peer) for peer in peers])

    def inject_restart(self, peers: list[str]) -> None:
        self.cluster.kill_peers(peers)
        self.cluster.start_peers(peers)

    def erase_disks(self, peers: list[str]) -> None:
        directories = [self.cluster.get_data_directory(peer) for peer in peers]
        self.scan_disks(directories)
        for directory in directories:
            shutil.rmtree(directory)
