"""The phases of a run: load under faults, delivery of releases, and final reads."""

import traceback
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from random import Random
from threading import Event, Thread

from .checkers.coverage import has_enough_load
from .checkers.release_model import build_releases
from .cluster import Cluster
from .driver import DeviceFactory, User
from .faults import FaultInjector, generate_fault_kinds
from .history import Abort, Command, ExitCode, Recorder, get_time
from .markers import scan_directory
from .polling import wait_until
from .process import Executable
from .workload import ReleaseOwner, run_recipient, run_record_client

RECIPIENT_COUNT = 2
WRITER_DEVICE_COUNT = 3
OWNER_SCENARIOS = (
    ["cancel", "expire", "remove", "overwrite", "race-cancel"],
    ["postpone", "race-check-in"],
)
# How long the load may continue after the last fault to reach its minimum counts.
LOAD_TIMEOUT_S = 180
# How long recipients poll after the deadline of a release that need not fire.
OBSERVATION_TIME_S = 5
DELIVERY_TIMEOUT_S = 1200
FINAL_READ_TIMEOUT_S = 120
FINAL_READ_THREAD_COUNT = 4


class Run:
    def __init__(self, executable: Executable, recorder: Recorder, seed: int) -> None:
        self.recorder = recorder
        self.seed = seed
        self.cluster = Cluster(executable)
        self.factory = DeviceFactory(executable, recorder, self.cluster.network_path)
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
            devices = [
                self.factory.create_user(f"recipient-{index}") for index in range(RECIPIENT_COUNT)
            ]
            recipients = [device.user for device in devices]
            stop_event = Event()
            clients: list[Callable[[], None]] = [
                partial(run_recipient, device, stop_event) for device in devices
            ]
            with self.run_clients(clients, stop_event):
                self.run_load(recipients, duration_s, fault_kinds)
                self.print_phase("waiting for releases")
                wait_until(self.are_releases_settled, DELIVERY_TIMEOUT_S)
            self.injector.inject_fault("restart-all")
            self.print_phase("reading everything on new devices")
            self.run_final_reads(recipients)
        self.scan_disks()
        self.print_phase("the cluster is stopped")

    def create_clients(self, recipients: list[User], stop_event: Event) -> list[Callable[[], None]]:
        writer = self.factory.create_user("writer")
        devices = [writer] + [
            self.factory.recover_device(writer.user, str(index))
            for index in range(1, WRITER_DEVICE_COUNT)
        ]
        clients: list[Callable[[], None]] = [
            partial(run_record_client, device, self.create_random(device.name), stop_event)
            for device in devices
        ]
        for index, scenarios in enumerate(OWNER_SCENARIOS):
            device = self.factory.create_user(f"owner-{index}")
            second_device = self.factory.recover_device(device.user, "second")
            random = self.create_random(device.name)
            owner = ReleaseOwner(device, second_device, recipients, scenarios, random, stop_event)
            clients.append(owner.run_scenarios)
        return clients

    def run_load(self, recipients: list[User], duration_s: float, fault_kinds: list[str]) -> None:
        stop_event = Event()
        with self.run_clients(self.create_clients(recipients, stop_event), stop_event):
            self.print_phase("running clients")
            end_s = get_time() + duration_s
            for kind in generate_fault_kinds(self.create_random("schedule"), fault_kinds):
                self.injector.inject_fault(kind)
                if get_time() > end_s:
                    break
            wait_until(lambda: has_enough_load(self.recorder.get_history()), LOAD_TIMEOUT_S)

    def are_releases_settled(self) -> bool:
        history = self.recorder.get_history()
        for release in build_releases(history):
            end_s = release.first_deadline_s
            if release.list_waiting_recipients():
                end_s = release.compute_firing_limit(history)
            if get_time() < end_s + OBSERVATION_TIME_S:
                return False
        return True

    def run_final_reads(self, recipients: list[User]) -> None:
        commands = self.recorder.get_history().select_commands("put", "overwrite", "rm", "get")

        def read_everything(user: User) -> None:
            device = self.factory.recover_device(user, "final", is_final=True)
            if user in recipients:
                repeat_until_answered(device.scan_inbox)
                return
            repeat_until_answered(device.list_records)
            for name in sorted({command.name for command in commands if command.user == user.name}):
                repeat_until_answered(partial(device.get_record, name))

        with ThreadPoolExecutor(FINAL_READ_THREAD_COUNT) as executor:
            list(executor.map(read_everything, self.factory.users))

    def scan_disks(self) -> None:
        scan = scan_directory(self.cluster.directory, self.factory.list_identifiers())
        self.recorder.record_event(scan)


def repeat_until_answered(run_command: Callable[[], Command]) -> None:
    wait_until(lambda: run_command().exit_code != ExitCode.REFUSED, FINAL_READ_TIMEOUT_S)
