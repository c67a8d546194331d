"""Founds a network and admits peers, with the commands of partner groups and volunteers."""

import shutil
import socket
from pathlib import Path
from random import SystemRandom
from typing import Any

from .process import Executable

FOUNDER_COUNT = 13
GROUPS = [f"group-{index}" for index in range(6)]
COORDINATOR = "coordinator"
# Below the ports of `tiwa cluster`, of the upgrade test and of outgoing connections.
PORT_RANGE = range(8100, 9000)
# Cover traffic takes most of the peers' CPU time, and its rate would rise with the load.
MAX_LINK_RATE_MBIT_S = 15
# One issuer is left while 2 peers are faulty.
ISSUER_COUNT = 3
# A starved issuer must sign a whole invitation within the client's timeout of 20 s.
TOKEN_QUOTA = 24


class Operators:
    def __init__(self, executable: Executable) -> None:
        self.executable = executable
        self.network_path = executable.ensure_directory(COORDINATOR) / "network.toml"
        self.unused_ports = SystemRandom().sample(PORT_RANGE, len(PORT_RANGE))
        # By peer machine, its group. Departed peers stay in it.
        self.peer_groups: dict[str, str] = {}
        self.issuers: list[str] = []

    def run_command(self, machine: str, arguments: str) -> dict[str, Any]:
        return self.executable.require_output(machine, ["--yes", *arguments.split()])

    def get_directory(self, machine: str) -> Path:
        return self.executable.ensure_directory(machine)

    def allocate_address(self) -> str:
        while True:
            port = self.unused_ports.pop()
            try:
                with socket.create_server(("127.0.0.1", port)):
                    return f"127.0.0.1:{port}"
            except OSError:
                continue

    def initialize_peer(self, machine: str, options: str) -> None:
        address = self.allocate_address()
        self.run_command(machine, f"peer init --advertise {address} --listen {address} {options}")

    def register_peer(self, group: str) -> str:
        machine = f"peer-{len(self.peer_groups)}"
        self.peer_groups[machine] = group
        return machine

    def found_network(self) -> list[str]:
        """Returns the machines of the founders, which are ready for `peer run`."""
        peers = [self.register_peer(GROUPS[index % len(GROUPS)]) for index in range(FOUNDER_COUNT)]
        for peer in peers:
            self.initialize_peer(peer, "--founding")
        for group in GROUPS:
            members = [peer for peer in peers if self.peer_groups[peer] == group]
            requests = join_paths(members, "join-request.toml")
            self.run_command(group, f"group init {group}")
            self.run_command(group, f"group export --quota 100 -o profile.toml {requests}")
        profiles = join_paths(GROUPS, "profile.toml")
        options = f"--planned-peers {FOUNDER_COUNT} -o draft.toml"
        self.run_command(COORDINATOR, f"network draft {options} {profiles}")
        signatures = self.sign_document("draft.toml")
        self.run_command(COORDINATOR, f"network found draft.toml {signatures}")
        for machine in GROUPS + peers:
            shutil.copy(self.network_path, self.get_directory(machine))
        for peer in peers:
            self.run_command(peer, "peer join --network network.toml")
        return peers

    def sign_document(self, file_name: str) -> str:
        """Has every group sign the coordinator's `file_name`, and returns the signatures' paths."""
        for group in GROUPS:
            self.run_command(group, f"group sign ../{COORDINATOR}/{file_name} -o {file_name}.sig")
        return join_paths(GROUPS, f"{file_name}.sig")

    def decide_change(self, change: str, arguments: str) -> None:
        self.run_command(COORDINATOR, f"network propose {change} {arguments} -o {change}.toml")
        signatures = self.sign_document(f"{change}.toml")
        self.run_command(COORDINATOR, f"network submit {change}.toml {signatures}")

    def configure_network(self) -> None:
        """Caps the cover traffic, and names the token issuers. The founders must be running."""
        self.decide_change("set-max-link-rate", str(MAX_LINK_RATE_MBIT_S))
        self.issuers = [
            peer
            for peer in self.peer_groups
            if self.run_command(peer, "peer status")["role"] == "storage"
        ][:ISSUER_COUNT]
        for peer in self.issuers:
            self.run_command(peer, "peer export-issuer -o issuer.toml")
        self.decide_change("set-issuers", join_paths(self.issuers, "issuer.toml"))

    def create_invitation(self) -> str:
        return str(self.run_command(GROUPS[0], f"group invite --quota {TOKEN_QUOTA}")["code"])

    def admit_successor(self, departed_peer: str) -> str:
        """Returns the machine of a new designated peer in the group of `departed_peer`."""
        group = self.peer_groups[departed_peer]
        peer = self.register_peer(group)
        self.run_command(COORDINATOR, "network refresh")
        for machine in (group, peer):
            shutil.copy(self.network_path, self.get_directory(machine))
        limits = "--max-disk 1GB --max-monthly-traffic 900TB"
        self.initialize_peer(peer, f"--network network.toml --skip-reachability-test {limits}")
        paths = f"../{peer}/join-request.toml -o ../{peer}/credential.toml"
        self.run_command(group, f"group admit --designate {paths}")
        self.run_command(peer, "peer join credential.toml")
        return peer


def join_paths(machines: list[str], file_name: str) -> str:
    return " ".join(f"../{machine}/{file_name}" for machine in machines)
