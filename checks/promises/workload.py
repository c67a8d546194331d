"""The clients. Each runs in one thread until `stop_event` is set."""

import time
from dataclasses import dataclass
from itertools import count
from random import Random
from threading import Event

from .checkers.availability import MAX_REFUSAL_PERIOD_S
from .driver import Device, User
from .history import Command, ExitCode, get_time
from .markers import NAME_MARKER, generate_content
from .polling import POLL_INTERVAL_S
from .schedule import generate_permutations

RECORD_NAMES = [f"{NAME_MARKER}-record-{index}" for index in range(5)]
# A Zipf distribution: the first name has 57% of the operations.
NAME_WEIGHTS = [1 / rank**1.5 for rank in range(1, len(RECORD_NAMES) + 1)]
# `update` and `rm` read first. `put` and `overwrite` do not, so they often conflict.
ACTIONS = ["get"] * 3 + ["update"] * 3 + ["put", "overwrite", "rm", "ls"]
CHUNKED_PROBABILITY = 0.08
MAX_THINK_TIME_S = 0.5
RELEASE_INTERVAL_RANGE_S = (15, 25)
# A slow machine gets longer intervals, so that its owners can act before the deadline.
WRITE_DURATIONS_PER_INTERVAL = 3
MAX_INTERVAL_S = 90
# A racing command starts at most this long before the deadline.
MAX_RACE_LEAD_S = 2
INBOX_POLL_INTERVAL_S = 2
# How far a final deadline or a postponement is beyond the first deadline.
MAX_POSTPONEMENT_S = 30
# Without a fault, a release has fired this long after its deadline.
FIRING_DELAY_S = 8


def run_record_client(device: Device, random: Random, stop_event: Event) -> None:
    """Reads and writes names that the user's other devices also use."""
    device.put_record(f"{NAME_MARKER}-{device.name}", generate_content(random, is_chunked=False))
    for action in generate_permutations(random, ACTIONS):
        if stop_event.wait(random.uniform(0, MAX_THINK_TIME_S)):
            return
        [name] = random.choices(RECORD_NAMES, NAME_WEIGHTS)
        data = generate_content(random, random.random() < CHUNKED_PROBABILITY)
        match action:
            case "get":
                repeat_refused_read(device, name)
            case "update":
                is_absent = repeat_refused_read(device, name).exit_code == ExitCode.NOT_FOUND
                device.put_record(name, data, is_overwrite=not is_absent)
            case "put" | "overwrite":
                device.put_record(name, data, is_overwrite=action == "overwrite")
            case "rm":
                if repeat_refused_read(device, name).exit_code == ExitCode.NOT_FOUND:
                    device.put_record(name, data)
                device.remove_record(name)
            case "ls":
                device.list_records()


def repeat_refused_read(device: Device, name: str) -> Command:
    """Reads `name` until it is answered, or the refusals are a violation."""
    first = last = device.get_record(name)
    while (
        last.exit_code == ExitCode.REFUSED and last.start_s - first.start_s < MAX_REFUSAL_PERIOD_S
    ):
        time.sleep(POLL_INTERVAL_S)
        last = device.get_record(name)
    return last


def run_recipient(device: Device, stop_event: Event) -> None:
    while not stop_event.wait(INBOX_POLL_INTERVAL_S):
        device.scan_inbox()


@dataclass(frozen=True)
class ReleaseOwner:
    """Sets one release after another, each on a new name, and runs a scenario on it.

    A check-in postpones all releases of a user, so each owner is a separate user.
    """

    device: Device
    second_device: Device
    recipients: list[User]
    scenarios: list[str]
    random: Random
    stop_event: Event

    def run_scenarios(self) -> None:
        for index in count():
            if self.stop_event.is_set():
                return
            name = f"{NAME_MARKER}-{self.device.name}-{index}"
            self.run_scenario(self.scenarios[index % len(self.scenarios)], name)

    def run_scenario(self, scenario: str, name: str) -> None:
        random = self.random
        recipients = self.recipients
        if scenario != "expire":
            recipients = random.sample(recipients, random.randint(1, len(recipients)))
        data = generate_content(random, is_chunked=scenario in ("expire", "lock-expire"))
        write = self.device.put_record(name, data)
        if not write.is_successful:
            return
        interval_s = max(
            random.randint(*RELEASE_INTERVAL_RANGE_S),
            min(int(WRITE_DURATIONS_PER_INTERVAL * (write.end_s - write.start_s)), MAX_INTERVAL_S),
        )
        if scenario.startswith("lock-"):
            self.run_locked_scenario(scenario, name, recipients, interval_s)
            return
        key = self.device.issue_key() if scenario.startswith("key") else ""
        if not self.device.set_release(name, recipients, interval_s).is_successful:
            return
        deadline_s = get_time() + interval_s
        match scenario:
            case "overwrite":
                self.device.put_record(name, generate_content(random, False), is_overwrite=True)
            case "cancel":
                self.device.cancel_release(name)
                self.second_device.list_releases()
                return
            case "remove":
                self.device.remove_record(name)
                return
            case "postpone":
                self.stop_event.wait(interval_s * 0.3)
                self.second_device.check_in()
                self.device.list_releases()
                deadline_s = get_time() + interval_s
            case "until":
                deadline_s += MAX_POSTPONEMENT_S
                self.second_device.postpone_releases(int(deadline_s))
                self.device.check_in()
            case "key" | "key-revoke" if key:
                self.stop_event.wait(interval_s * 0.3)
                self.second_device.check_in_with_key(key)
                if scenario == "key-revoke" and self.device.revoke_key().is_successful:
                    self.second_device.check_in_with_key(key, is_revoked=True)
                deadline_s = get_time() + interval_s
            case "edit-fired":
                if not self.stop_event.wait(interval_s + FIRING_DELAY_S):
                    self.device.put_record(name, generate_content(random, False), is_overwrite=True)
            case "race-check-in" | "race-cancel":
                self.stop_event.wait(interval_s - random.uniform(0, MAX_RACE_LEAD_S))
                if scenario == "race-cancel":
                    self.device.cancel_release(name)
                elif self.device.check_in().is_successful:
                    deadline_s = get_time() + interval_s
        self.stop_event.wait(deadline_s - get_time())

    def run_locked_scenario(
        self, scenario: str, name: str, recipients: list[User], interval_s: int
    ) -> None:
        final_deadline_s = int(get_time()) + interval_s + MAX_POSTPONEMENT_S
        lock = self.device.set_release(name, recipients, interval_s, final_deadline_s)
        if not lock.is_successful:
            # Check-ins fail until the first deadline of an interrupted lock.
            self.stop_event.wait(interval_s)
            return
        match scenario:
            case "lock-cancel":
                self.second_device.cancel_locked_release(name, lock.output["release_code"])
                return
            case "lock-postpone":
                self.device.put_record(
                    name, generate_content(self.random, False), is_overwrite=True
                )
                while get_time() < final_deadline_s and not self.stop_event.wait(interval_s * 0.3):
                    self.second_device.check_in()
            case "lock-expire":
                self.device.remove_record(name)
                self.stop_event.wait(interval_s)
