"""One run on several machines, and what all faults need to do to it."""

import json
import random
import time
from collections.abc import Sequence
from dataclasses import dataclass
from signal import SIGKILL

from tools.faults.record import Entry

from . import networks
from .clients import Clients
from .lab import Heal, Lab
from .launch import Launch
from .media import GATEWAYS
from .processes import now, ranvier, send, wait_for

FOR_EVER_MS = "5000000"


@dataclass
class Settings:
    """`faults` names functions of the modules of faults, each as often as it is to strike in a round."""

    faults: str
    model: str = "mixed"
    machines: int = 4
    spares: int = 0
    least: int = 1
    ranks: Sequence[int] = (1,)
    threads: Sequence[int] = (1, 1, 1, 2)
    memories: Sequence[str] = ("2GiB",)
    options: str = "--placement area"
    skew: bool = False
    changes: int = 0
    fork: bool = False
    keep_every_steps: int = 0


@dataclass
class Stage:
    """What the undisturbed run has to repeat: up to `end`, these arguments decided the spikes of a store."""

    end: int
    arguments: list[str]
    store: str


class Scenario:
    """Each launch takes other options among those that may change no bit."""

    def __init__(self, lab: Lab, seed: int, settings: Settings) -> None:
        self.lab, self.seed, self.settings, self.random = lab, seed, settings, random.Random(seed)
        self.network, self.model = networks.make(settings.model, lab.folder), lab.folder / "model.json"
        self.model.write_text(json.dumps(self.network.tree))
        self.dt_ms: float = self.network.tree.get("dt", 0.1)
        self.hosts = [f"h{n:02}" for n in range(settings.machines)] + [
            f"spare{n}" for n in range(settings.spares)
        ]
        skews_s = [-7200, -40, -9, 0, 9, 40, 86400] if settings.skew else [0]
        self.skews_s = {host: self.random.choice(skews_s) for host in self.hosts}
        self.arguments, self.until_ms = ["--seed", str(seed)], FOR_EVER_MS
        self.stages: list[Stage] = []
        self.earlier_logs: dict[str, list[Entry]] = {}
        self.stops: list[Entry] = []
        self.is_flaky = False
        self.clients = Clients(lab, self.network, seed)

    def ms(self, step: int) -> str:
        return f"{step * self.dt_ms:.4f}"

    def step(self, ms: float) -> int:
        return round(ms / self.dt_ms)

    def steps_to_keep(self, start: int, end: int) -> range:
        """Those after `start` and through `end`."""
        every = self.settings.keep_every_steps
        return range((start // every + 1) * every, end + 1, every) if every else range(0)

    def committed(self) -> int:
        assert wait_for(lambda: self.lab.refresh() is not None, 60), "the store does not answer"
        return self.lab.committed()

    def launch(self, host: str, until_ms: str | None = None, memory: str | None = None) -> Launch:
        pick, settings = self.random.choice, self.settings
        options = {
            "--out": self.lab.store,
            "--duration": until_ms or self.until_ms,
            "--machines": settings.machines,
            "--min-machines": settings.least,
            "--ranks": pick(settings.ranks),
            "--threads": pick(settings.threads),
            "--memory": memory or pick(settings.memories),
            "--synapses": pick(["auto", "stored", "drawn"]),
            "--exchange": pick(["auto", "direct", "group"]),
            "--pattern": pick(["auto", "hub", "mesh"]),
        }
        words = [self.model, *(word for option in options.items() for word in option), *self.arguments]
        words += ["--spare"] * host.startswith("spare") + ["--no-shared-memory"] * pick([0, 0, 0, 1])
        if settings.keep_every_steps:
            words += ["--keep-state-every", self.ms(settings.keep_every_steps)]
        return self.lab.launch(host, [*words, *settings.options.split()], self.skews_s[host])

    def alive(self) -> list[str]:
        return [host for host, launch in self.lab.live.items() if launch.code is None]

    def shuffled(self, hosts: list[str]) -> list[str]:
        return self.random.sample(hosts, len(hosts))

    def relaunch(self) -> None:
        for host in self.shuffled(self.hosts):
            if host not in self.alive():
                self.launch(host)

    def victim(self) -> str:
        """The leader, a machine that computes, or any."""
        lab, alive = self.lab, self.alive()
        choices = self.random.choice([[lab.leader()], lab.working(), lab.working(), alive])
        return self.random.choice([host for host in choices if host in alive] or alive)

    def worker(self) -> str:
        """A machine that computes beside others, if one does so soon."""
        self.await_commit(20)
        wait_for(lambda: len(self.lab.working()) > 1, 15)
        return self.random.choice(
            [host for host in self.lab.working() if host in self.alive()] or self.alive()
        )

    def kill(self, hosts: list[str]) -> None:
        launches = [self.lab.live[host] for host in hosts]
        ranks = [pid for launch in launches for pid in launch.ranks()]
        for launch in launches:
            launch.signal(SIGKILL)
        if not all(launch.wait(20) for launch in launches):
            self.lab.complain("S6", f"ranks of {hosts} outlive kill -9")
            send(ranks, SIGKILL)

    def cut_off(self, hosts: list[str], others: list[str], both_ways: bool = True) -> Heal:
        lab = self.lab
        rules = dict.fromkeys(hosts, lab.sources(others))
        if both_ways:
            rules |= {host: lab.sources(hosts) for host in others if host in lab.addresses}
            rules |= {"store": lab.sources(hosts)} if GATEWAYS[0] in others else {}
        return lab.drop(rules)

    def all_but(self, hosts: list[str], with_store: bool = True) -> list[str]:
        return [host for host in self.lab.addresses if host not in hosts] + GATEWAYS * (
            self.lab.s3 and with_store
        )

    def await_commit(self, seconds: float, since: float | None = None) -> Entry:
        """The next commit, or with `since` one of an epoch that began later. It is empty if none comes."""
        lab, known = self.lab, self.lab.committed()

        def commit() -> Entry:
            found = lab.last("commit")
            if since is None:
                return found if lab.committed() > known else {}
            later = [epoch["number"] for epoch in lab.records("epoch") if epoch["t"] > since]
            return found if found.get("epoch") in later else {}

        return wait_for(commit, seconds)

    def insist_on_commit(self, when: str) -> None:
        if not self.await_commit(90):
            status = ranvier("status", self.lab.store)
            self.lab.complain("G1", f"no commit for 90 s {when}\n{status.stdout}{status.stderr}")
            self.kill(self.alive())
            self.relaunch()

    def must_go_on(self, promise: str, fault: Entry, seconds: float) -> None:
        """Commits may be on their way when a fault begins, so only later ones count."""
        time.sleep(3)
        if commit := self.await_commit(seconds):
            fault["commit_s"] = commit["t"] - fault["t"]
        else:
            victims = f"{fault['hosts']}{', the leader' * fault['leader']}"
            self.lab.complain(promise, f"no commit for {seconds} s during {fault['name']} of {victims}")

    def outage(self, fault: Entry, heal: Heal, longest_s: float = 12, always_matters: bool = False) -> None:
        """Lets a fault last for a random short time, or until the run has gone on without the victims."""
        lab, victims = self.lab, set(fault["hosts"])
        matters = always_matters or victims & {lab.leader(), *lab.working()}
        can_go_on = not self.is_flaky and len(set(self.alive()) - victims) >= self.settings.least
        if not (matters and can_go_on and self.random.random() < 0.7):
            time.sleep(self.random.uniform(0, 4))
        elif commit := self.await_commit(longest_s + 15, since=fault["t"]):
            fault["commit_s"] = commit["t"] - fault["t"]
        elif lab.last("commit").get("t", 0) < now() - longest_s:
            lab.complain("G2", f"no commit {longest_s + 15} s after {fault['name']} of {fault['hosts']}")
        heal()

    def aim(self) -> str:
        """Waits for a delicate moment, and names it."""
        lab, records = self.lab, len(self.lab.log)
        moment = self.random.choice(["any", "any", "commit", "handover", "loading", "before-handover"])

        def has_begun(by_handover: bool) -> bool:
            epochs = [it for it in lab.log[records:] if it["kind"] == "epoch" and it["members"]]
            return any(("handover" in epoch) == by_handover for epoch in epochs)

        if moment == "commit":
            self.await_commit(8)
            return moment
        if moment == "any" or len(self.alive()) <= max(2, self.settings.least):
            return "any"
        extra = self.random.choice([host for host in self.alive() if host != lab.leader()])
        lab.begin("kill_to_provoke_an_epoch", [extra])
        self.kill([extra])
        if moment != "loading":
            self.await_commit(10)
        self.launch(extra)
        if moment == "before-handover":
            time.sleep(0.2)
            self.await_commit(8)
            time.sleep(self.random.uniform(0, 0.3))
            return moment
        is_handover = moment == "handover"
        return moment if wait_for(lambda: has_begun(is_handover), 8 if is_handover else 4, 0.002) else "any"
