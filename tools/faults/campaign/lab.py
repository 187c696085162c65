"""Hosts on a bridge, a store, and its log as it is read without Ranvier.

It must be made inside private network, mount and pid namespaces, so that nothing outlives it.
"""

import json
import os
import subprocess
import threading
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path

from tools.faults.record import Entry

from .dials import Dials
from .launch import Launch
from .media import Ceph, Disk
from .processes import now, shell

Heal = Callable[[], object]


def record_key(log: list[Entry], number: int) -> str:
    return f"{'log' if number else 'headers'}/{log[0]['id']}-{number:010}.json"


def part_keys(kind: str, parts: Entry) -> list[str]:
    """A part that has outlived its epoch lies in that epoch's folder."""
    listed = [part for share in parts["shares"] for part in share]
    folders = [f"epoch-{part['epoch']}" if "epoch" in part else parts["author"] for part in listed]
    return [f"{kind}/{folder}/{part['name']}" for folder, part in zip(folders, listed, strict=True)]


def workers(epoch: Entry) -> list[str]:
    return [member["details"]["process"]["host"] for member in epoch.get("members", [])]


class Lab:
    """It also keeps the findings, and the counts of what was done and compared."""

    def __init__(self, folder: Path, s3: bool) -> None:
        self.folder, self.s3, self.began = folder, s3, now()
        self._timeline = (folder / "timeline.txt").open("w", buffering=1)
        for name in [it for it in os.environ if it.lower().endswith("_proxy") or it.startswith("AWS_")]:
            del os.environ[name]
        shell("mount -t tmpfs run /run && ip link set lo up && ip link add switch up type bridge")
        shell("ip address add 10.88.0.200/24 dev switch")
        self.medium = Ceph(folder) if s3 else Disk(folder)
        self.dials = Dials(folder)
        self.addresses: dict[str, str] = {}
        self.launches: list[Launch] = []
        self.live: dict[str, Launch] = {}
        self.findings: list[tuple[str, str]] = []
        self.counts: Counter[str] = Counter()
        self.faults: list[Entry] = []
        self.lock, self._tables = threading.RLock(), 0
        self.use("store")

    def use(self, name: str) -> None:
        with self.lock:
            self.store = self.medium.location(name)
            self.log: list[Entry] = []

    def trace(self, text: str) -> None:
        self._timeline.write(f"{now() - self.began:8.2f} {text}\n")

    def complain(self, promise: str, text: str, time_s: float | None = None) -> None:
        self.findings.append((promise, f"at {(time_s or now()) - self.began:.1f} s: {text}"))
        self.trace(f"FINDING {promise} {self.findings[-1][1]}")

    def begin(self, name: str, hosts: Iterable[str] = (), **facts: object) -> Entry:
        """Notes a fault. Those with the fact `store` or `damage` excuse readers until their `end`."""
        hosts = list(hosts)
        leader = self.leader() in hosts
        self.faults.append(dict(name=name, hosts=hosts, t=now(), leader=leader, place=self.store, **facts))
        self.trace(f"FAULT {name} {hosts} {facts} leader={self.leader()}")
        return self.faults[-1]

    def add_host(self, host: str) -> None:
        if host not in self.addresses:
            self.addresses[host] = f"10.88.0.{len(self.addresses) + 1}"
            shell(f"ip netns add {host}")
            shell(f"ip link add to-{host} up master switch type veth peer name eth netns {host}")
            shell(f"ip -n {host} link set lo up && ip -n {host} link set eth up")
            shell(f"ip -n {host} address add {self.addresses[host]}/24 dev eth")

    def launch(self, host: str, arguments: Sequence[object], skew_s: int = 0) -> Launch:
        self.add_host(host)
        arguments = [*arguments, "--address", self.addresses[host]]
        self.live[host] = Launch(host, arguments, self.dials.environment(host, skew_s), self.trace)
        self.launches.append(self.live[host])
        return self.live[host]

    def drop(self, rules: dict[str, str]) -> Heal:
        """`rules` has, for hosts or for the "store", what each drops on arrival."""
        self._tables += 1
        table = f"table ip cut{self._tables}"

        def everywhere(command: Callable[[str], str]) -> None:
            calls = [
                subprocess.Popen(
                    [*["nsenter", f"--net=/run/netns/{host}"] * (host != "store"), "nft", command(rule)]
                )
                for host, rule in rules.items()
            ]
            assert all(call.wait() == 0 for call in calls), "nft failed"

        hook = "type filter hook input priority 0"
        everywhere(lambda rule: f"{table} {{ chain in {{ {hook}; iifname != lo {rule} drop; }}; }}")
        return lambda: everywhere(lambda _: f"delete {table}")

    def sources(self, hosts: Iterable[str]) -> str:
        return "ip saddr { " + ", ".join(self.addresses.get(host, host) for host in hosts) + " }"

    def current_run(self) -> str | None:
        """The identity of the current run, by the last record of the store's run log."""
        origin, number, run = "", 1, None
        while data := self.medium.get(self.store, f"run-log/{origin}{number:010}.json"):
            sealed = json.loads(data)
            origin, number, run = (
                origin or f"{sealed['crc32']}-",
                number + 1,
                sealed["body"]["runs"]["current"],
            )
        return run

    def refresh(self) -> int | None:
        """Reads on in the log. Gives the committed step, or None if the store does not answer."""
        with self.lock:
            try:
                self.read_on(self.store, self.log, self.log[0]["id"] if self.log else self.current_run())
            except (TimeoutError, ValueError):
                return None
            return self.committed()

    def read_on(self, store: str, log: list[Entry], run: str | None) -> None:
        """Adds the records of a run that `log` lacks."""
        while data := self.medium.get(store, record_key([{"id": run}], len(log))):
            ((kind, body),) = json.loads(data)["body"]["record"].items()
            log.append({"kind": kind, "t": now(), "bytes": data, **body})
            if kind == "epoch":
                epoch = f"{body['number']} at {body['start']}{' by handover' * ('handover' in body)}"
                self.trace(f"log: epoch {epoch} of {workers(body)}: {body['plan']['reason']}")
            elif kind != "genesis":
                self.trace(f"log: {kind} {body.get('spikes', {}).get('end', body.get('step'))}")

    def records(self, *kinds: str) -> list[Entry]:
        return [record for record in self.log if record["kind"] in kinds]

    def last(self, kind: str, where: Callable[[Entry], object] = bool) -> Entry:
        """An empty entry if there is no such record."""
        return next((it for it in reversed(self.log) if it["kind"] == kind and where(it)), {})

    def committed(self) -> int:
        if commit := self.last("commit"):
            return int(commit["spikes"]["end"])
        return first_step(self.log)

    def working(self) -> list[str]:
        return workers(self.last("epoch", workers))

    def has_joined(self, host: str) -> bool:
        epoch = self.last("epoch")
        standing_by = [member["process"]["host"] for _, member in epoch["plan"].get("standing_by", [])]
        return host in workers(epoch) + standing_by

    def leader(self) -> str:
        epoch = self.last("epoch")
        return str(epoch["plan"]["leader"]["host"]) if epoch else ""


def first_step(log: list[Entry]) -> int:
    return int(log[0]["parent"]["state"]["end"]) if log and log[0].get("parent") else 0
