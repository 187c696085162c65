"""Holds a scenario's log and launches to the undisturbed run."""

import re
import zlib
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path
from signal import SIGINT, SIGKILL, SIGTERM, SIGUSR1

import numpy as np

import ranvier
from tools.faults.record import Entry

from .lab import first_step, record_key, workers
from .launch import Launch
from .oracle import Oracle, read, run_calmly, same, table
from .scenario import Scenario, Settings

CODE_AFTER: dict[int, int] = {SIGTERM: 75, SIGUSR1: 75, SIGINT: 130, SIGKILL: -SIGKILL}
HARMLESS = ("store_stalled", "store_full", "udp_blocked", "gateway_paused")
ALL_SPIKES = ("--set", "populations.*.record.spikes=true")
Commit = tuple[str, int]


def replay(
    run: Scenario, name: str, stops: Iterable[Commit] = (), more: Iterable[str] = ()
) -> tuple[dict[str, Path], dict[Commit, dict[str, bytes]]]:
    """Runs the stages in one process. Gives its stores, and the weights' digest at each stop and end."""
    stores: dict[str, Path] = {}
    digests = {}
    starts: dict[str, int] = {}
    for stage in run.stages:
        own = stores.setdefault(stage.store, run.lab.folder / f"{name}{len(stores)}")
        arguments = [re.sub("^.*(?=@)", lambda it: str(stores[it[0]]), word) for word in stage.arguments]
        start = starts.get(stage.store, 0)
        within = {step for store, step in stops if store == stage.store and start < step < stage.end}
        for step in sorted(within | {stage.end}):
            run_calmly(run.model, own, "--duration", run.ms(step), *arguments, *more)
            if run.clients.learns:
                digests[stage.store, step] = {it: read(it, own) for it in run.network.digests}
        starts[stage.store] = stage.end
    return stores, digests


class Judge:
    """Making one computes the undisturbed run."""

    def __init__(self, run: Scenario) -> None:
        self.run, self.lab, self.counts, self.complain = run, run.lab, run.lab.counts, run.lab.complain
        self.logs = run.earlier_logs | {run.lab.store: run.lab.log}
        self.reach = {stage.store: stage.end for stage in run.stages}
        self.ends = {store: [first_step(log)] for store, log in self.logs.items()}
        # When anyone was told that a step of a store is committed.
        self.told: list[tuple[float, str, int]] = []
        answers = [it for it in run.clients.answers if it["kind"] == "weights" and it["code"] == 0]
        commits = [(answer["store"], self.step_of_weights(answer)) for answer in answers]
        with ThreadPoolExecutor() as pool:
            stepped = pool.submit(replay, run, "stepped", commits) if commits else None
            complete = (
                pool.submit(replay, run, "complete", (), ALL_SPIKES) if run.network.unrecorded else None
            )
            self.calm, digests = replay(run, "calm")
            self.oracles = {
                store: Oracle(own, run.network.outputs, complete.result()[0][store] if complete else None)
                for store, own in self.calm.items()
            }
            self.digests = (stepped.result()[1] if stepped else {}) | digests

    def step_of_weights(self, answer: Entry) -> int:
        told = re.search(r"weights at ([\d.]+) ms", answer["said"])
        return self.run.step(float(told[1])) if told else self.reach[answer["store"]]

    def log(self, store: str) -> None:
        log, ends, oracle, number = self.logs[store], self.ends[store], self.oracles[store], None
        for place, record in enumerate(log):
            data, time_s = record["bytes"], record["t"]
            is_sealed = zlib.crc32(data[27:-2]) == int(data[10:18], 16)
            if not is_sealed or self.lab.medium.get(store, record_key(log, place)) != data:
                self.complain("D1", f"record {place} has changed", time_s)
            if record["kind"] == "epoch":
                number, members = record["number"], record["members"]
                self.counts.update(epochs=1, handovers=int("handover" in record))
                if "recovery" in record["plan"]:
                    before = next(it for it in reversed(log[:place]) if workers(it))
                    heirs = set(workers(record)) - set(workers(before))
                    self.counts.update({"recoveries": 1, "recoveries by idle heirs": int(len(heirs) > 1)})
                if record["start"] != ends[-1]:
                    self.complain("B4", "an epoch does not start at the last commit", time_s)
                count = len(members + record["plan"].get("standing_by", []))
                if members and count < self.run.settings.least and not self._saves_for_a_stop(record):
                    self.complain("G10", "an epoch has too few machines", time_s)
                if re.search("joined$|new plan$", record["plan"]["reason"]) and "handover" not in record:
                    self._move_through_the_store(store, record, log[:place])
            elif record["kind"] == "commit":
                if record["start"] != ends[-1] or record["epoch"] != number:
                    self.complain("D1", "a commit is out of turn", time_s)
                ends.append(record["spikes"]["end"])
                if ends[-1] <= self.reach[store]:
                    self.counts["commits compared"] += 1
                    if (sum(record["totals"]["counts"]), record["totals"]["digest"]) != oracle.totals(
                        ends[-1]
                    ):
                        self.complain("B1", f"the commit at step {ends[-1]} has other spikes", time_s)
        self.counts["spikes"] += oracle.totals(self.reach[store])[0]

    def _saves_for_a_stop(self, epoch: Entry) -> bool:
        """Whether it recovers work that is not committed, for one of its machines that was asked to stop."""
        pids = {epoch["plan"]["leader"]["pid"], *(it["details"]["process"]["pid"] for it in epoch["members"])}
        signals = [it for launch in self.lab.launches if launch.pid in pids for it in launch.signals]
        was_stopped = any(time_s < epoch["t"] and number in (SIGTERM, SIGUSR1) for time_s, number in signals)
        return was_stopped and "recovery" in epoch["plan"]

    def _move_through_the_store(self, store: str, epoch: Entry, earlier: list[Entry]) -> None:
        """Only a lack of memory excuses that, and even then all that was computed is committed first."""
        before = next(it for it in reversed(earlier) if it.get("members"))
        pids = {it["details"]["process"]["pid"] for it in before["members"] + epoch["members"]}
        launches = [it for it in self.lab.launches if it.pid in pids and it.option("--out") == store]
        self.counts["moves through the store"] += 1
        if all(it.option("--memory") in Settings.memories for it in launches):
            self.complain("G13", f"epoch {epoch['number']} reads its state from the store", epoch["t"])
        for launch in launches:
            reached = self.run.step(launch.reached_ms(before["number"]))
            if reached > epoch["start"]:
                self.complain("G13", f"{launch.host} goes back from step {reached} for a move", epoch["t"])

    def statement(self, time_s: float, store: str, said: Entry, who: str) -> None:
        step = self.run.step(said["committed_ms"])
        self.told.append((time_s, store, step))
        if store == self.lab.store and step not in self.ends[store] and (step or "spikes" in said):
            self.complain("T2", f"{who} calls step {step} committed, which ends no window", time_s)
        elif "spikes" in said and step <= self.reach[store]:
            self.counts["statements compared"] += 1
            if (said["spikes"], said["spike_digest"]) != self.oracles[store].totals(step):
                self.complain("B1", f"{who} gives other totals at step {step}", time_s)

    def launch(self, launch: Launch) -> None:
        store, host, last_ms = launch.option("--out"), launch.host, 0
        self.counts["launches"] += 1
        allowed = {0, int(launch.may_fail), *(CODE_AFTER.get(number, 0) for _, number in launch.signals)}
        if launch.code not in allowed or any("panic" in line for line in launch.lines):
            self.complain("G20", f"{host} exits with {launch.code}: {launch.lines[-3:]}", launch.began)
        for event in launch.events:
            self.counts["rollbacks of a machine"] += "goes back to the last commit" in event.get("text", "")
            if "report this bug" in event.get("text", ""):
                self.complain("G20", f"{host} says: {event['text']}", event["t"])
            if event["event"] == "progress" and event["committed_ms"] != last_ms:
                if event["committed_ms"] < last_ms:
                    self.complain("T2", f"{host} goes back from {last_ms} ms", event["t"])
                last_ms = event["committed_ms"]
                self.statement(event["t"], store, event, host)
        if not (summary := launch.summary):
            return
        self.statement(launch.ended, store, summary, f"{host}'s summary")
        step, until = (
            self.run.step(summary["committed_ms"]),
            self.run.step(float(launch.option("--duration"))),
        )
        if not (launch.code == 0) == summary["finished"] == (step >= until):
            self.complain("S7", f"{host} exits with {launch.code} at step {step}", launch.ended)
        earlier = [it for it in self.logs[store] if it["kind"] == "commit" and it["t"] < launch.began]
        if earlier and step < earlier[-1]["spikes"]["end"]:
            self.complain("S4", f"{host} names step {step}, older than its launch", launch.ended)

    def stop(self, stop: Entry) -> None:
        launch: Launch = stop["launch"]
        self.counts["stop signals"] += 1
        if not stop["is_judged"]:
            return
        self.counts["stop signals judged"] += 1
        step, took_s = self.run.step((launch.summary or {}).get("committed_ms", 0)), launch.ended - stop["t"]
        if step < stop["reported"]:
            text = f"{launch.host} had reported step {stop['reported']}, and left with {step}"
            promise = "S2" if stop["together"] > 1 else "S1"
            self.complain(promise, f"{text} after {took_s:.2f} s ({stop['moment']})", stop["t"])
        for it in self.logs[launch.option("--out")]:
            reason = it["plan"]["reason"] if it["kind"] == "epoch" and it["t"] > launch.ended else ""
            if re.search(rf"\(pid {launch.pid}\).* fell silent", reason):
                self.complain("S3", f"after its stop, {reason}", it["t"])

    def replays(self) -> None:
        """Neurons that are computed again from the committed spikes give what was recorded of them."""
        if self.run.network.unrecorded or "samples V_m" not in self.run.network.outputs:
            return
        store = ranvier.open(self.lab.store)
        neuron, (times, recorded) = self.run.random.choice(list(store.samples("V_m").traces().items()))
        [cell] = [it[[neuron - it.first]] for it in store.populations.values() if neuron in it.neurons]
        status, interval = store.status(), round(times[1] - times[0], 6)
        edges = [store.start, *status["kept_states_ms"], status["committed_ms"]]
        for start, stop in {(edges[0], edges[-1]), *pairwise(edges)}:
            again = store.replay(cell, "V_m", start, stop, interval=interval)
            self.counts["replayed samples compared"] += len(again.values)
            if not np.array_equal(again.values, recorded[(start < times) & (times <= stop)]):
                self.complain("K1", f"a replay of neuron {neuron} from {start} ms gives other voltages")

    def replayed_synapses(self) -> None:
        """A variable of a user's synapses is computed again from a random time on."""
        run, store, place = self.run, self.lab.store, self.run.network.own_projection
        if place is None:
            return
        start, name = run.random.randrange(self.ends[store][0], self.reach[store] - 2000), "A2/I"
        chosen = ["--population", f"{name}[0]", "--source", "A1/E[::3]", "--projection", place]
        again = table(read("replay weights.x", store, *chosen, "--interval", 100, "--from", run.ms(start)))
        kept = read(
            f"weights --traces --projection {place} --variable x",
            self.calm[store],
            "--target",
            f"{name}[0]",
            "--from",
            run.ms(start),
        )
        self.counts["replayed variables of synapses compared"] += len(again[0])
        if not same(again, table(kept)):
            self.complain("K1", f"a replay of synapses from step {start} gives other values")

    def kept_states(self) -> None:
        """Each that was asked for is there, and a fork of one goes on as the undisturbed run does."""
        run, store, ends = self.run, self.lab.store, self.ends[self.lab.store]
        kept = [run.step(ms) for ms in ranvier.open(store).status()["kept_states_ms"]]
        self.counts["kept states"] += len(kept)
        if wrong := set(kept) ^ set(run.steps_to_keep(ends[0], ends[-1])):
            self.complain("K1", f"the kept states differ from those asked for at the steps {sorted(wrong)}")
        changes = [stage.end for stage in run.stages if stage.store == store]
        steps = [step for step in kept if step not in changes]
        for step in run.random.sample(steps, min(5, len(steps))):
            end = min(step + 500, *(later for later in changes if later > step))
            fork, parent = self.lab.folder / f"from-{step}", f"{store}@{run.ms(step)}"
            run_calmly(parent, fork, "--from", parent, "--duration", run.ms(end))
            span = ("--from", run.ms(step), "--to", run.ms(end))
            self.counts["forks of kept states compared"] += 1
            for output in "spikes", *run.network.outputs:
                if read(output, fork, *span) != read(output, self.calm[store], *span):
                    self.complain("R6", f"a fork of the state at step {step} gives other {output}")

    def signals(self, store: str) -> None:
        """Each rank adds its share to a bin, so a recovery could lose one or count it twice."""
        span = ("--to", self.run.ms(self.reach[store]))
        for name in self.run.network.signals:
            got, calm = (read("signal", it, name, *span) for it in (store, self.calm[store]))
            self.counts["bins compared"] += calm.count(b"\n") - 1
            if got != calm:
                self.complain("R2", f"the signal {name} of {store} differs")

    def evictions(self) -> None:
        """A store that stalls or is full, or blocked UDP, evicts nobody. Only lone faults are judged."""
        faults = self.lab.faults
        for before, fault, after in zip(faults, faults[1:], faults[2:], strict=False):
            log, since = self.logs[fault["place"]], max(before["t"] + 3, fault["t"] - 3)
            was_calm = any(it["kind"] == "commit" and since < it["t"] < fault["t"] for it in log)
            if fault["name"] in HARMLESS and was_calm and "--timeout" not in self.run.settings.options:
                self.counts["outages judged for evictions"] += 1
                for it in log:
                    is_within = it["kind"] == "epoch" and fault["t"] < it["t"] < min(after["t"], fault["end"])
                    if is_within and re.search("silent|cannot save", it["plan"]["reason"]):
                        self.complain("G14", f"{it['plan']['reason']} during {fault['name']}", it["t"])

    def power_cuts(self) -> None:
        """This comes last, when all that anyone was told is known."""
        for cut in self.lab.faults:
            if "kept" in cut:
                heard = [step for t, store, step in self.told if t < cut["end"] and store == cut["place"]]
                if max(heard, default=0) > cut["kept"]:
                    self.complain(
                        "B3", f"step {max(heard)} was committed, and {cut['kept']} is left", cut["t"]
                    )
