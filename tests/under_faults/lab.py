"""Machines as namespaces on a bridge, running one model under the eyes of the recorder."""

import json
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from tools.faults import models
from tools.faults.promises import broken_promises
from tools.faults.record import Entry, Recorder, answers, load, of_kind
from tools.faults.reference import Reference
from tools.simulators.activity import ROOT
from tools.simulators.commands import RANVIER, output_of

# Its areas lie on different machines, and all of them depend on each other.
MODEL = [str(ROOT / "examples/halvard-small.json"), "--scale", "0.04", "--threads", "1"]
NAT_ADDRESS = "10.0.2.15"
FOR_EVER_MS = 10_000_000
# Only ends a test that would otherwise hang.
PATIENCE_S = 180
ENV = os.environ | {"PYTHONPATH": str(ROOT), "PATH": f"{os.environ['PATH']}:/usr/sbin"}


class Lab:
    """Hosts are named by single letters. With an S3 store they share its loopback."""

    def __init__(self, folder: Path, s3_store: str | None = None, learns: bool = False) -> None:
        self.folder, self.disk = folder, folder / "disk"
        self.store = s3_store or str(self.disk / "store")
        self._is_bridged = s3_store is None
        self._recorder = Recorder(folder / "record")
        self._groups: list[subprocess.Popen[bytes]] = []
        self._runs: dict[str, subprocess.Popen[bytes]] = {}
        self._hosts: set[str] = set()

        self._model, self._traces = MODEL, []
        pace = ["--read-every", "1", "--verify-every", "3"]
        if learns:
            (folder / "model.json").write_text(json.dumps(models.areas(count=4, size=250, inputs=50)))
            self._model = [str(folder / "model.json"), "--threads", "1"]
            self._traces = [f"--trace={trace}" for trace in models.TRACES]
            pace += ["--weights-every", "0.3"]

        self.disk.mkdir()
        setup = f"mount -t tmpfs -o size=64m disk {self.disk}"
        if self._is_bridged:
            setup += " && mount -t tmpfs run /run && ip link add switch up type bridge"
        unshare = ["unshare", "--map-root-user", "--mount", *["--net"] * self._is_bridged]
        # It holds the namespaces until its input closes.
        self._hub = subprocess.Popen(
            [*unshare, "sh", "-c", f"{setup} && echo && cat"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env=ENV,
        )
        assert self._hub.stdout
        assert self._hub.stdout.readline(), "these tests need user namespaces, ip and nft"
        watch = self._faults("record", "watch", *pace, *self._traces, RANVIER, self.store)
        self._observer = self._start(None, *watch)

    def close(self) -> None:
        for group in self._groups:
            if group.poll() is None:
                os.killpg(group.pid, signal.SIGKILL)
                group.wait()
        self._hub.communicate()

    def launch(
        self,
        hosts: str,
        *options: object,
        timeout_s: int = 2,
        duration_ms: float = FOR_EVER_MS,
        is_told_address: bool = True,
    ) -> None:
        for host in hosts:
            self._plug_in(host)
            run = [RANVIER, "run", *self._model, "--out", self.store, "--duration", duration_ms, *options]
            run += ["--placement", "area", "--timeout", timeout_s]
            run += ["--address", self.address(host)] * is_told_address
            recorded = self._faults("record", "launch", *run)
            self._runs[host] = self._start(host, "sh", "-c", 'hostname "$0" && exec "$@"', host, *recorded)

    def address(self, host: str) -> str:
        return f"192.0.2.{ord(host)}" if self._is_bridged else "127.0.0.1"

    def put_behind_nat(self, hosts: str) -> None:
        """Gives each a default route, through an interface that has the same address on all of them."""
        for host in hosts:
            self._plug_in(host)
            link = "ip link add nat up type veth peer outside && ip link set outside up"
            route = f"ip address add {NAT_ADDRESS}/24 dev nat && ip route add default dev nat"
            self.call(host, "sh", "-c", f"{link} && {route}")

    def lose_datagrams(self, host: str, percent: int) -> None:
        self._plug_in(host)
        # Of each 20 datagrams the first few are lost, so any few dozen have their share.
        rule = f"meta l4proto udp numgen inc mod 20 < {percent // 5} drop"
        self.call(
            host, "nft", f"table ip lossy {{ chain in {{ type filter hook input priority 0; {rule}; }}; }}"
        )

    def list_in_etc_hosts(self, hosts: str) -> None:
        (self.folder / "hosts").write_text("".join(f"{self.address(host)} {host}\n" for host in hosts))
        self.call(None, "mount", "--bind", self.folder / "hosts", "/etc/hosts")

    def await_exit(self, hosts: str) -> None:
        for host in hosts:
            self._runs.pop(host).wait(PATIENCE_S)

    def call(self, host: str | None, *command: object) -> str:
        return output_of(*self._enter(host), *command, env=ENV).decode()

    def kill(self, hosts: str) -> None:
        with self.fault("kill", hosts):
            self._signal(hosts, signal.SIGKILL)
            for host in hosts:
                self._runs.pop(host).wait()

    @contextmanager
    def paused(self, hosts: str) -> Iterator[None]:
        self._signal(hosts, signal.SIGSTOP)
        with self.fault("pause", hosts):
            yield
        self._signal(hosts, signal.SIGCONT)

    @contextmanager
    def cut(self, senders: str, receivers: str, both_ways: bool) -> Iterator[None]:
        """Drops packets as they arrive, so that the sender is not told."""
        cuts = [(senders, receivers), (receivers, senders)][: 1 + both_ways]
        for sources, targets in cuts:
            rule = f"ip saddr {{ {', '.join(map(self.address, sources))} }} drop"
            for host in targets:
                self.call(
                    host,
                    "nft",
                    f"table ip cut {{ chain in {{ type filter hook input priority 0; {rule}; }}; }}",
                )
        with self.fault("partition", ""):
            yield
        for host in "".join(targets for _, targets in cuts):
            self.call(host, "nft", "delete table ip cut")

    @contextmanager
    def fault(self, name: str, silenced: str) -> Iterator[None]:
        began_s = time.time()
        yield
        self._recorder.fault(name, began_s, time.time(), list(silenced))

    def record(self) -> list[Entry]:
        return load(self.folder / "record")

    def measured_delays_us(self) -> dict[str, list[int]]:
        """Those of each host in the first plan: what half of its messages exceed, a quarter, and so on."""
        lines = self.call(None, "sh", "-c", 'cat "$0"/log/*.json', self.store).splitlines()
        epochs = (json.loads(line)["body"]["record"].get("epoch", {}) for line in lines)
        first = next(epoch for epoch in epochs if epoch.get("members"))
        pairs = zip(first["members"], first["plan"]["plan"]["machines"], strict=True)
        return {member["details"]["process"]["host"]: machine["delays"] for member, machine in pairs}

    def await_status(self, is_wanted: Callable[[Entry], object]) -> Entry:
        """The first such answer to a `status` that is asked from now on."""
        began_s, statuses = time.time(), []
        while time.time() < began_s + PATIENCE_S:
            statuses = [status for status in answers(self.record(), "status") if status["asked_s"] > began_s]
            for status in filter(is_wanted, statuses):
                return status
            time.sleep(0.2)
        raise AssertionError(f"still {statuses[-1:]}, after {of_kind(self.record(), 'said', 'exit')[-10:]}")

    def await_commit(self, by: str | Callable[[set[str]], bool]) -> Entry:
        """Waits until an epoch with these members has committed."""
        is_wanted = set(by).__eq__ if isinstance(by, str) else by
        first_ms: dict[int, float] = {}

        def has_committed(status: Entry) -> bool:
            began_ms = first_ms.setdefault(status["epochs"], status["committed_ms"])
            return is_wanted(members(status)) and status["committed_ms"] > began_ms

        return self.await_status(has_committed)

    def finish(self) -> Reference:
        """Stops all machines, lets a new one finish the run, and holds the record to the promises."""
        self._signal("".join(self._runs), signal.SIGTERM)
        for run in self._runs.values():
            run.wait(PATIENCE_S)
        assert [ended["code"] for ended in of_kind(self.record(), "exit")] == [75] * len(self._runs)
        end_ms = self.await_status(lambda _: True)["committed_ms"] + 200
        self.launch("z", duration_ms=end_ms)

        store = self.folder / "undisturbed"
        output_of(RANVIER, "run", *self._model, "--out", store, "--duration", end_ms)
        output_of(*self._faults("undisturbed-record", "follow", *self._traces, RANVIER, store), env=ENV)
        assert self._runs["z"].wait(PATIENCE_S) == self._observer.wait(PATIENCE_S) == 0
        reference = Reference(str(RANVIER), store, self.folder / "undisturbed-record")
        assert reference.slices, "the model is too quiet to show anything"
        broken = broken_promises(self.record(), reference)
        assert not broken, "\n".join(broken)
        return reference

    def _plug_in(self, host: str) -> None:
        if self._is_bridged and host not in self._hosts:
            self._hosts.add(host)
            self.call(None, "ip", "netns", "add", host)
            self.call(
                None, "sh", "-c", f"ip link add to-{host} up master switch type veth peer eth netns {host}"
            )
            address = f"ip address add {self.address(host)}/24 dev eth"
            self.call(host, "sh", "-c", f"ip link set lo up && ip link set eth up && {address}")

    def _signal(self, hosts: str, number: signal.Signals) -> None:
        for host in hosts:
            if self._runs[host].poll() is None:
                os.killpg(self._runs[host].pid, number)

    def _faults(self, record: str, *arguments: object) -> list[object]:
        return [sys.executable, "-m", "tools.faults", self.folder / record, *arguments]

    def _enter(self, host: str | None) -> list[str]:
        hub = ["nsenter", f"--target={self._hub.pid}", "--user", "--mount", "--preserve-credentials"]
        if not self._is_bridged:
            return hub
        return [*hub, "--net", *(["nsenter", f"--net=/run/netns/{host}"] if host else [])]

    def _start(self, host: str | None, *command: object) -> subprocess.Popen[bytes]:
        """With process ids of its own, so that none outlives the test, and only silence shows a death."""
        tether = ["setpriv", "--pdeathsig=KILL", "unshare", "--uts", "--pid", "--kill-child", "--mount-proc"]
        words = [*self._enter(host), *tether, *map(str, command)]
        self._groups.append(subprocess.Popen(words, env=ENV, process_group=0))
        return self._groups[-1]


def members(status: Entry) -> set[str]:
    return {machine["host"] for machine in status["machines"] if machine["ranks"]}


def leader(status: Entry) -> str:
    return str(next(machine["host"] for machine in status["machines"] if machine["leads"]))
