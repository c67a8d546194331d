"""The phases of a run: load under faults, delivery of releases, and final reads."""

import traceback
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from random import Random
from threading import Event, Thread

from .checkers.coverage import FAULT_MINIMUMS, LOAD_MINIMUMS, meets_minimums
from .checkers.release_model import build_releases
from .cluster import Cluster
from .driver import Device, DeviceFactory, User
from .faults import FaultInjector
from .history import Abort, Command, ExitCode, Recorder, get_time
from .markers import scan_directories
from .polling import wait_until
from .process import Executable
from .schedule import generate_permutations
from .workload import ReleaseOwner, run_recipient, run_record_client

WRITER_NAME = "writer"
RECIPIENT_NAMES = ("recipient-a", "recipient-b")
OWNER_SCENARIOS = {
    "owner-a": ["cancel", "expire", "remove", "overwrite", "race-cancel"],
    "owner-b": ["postpone", "race-check-in"],
    "owner-c": ["lock-cancel", "lock-postpone", "lock-expire"],
    "owner-d": ["key-revoke", "edit-fired", "until", "key"],
}
DEVICE_COUNTS = (
    {WRITER_NAME: 3} | dict.fromkeys(RECIPIENT_NAMES, 1) | dict.fromkeys(OWNER_SCENARIOS, 2)
)
# How much longer the faults, and then the clients, may continue to reach their minimum counts.
LOAD_TIMEOUT_S = 300
# How long recipients poll after the deadline of a release that need not fire.
OBSERVATION_TIME_S = 5
TOKEN_TIMEOUT_S = 120
DELIVERY_TIMEOUT_S = 1200
FINAL_READ_TIMEOUT_S = 120
FINAL_READ_THREAD_COUNT = 4


class Run:
    def __init__(self, executable: Executable, recorder: Recorder, seed: int) -> None:
        self.recorder = recorder
        self.seed = seed
        self.cluster = Cluster(executable)
        self.factory = DeviceFactory(executable, self.cluster.operators, recorder)
        self.injector = FaultInjector(
            self.cluster, recorder, self.create_random("faults"), self.scan_disks
        )
        self.start_s = get_time()

    def create_random(self, label: str) -> Random:
        return Random(f"{self.seed} {label}")

    def print_phase(self, description: str) -> None:
        print(f"{get_time() - self.start_s:.0f} s: {description}", flush=True)

    def run_guarded(self, function: Callable[[], None]) -> None:
        """Records an exception of `function`, which makes the run fail."""
        try:
            function()
        except Exception:
            self.recorder.record_event(Abort(traceback.format_exc()))

    @contextmanager
    def run_clients(self, clients: list[Callable[[], None]], stop_event: Event) -> Iterator[None]:
        threads = [Thread(target=self.run_guarded, args=[client]) for client in clients]
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            stop_event.set()
            for thread in threads:
                thread.join()

    def run_phases(self, duration_s: float, fault_kinds: list[str]) -> None:
        with self.cluster.run_peers():
            self.print_phase("creating users")
            devices = self.create_devices()
            for device in devices[WRITER_NAME] + [devices[name][0] for name in OWNER_SCENARIOS]:
                if not wait_until(device.fetch_tokens, TOKEN_TIMEOUT_S):
                    raise TimeoutError(f"{device.name} has no token after {TOKEN_TIMEOUT_S} s")
            stop_event = Event()
            clients: list[Callable[[], None]] = [
                partial(run_recipient, devices[name][0], stop_event) for name in RECIPIENT_NAMES
            ]
            with self.run_clients(clients, stop_event):
                self.print_phase("running clients")
                self.run_load(devices, duration_s, fault_kinds)
                self.print_phase("waiting for releases")
                wait_until(self.are_releases_settled, DELIVERY_TIMEOUT_S)
            self.injector.inject_fault("restart-all")
            self.print_phase("reading everything on new devices")
            with ThreadPoolExecutor(len(self.factory.users)) as executor:
                list(executor.map(self.run_final_reads, self.factory.users))
        self.scan_disks(self.cluster.list_peer_directories())
        self.print_phase("the cluster is stopped")

    def create_devices(self) -> dict[str, list[Device]]:
        """Returns the devices of each user."""

        def create_user_devices(name: str) -> list[Device]:
            first_device = self.factory.create_user(name)
            recover_device = partial(self.factory.recover_device, first_device.user)
            suffixes = map(str, range(1, DEVICE_COUNTS[name]))
            return [first_device, *executor.map(recover_device, suffixes)]

        with ThreadPoolExecutor(sum(DEVICE_COUNTS.values())) as executor:
            user_devices = executor.map(create_user_devices, DEVICE_COUNTS)
            return dict(zip(DEVICE_COUNTS, user_devices, strict=True))

    def run_load(
        self, devices: dict[str, list[Device]], duration_s: float, fault_kinds: list[str]
    ) -> None:
        stop_event = Event()
        clients: list[Callable[[], None]] = [
            partial(run_record_client, device, self.create_random(device.name), stop_event)
            for device in devices[WRITER_NAME]
        ]
        recipients = [devices[name][0].user for name in RECIPIENT_NAMES]
        for name, scenarios in OWNER_SCENARIOS.items():
            device, second_device = devices[name]
            random = self.create_random(name)
            owner = ReleaseOwner(device, second_device, recipients, scenarios, random, stop_event)
            clients.append(owner.run_scenarios)
        with self.run_clients(clients, stop_event):
            end_s = get_time() + duration_s
            for kind in generate_permutations(self.create_random("schedule"), fault_kinds):
                self.injector.inject_fault(kind)
                is_sufficient = meets_minimums(self.recorder.get_history(), FAULT_MINIMUMS)
                if get_time() > end_s + (0 if is_sufficient else LOAD_TIMEOUT_S):
                    break
            wait_until(
                lambda: meets_minimums(self.recorder.get_history(), LOAD_MINIMUMS), LOAD_TIMEOUT_S
            )

    def are_releases_settled(self) -> bool:
        history = self.recorder.get_history()
        for release in build_releases(history):
            end_s = release.first_deadline_s
            if release.list_waiting_recipients():
                end_s = release.compute_firing_limit(history)
            if get_time() < end_s + OBSERVATION_TIME_S:
                return False
        return True

    def run_final_reads(self, user: User) -> None:
        device = self.factory.recover_device(user, "final", is_final=True)
        if user.name in RECIPIENT_NAMES:
            repeat_until_answered(device.scan_inbox)
            return
        commands = self.recorder.get_history().select_commands("put", "overwrite", "rm", "get")
        names = sorted({command.name for command in commands if command.user == user.name})
        reads = [device.list_records, *(partial(device.get_record, name) for name in names)]
        with ThreadPoolExecutor(FINAL_READ_THREAD_COUNT) as executor:
            list(executor.map(repeat_until_answered, reads))

    def scan_disks(self, directories: list[Path]) -> None:
        scan = scan_directories(directories, self.factory.list_identifiers())
        self.recorder.record_event(scan)


def repeat_until_answered(run_command: Callable[[], Command]) -> None:
    wait_until(lambda: run_command().exit_code != ExitCode.REFUSED, FINAL_READ_TIMEOUT_S)
