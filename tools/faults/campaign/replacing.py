"""One run after another in a place, while the machines and clients of the first sleep or are cut off."""

import json
import random
import re
import shutil
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

from . import networks
from .lab import Lab, part_keys
from .launch import Launch
from .media import GATEWAYS
from .oracle import Oracle, begins, run_calmly, same, table
from .processes import now, ranvier, wait_for
from .slow_client import SlowClient

END_MS, STEPS_PER_MS = 1200, 10
END = END_MS * STEPS_PER_MS
BY_HAND = ["moved", "deleted_by_hand"]
BY_COMMAND = ["deleted", "deleted_twice", "deletion_killed"]
BY_RETIRING = ["overwritten", "overwritten", "overwrite_killed", "restored", "removed", "removed"]


def replace_runs(lab: Lab, seed: int, seconds: float) -> None:
    model, draw, oracles = lab.folder / "model.json", random.Random(seed), {}
    model.write_text(json.dumps(networks.make("listed", lab.folder).tree))
    for own in seed, seed + 1:
        run_calmly(model, lab.folder / f"calm{own}", "--duration", END_MS, "--seed", own)
        oracles[own] = Oracle(lab.folder / f"calm{own}")
    end = now() + 1.5 * seconds
    while now() < end:
        lab.counts["replacements"] += 1
        Replacement(lab, draw, model, oracles).live_through()


class Replacement:
    """A deleted run and the next may have the same seed, so that only their identities tell them apart."""

    def __init__(self, lab: Lab, draw: random.Random, model: Path, oracles: dict[int, Oracle]) -> None:
        self.lab, self.draw, self.model, self.oracles = lab, draw, model, oracles
        self.how = draw.choice(BY_RETIRING + BY_COMMAND + BY_HAND * (not lab.s3))
        self.is_retired = self.how in BY_RETIRING
        # With the same seed, `--overwrite` would resume the run.
        self.old_seed, self.new_seed = (draw.sample if self.is_retired else draw.choices)(list(oracles), k=2)
        self.place = f"place{lab.counts['replacements']}"
        self.clients: list[SlowClient] = []
        self.wakers: list[Callable[[], object]] = []

    def live_through(self) -> None:
        lab, draw = self.lab, self.draw
        if self.how == "restored":
            lab.use(self.place)
            ranvier("run", self.model, "--out", lab.store, "--seed", self.new_seed, "--duration", 3)
        old = self._launch("old", self.old_seed, 100_000)
        self._start_clients(old)
        for launch in old:
            self._disable(launch)
        for client in self.clients:
            if draw.random() < 0.8:
                self._pause(client)
        told_ms = max(launch.last("progress").get("committed_ms", 0) for launch in old)
        self._replace()

        # They wake before the next run begins, while it does, in its course, or after its end.
        moments = [(draw.choice("bddcca"), wake) for wake in self.wakers]

        def wake_at(moment: str) -> None:
            for wake in [wake for at, wake in moments if at == moment]:
                time.sleep(draw.uniform(0, 0.1))
                wake()

        wake_at("b")
        new = self._launch("new", self.new_seed, END_MS)
        wake_at("d")
        wait_for(lambda: (lab.refresh() or 0) > 5 * STEPS_PER_MS, 60)
        wake_at("c")
        for launch in new:
            if not launch.wait(120) or launch.code:
                self._complain("B13", f"{launch.host} ends with {launch.code}: {launch.lines[-2:]}")
            self._judge_launch(launch, self.new_seed)
        wake_at("a")
        for launch in old:
            if not launch.wait(60) or not (
                launch.code in (-SIGKILL, 75) or re.search("is gone|retired", str(launch.lines))
            ):
                self._complain("N2", f"{launch.host} ends with {launch.code}: {launch.lines[-2:]}")
            self._judge_launch(launch, self.old_seed)
        for client in self.clients:
            self._judge_client(client)
        self._judge_stores(round(told_ms * STEPS_PER_MS))

    def _complain(self, promise: str, text: str) -> None:
        self.lab.complain(promise, f"after a run was {self.how}: {text}")

    def _launch(self, name: str, seed: int, until_ms: int) -> list[Launch]:
        self.lab.use(self.place)
        count = self.draw.choice([1, 2, 3])
        words = [
            self.model,
            "--out",
            self.lab.store,
            "--duration",
            until_ms,
            "--seed",
            seed,
            "--machines",
            count,
        ]
        words += ["--threads", 1, "--placement", "area", "--window", self.draw.choice([5, 20, 50])]
        if self.how in (["restored"] if name == "old" else ["overwritten", "overwrite_killed"]):
            words.append("--overwrite")
        before = self.lab.current_run() if "--overwrite" in words else None
        launches = [self.lab.launch(f"{name}{number}", words) for number in range(count)]
        if self.how == "overwrite_killed" and name == "new":
            time.sleep(self.draw.uniform(0, 0.3))
            for launch in launches:
                launch.signal(SIGKILL)
            launches = [self.lab.launch(f"{name}{number}", words) for number in range(count)]
        if before:
            assert wait_for(lambda: self.lab.current_run() != before, 60), "no run was retired"
            self.lab.use(self.place)
        return launches

    def _start_clients(self, old: list[Launch]) -> None:
        lab, goal = self.lab, self.draw.randint(1500, 6000)
        follower = SlowClient(lab, "spikes", "--follow", "--to", END_MS)
        assert wait_for(lambda: (lab.refresh() or 0) >= goal and follower.path.stat().st_size, 90)
        assert wait_for(lambda: all(launch.last("epoch") for launch in old), 90)
        lab.medium.put(lab.store, "mine.txt", b"mine")
        self.clients += [follower, SlowClient(lab, "spikes", "--to", goal / STEPS_PER_MS)]
        time.sleep(self.draw.uniform(0.1, 0.8))
        if self.how != "moved" and self.draw.random() < 0.6:
            lab.begin("repair_of_the_old_run")
            keys = [key for commit in lab.records("commit") for key in part_keys("spikes", commit["spikes"])]
            lab.medium.delete(lab.store, keys[0])
            self.clients.append(SlowClient(lab, "verify", "--repair"))
            time.sleep(self.draw.uniform(0, 4))

    def _disable(self, launch: Launch) -> None:
        lab, host = self.lab, launch.host
        fates = ["paused", "paused", "killed", "cut" if lab.s3 else "late"]
        fates += ["awake"] * (self.how in BY_HAND) + ["awake", "awake", "stopped"] * self.is_retired
        fate = self.draw.choice(fates)
        lab.begin(f"old_machine_{fate}", [host])
        if fate == "late":
            # A call that has begun takes effect when the machine wakes.
            calls = self.draw.choice(["link", "unlink", "rename", "link unlink rename mkdir create"])
            lab.dials.set(host, delays=1000, longest_ms=3000, calls=calls.split())
            time.sleep(0.4)
        if fate in ("late", "paused"):
            launch.pause()
            lab.dials.set(host)
            self.wakers.append(launch.wake)
        elif fate == "cut":
            self.wakers.append(lab.drop({host: lab.sources(GATEWAYS), "store": lab.sources([host])}))
        elif fate != "awake":
            launch.signal(SIGTERM if fate == "stopped" else SIGKILL)

    def _pause(self, client: SlowClient) -> None:
        self.lab.begin(f"old_{client.words[0]}_paused")
        client.signal(SIGSTOP)
        self.wakers.append(partial(client.signal, SIGCONT))

    def _replace(self) -> None:
        lab, store = self.lab, Path(self.lab.store)
        lab.begin(f"run_{self.how}")
        if self.how == "moved":
            store.rename(f"{store}-moved")
        elif self.how == "deleted_by_hand":
            while store.exists():
                shutil.rmtree(store, ignore_errors=True)
        elif self.how == "restored":
            if (done := ranvier("restore", lab.store)).returncode:
                self._complain("M3", f"restore fails: {done.stderr}")
        elif self.how == "removed":
            self._remove()
        elif not self.is_retired:
            self._delete(self._remove())

    def _remove(self) -> list[str]:
        """Gives the names of the runs that it has retired."""
        if (done := ranvier("remove", self.lab.store, "--force")).returncode:
            self._complain("M2", f"remove --force fails: {done.stderr}")
        return done.stdout.split()

    def _delete(self, names: list[str]) -> None:
        lab, options = self.lab, ["--force", "--retired", *names]
        if self.how != "deleted":
            first = SlowClient(lab, "remove", *options)
            time.sleep(self.draw.uniform(0, 1.5))
            if self.how == "deletion_killed":
                first.signal(SIGKILL)
            else:
                self.clients.append(first)
                self._pause(first)
        if (done := ranvier("remove", lab.store, *options)).returncode:
            self._complain("M4", f"the retired run cannot be deleted: {done.stderr}")

    def _judge_launch(self, launch: Launch, seed: int) -> None:
        launch.signal(SIGKILL)
        if (said := launch.summary) and said["committed_ms"] <= END_MS:
            self.lab.counts["statements compared"] += 1
            totals = self.oracles[seed].totals(round(said["committed_ms"] * STEPS_PER_MS))
            if (said["spikes"], said["spike_digest"]) != totals:
                self._complain("B1", f"{launch.host} gives other totals at {said['committed_ms']} ms")

    def _judge_client(self, client: SlowClient) -> None:
        code, said, printed = client.finish()
        if code not in (0, 1):
            self._complain("N2", f"{client.words} exits with {code}: {said[-300:]}")
        if client.words[0] != "spikes":
            return
        got, end = table(printed), round(float(client.words[-1]) * STEPS_PER_MS)
        self.lab.counts.update({"reads compared": 1, "rows compared": len(got[0])})
        old, new = (self.oracles[seed].rows("spikes", 0, end) for seed in (self.old_seed, self.new_seed))
        # A reader that was paused before it had opened the store may read the next run, but only that.
        follows = "--follow" in client.words
        if not begins(got, old) and (follows or not begins(got, new)):
            self._complain("B5", f"{client.words} gives other rows")
        elif follows and code == 0 and not same(got, old):
            self._complain("V3", f"the follower ends with 0 after {len(got[0])} rows")

    def _judge_stores(self, told: int) -> None:
        lab = self.lab
        self._judge_store(lab.store, self.new_seed, END)
        if self.is_retired:
            self._judge_retired_run(told)
        if self.how == "moved":
            self._judge_store(f"{lab.store}-moved", self.old_seed, told)
            shutil.rmtree(f"{lab.store}-moved")
        elif self.how != "deleted_by_hand" and lab.medium.get(lab.store, "mine.txt") != b"mine":
            self._complain("M1", "a file of the user is gone")
        if (done := ranvier("remove", lab.store, "--retired", *self._remove())).returncode:
            self._complain("M4", f"the finished run cannot be deleted: {done.stderr}")

    def _judge_retired_run(self, told: int) -> None:
        """It has all that anyone was told, and goes on as if it had never been retired."""
        store = self.lab.store
        if len(retired := json.loads(ranvier("status", store, "--json").stdout)["retired"]) != 1:
            self._complain("M3", f"the retired runs are {retired}")
        end_ms = min(END_MS, told // STEPS_PER_MS + 300)
        # The part that was deleted for a repair may still be missing.
        for words in ["restore"], ["verify", "--repair"]:
            if (done := ranvier(*words, store)).returncode:
                self._complain("M3", f"{words} fails: {done.stderr[-300:]}")
        self._judge_store(store, self.old_seed, told)
        if (done := ranvier("run", store, "--out", store, "--duration", end_ms, "--threads", 1)).returncode:
            self._complain("M3", f"the restored run does not go on: {done.stderr[-300:]}")
        self._judge_store(store, self.old_seed, end_ms * STEPS_PER_MS)

    def _judge_store(self, store: str, seed: int, least: int) -> None:
        done = ranvier("verify", store, "--json")
        if done.returncode:
            return self._complain("B14", f"{store} is damaged: {done.stdout[-300:]} {done.stderr[-300:]}")
        said = json.loads(done.stdout)
        step, got = (
            round(said["committed_ms"] * STEPS_PER_MS),
            ranvier("spikes", store, "--to", END_MS).stdout,
        )
        self.lab.counts["stores compared"] += 1
        if step < least or said["seed"] != seed:
            self._complain("B14", f"{store} has step {step} of seed {said['seed']}, not {least} of {seed}")
        elif not same(table(got.encode()), self.oracles[seed].rows("spikes", 0, step)):
            self._complain("B1", f"{store} has other spikes")
        return None
