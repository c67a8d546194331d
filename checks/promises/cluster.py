"""Starts, signals and stops the peers' processes. A peer is named by its machine."""

import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from .operators import COORDINATOR, Operators
from .polling import wait_until
from .process import Executable

RECOVERY_TIMEOUT_S = 300


class Cluster:
    def __init__(self, executable: Executable) -> None:
        self.executable = executable
        self.operators = Operators(executable)
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    @contextmanager
    def run_peers(self) -> Iterator[None]:
        try:
            self.start_peers(self.operators.found_network())
            self.wait_until_healthy()
            self.operators.configure_network()
            yield
        finally:
            self.kill_peers(self.list_peers())

    def list_peers(self) -> list[str]:
        return sorted(self.processes)

    def list_peer_directories(self) -> list[Path]:
        """Includes those of departed peers."""
        return [self.operators.get_directory(peer) for peer in self.operators.peer_groups]

    def get_data_directory(self, peer: str) -> Path:
        return self.operators.get_directory(peer) / "data"

    def start_peers(self, peers: list[str]) -> None:
        for peer in peers:
            self.processes[peer] = self.executable.start_peer(peer)

    def send_signal(self, peers: list[str], signal_number: signal.Signals) -> None:
        for peer in peers:
            self.processes[peer].send_signal(signal_number)

    def kill_peers(self, peers: list[str]) -> None:
        self.send_signal(peers, signal.SIGKILL)
        for peer in peers:
            self.processes.pop(peer).wait()

    @contextmanager
    def pause_peers(self, peers: list[str]) -> Iterator[None]:
        try:
            self.send_signal(peers, signal.SIGSTOP)
            yield
        finally:
            self.send_signal(peers, signal.SIGCONT)

    def is_healthy(self) -> bool:
        """Raises an error if a peer has exited, since nothing would restart it."""
        for peer, process in self.processes.items():
            if process.poll() is not None:
                raise RuntimeError(f"{peer} exited with code {process.returncode} without a fault")
        return (
            all(self.get_state(peer, "peer") == "running" for peer in self.processes)
            and self.get_state(COORDINATOR, "network") == "healthy"
        )

    def get_state(self, machine: str, subject: str) -> str:
        return str(self.executable.run_command(machine, [subject, "status"]).output.get("state"))

    def wait_until_healthy(self) -> None:
        if not wait_until(self.is_healthy, RECOVERY_TIMEOUT_S):
            states = {peer: self.get_state(peer, "peer") for peer in self.processes}
            states["network"] = self.get_state(COORDINATOR, "network")
            raise TimeoutError(f"the cluster is unhealthy after {RECOVERY_TIMEOUT_S} s: {states}")
