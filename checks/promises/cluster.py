"""Controls a local cluster with `tiwa cluster`, signals and file operations."""

import os
import signal
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .polling import wait_until
from .process import Executable

# `cluster remove` requires that 12 peers remain.
PEER_COUNT = 13
RECOVERY_TIMEOUT_S = 300
OPERATOR_DEVICE = "operator"


@dataclass(frozen=True)
class Peer:
    index: int
    pid: int | None
    role: str | None
    state: str
    data_directory: Path


class Cluster:
    def __init__(self, executable: Executable) -> None:
        self.executable = executable
        self.directory = executable.work_directory / "cluster"
        self.network_path = self.directory / "network.toml"

    def run_subcommand(self, *arguments: str) -> dict[str, Any]:
        return self.executable.require_output(
            OPERATOR_DEVICE, ["cluster", *arguments, "--dir", str(self.directory)]
        )

    @contextmanager
    def run_peers(self) -> Iterator[None]:
        try:
            self.run_subcommand("up", "--detach", "--peers", str(PEER_COUNT))
            self.wait_until_healthy()
            yield
        finally:
            if self.directory.exists():
                self.run_subcommand("down")

    def restart_stopped_peers(self) -> None:
        self.run_subcommand("up", "--detach")

    def list_peers(self) -> list[Peer]:
        return [
            Peer(peer["index"], peer["pid"], peer["role"], peer["state"], Path(peer["data_dir"]))
            for peer in self.run_subcommand("status")["peers"]
        ]

    def is_healthy(self) -> bool:
        """Raises an error if a peer is down, since nothing would restart it."""
        peers = self.list_peers()
        if stopped_indexes := [peer.index for peer in peers if peer.state == "down"]:
            raise RuntimeError(f"peers {stopped_indexes} exited without an injected fault")
        if any(peer.state != "running" for peer in peers):
            return False
        arguments = ["network", "status", "--network", str(self.network_path)]
        status = self.executable.run_command(OPERATOR_DEVICE, arguments).output
        return status.get("state") == "healthy"

    def wait_until_healthy(self) -> None:
        if not wait_until(self.is_healthy, RECOVERY_TIMEOUT_S):
            states = {peer.index: peer.state for peer in self.list_peers()}
            raise TimeoutError(f"the cluster is unhealthy after {RECOVERY_TIMEOUT_S} s: {states}")

    def kill_peers(self, peers: list[Peer]) -> None:
        indexes = {peer.index for peer in peers}

        def have_exited() -> bool:
            return all(peer.state == "down" for peer in self.list_peers() if peer.index in indexes)

        send_signal(peers, signal.SIGKILL)
        if not wait_until(have_exited, RECOVERY_TIMEOUT_S):
            raise TimeoutError(f"peers {indexes} run {RECOVERY_TIMEOUT_S} s after SIGKILL")


def send_signal(peers: list[Peer], signal_number: signal.Signals) -> None:
    for peer in peers:
        if peer.pid is not None:
            with suppress(ProcessLookupError):
                os.kill(peer.pid, signal_number)


@contextmanager
def pause_peers(peers: list[Peer]) -> Iterator[None]:
    try:
        send_signal(peers, signal.SIGSTOP)
        yield
    finally:
        send_signal(peers, signal.SIGCONT)
