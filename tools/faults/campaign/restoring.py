"""Five runs take turns in one store, and the older ones are trimmed as an earlier release did it.

Each is retired while it lives and its machines are struck, and the commands that restore it are killed (M3).
"""

import json
import random
import time
from dataclasses import dataclass
from pathlib import Path
from signal import SIGKILL

from . import networks
from .lab import Lab
from .launch import Launch
from .media import Disk
from .oracle import read, run_calmly
from .processes import now, ranvier, wait_for
from .slow_client import SlowClient
from .trimming import trim

KEEP_EVERY_MS, WARM_MS = 130, 400


@dataclass
class History:
    """What a launch asks for, the run that has it, and how much of that anyone was told is committed."""

    arguments: list[object]
    start_ms: float = 0
    run: str | None = None
    told_ms: float = 0


def retire_and_restore(lab: Lab, seed: int, seconds: float) -> None:
    turns, end = Turns(lab, seed), now() + 1.5 * seconds
    for history in turns.histories:
        turns.launch(history)
    while now() < end:
        history = turns.draw.choice([it for it in turns.histories if it.run != lab.current_run()])
        turns.draw.choice([turns.launch, turns.restore])(history)
    for history in turns.histories:
        turns.restore(history)


class Turns:
    """Two of the runs are forks from times whose state their parent has not kept."""

    def __init__(self, lab: Lab, seed: int) -> None:
        self.lab, self.draw, self.model = lab, random.Random(seed), lab.folder / "model.json"
        self.network = networks.make("rewarded", lab.folder)
        self.model.write_text(json.dumps(self.network.tree))
        parent = lab.medium.location("warm")
        run_calmly(self.model, parent, "--duration", WARM_MS, "--seed", seed)
        self.histories = [History(["--seed", seed + number, "--trial", 0]) for number in range(3)]
        for trial in 1, 2:
            ms = self.draw.randrange(1, 10 * WARM_MS) / 10
            self.histories.append(History(["--seed", seed, "--trial", trial, "--from", f"{parent}@{ms}"], ms))
        self.draw.shuffle(self.histories)
        self.living: list[tuple[History, Launch]] = []
        self.sleeper: tuple[History, Launch] | None = None

    def launch(self, history: History) -> None:
        """Retires the live run, and takes this one further. Its machines stay, in whatever condition."""
        lab, draw = self.lab, self.draw
        # A trimmed run stays retired, and its history is begun anew.
        is_whole = history.run and self._is_whole(history)
        history.told_ms *= bool(is_whole)
        lab.begin("live_run_overwritten")
        words = [self.model, "--out", lab.store, "--duration", 10**6, "--overwrite", *history.arguments]
        words += ["--machines", 3, "--threads", 1, "--placement", "area", "--keep-state-every", KEEP_EVERY_MS]
        hosts = [f"h{len(lab.launches) % 7}{number}" for number in range(3)]
        sleeper = self._pause_at_its_start(words)
        launches = [lab.launch(host, words) for host in hosts]
        if draw.random() < 0.5:
            time.sleep(draw.choice([0.3, 2]) * draw.random())
            lab.begin("overwrite_killed", hosts[:1])
            launches[0].signal(SIGKILL)
            launches[0].wait(20)
            launches[0] = lab.launch(hosts[0], words)
        assert wait_for(lambda: all(it.last("epoch") for it in launches), 90), "a machine does not join"
        goal_ms = max(history.told_ms, history.start_ms) + draw.uniform(50, 400)
        assert wait_for(lambda: _told_ms(launches[1]) > goal_ms, 150), f"no progress: {launches[1].lines}"
        if is_whole and history.run != lab.current_run():
            lab.complain("M3", f"{history} was begun anew, and not restored")
        history.run = lab.current_run()
        for launch in launches:
            fate = draw.choice(["awake", "paused", "paused", "killed"])
            lab.begin(f"retired_machine_{fate}", [launch.host])
            if fate == "paused":
                launch.pause()
            elif fate == "killed":
                launch.signal(SIGKILL)
        self._see_off()
        if self._wake_the_sleeper():
            # The next command has to meet live machines too.
            for at, launch in enumerate(launches):
                if not launch.signals and launch.wait(5):
                    self._expect_its_end(launch)
                    history.told_ms = max(history.told_ms, _told_ms(launch))
                    launches[at] = lab.launch(launch.host, words)
            awake = [it for it in launches if not it.signals]
            assert wait_for(lambda: all(it.last("epoch") for it in awake), 90), "a machine does not come back"
        trim(lab)
        self.living = [(history, launch) for launch in launches]
        self.sleeper = history, sleeper

    def _pause_at_its_start(self, words: list[object]) -> Launch:
        """A spare that sleeps from about its first look at the store until the next run has begun."""
        sleeper = self.lab.launch(f"h{len(self.lab.launches) % 7}3", [*words, "--spare"])
        threads = Path(f"/proc/{sleeper.pid}/task")
        # Its second thread shows that the command has begun.
        while len(list(threads.iterdir())) < 2:
            pass
        sleeper.pause()
        self.lab.begin("launch_paused_at_its_start", [sleeper.host])
        return sleeper

    def _is_whole(self, history: History) -> bool:
        retired = json.loads(read("status --json", self.lab.store))["retired"]
        if sum(it["whole"] for it in retired) < 2:
            self.lab.complain("M3", f"fewer than two retired runs are whole: {retired}")
        return any(it["whole"] for it in retired if it["run"] == history.run)

    def _see_off(self) -> None:
        """The machines of the run that has been retired wake, and must end."""
        current = self.lab.current_run()
        for _, launch in self.living:
            launch.wake()
        for history, launch in self.living:
            self._expect_its_end(launch)
            history.told_ms = max(history.told_ms, _told_ms(launch))
        if self.lab.current_run() != current:
            self.lab.complain("B13", "a paused launch has retired a later run")
        self.living = []

    def _expect_its_end(self, launch: Launch) -> None:
        has_ended = launch.wait(60)
        is_overtaken = "--spare" in launch.arguments and "has just begun" in str(launch.lines)
        says_why = is_overtaken or "retired" in str(launch.lines)
        if not has_ended or not (launch.code == -SIGKILL or says_why):
            self.lab.complain("N2", f"{launch.host} ends with {launch.code}: {launch.lines[-2:]}")
            launch.signal(SIGKILL)

    def _wake_the_sleeper(self) -> bool:
        """It ends, or else its `--overwrite` acts as if it were given now. `restore` must undo that (M3).

        Returns whether it has retired the current run.
        """
        if not self.sleeper:
            return False
        (history, sleeper), self.sleeper = self.sleeper, None
        lab, later, had_joined = self.lab, self.lab.current_run(), sleeper.last("epoch")
        sleeper.wake()
        wait_for(lambda: sleeper.code is not None or sleeper.last("epoch") != had_joined, 60)
        if has_retired := lab.current_run() != later:
            lab.counts["later runs that a paused --overwrite retired"] += 1
            if had_joined:
                lab.complain("B13", "a machine of an earlier run has retired a later one")
            if lab.current_run() != history.run:
                lab.complain("M3", f"a paused launch has not gone back to {history}")
            retired = json.loads(read("status --json", lab.store))["retired"]
            if not any(it["run"] == later and it["whole"] for it in retired):
                lab.complain("B14", f"a paused launch has not left the later run whole: {retired}")
            if (done := ranvier("restore", lab.store, later)).returncode:
                lab.complain("M3", f"the later run is not restored: {done.stderr[-300:]}")
        self._expect_its_end(sleeper)
        history.told_ms = max(history.told_ms, _told_ms(sleeper))
        if lab.current_run() != later:
            lab.complain("B13", "the later run is not the current one after the paused launch has ended")
        return has_retired

    def restore(self, history: History) -> None:
        lab, draw = self.lab, self.draw
        if history.run == lab.current_run():
            self.launch(draw.choice([it for it in self.histories if it is not history]))
        lab.counts[f"restored runs that were {'whole' if self._is_whole(history) else 'trimmed'}"] += 1
        for _ in range(draw.randrange(3)):
            client = SlowClient(lab, "restore", history.run)
            time.sleep(draw.choice([0.3, 3]) * draw.random())
            disk = lab.medium if isinstance(lab.medium, Disk) and not self.living else None
            lab.begin("power_cut_in_a_restore" if disk else "restore_killed")
            if disk:
                disk.cut_power()
            client.signal(SIGKILL)
            client.finish()
            if disk:
                disk.restore_power()
        if (done := ranvier("restore", lab.store, history.run)).returncode:
            lab.complain("M3", f"restore fails: {done.stderr[-300:]}")
        self._see_off()
        self._judge(history)
        if self._wake_the_sleeper():
            self._judge(history)
        trim(lab)

    def _judge(self, history: History) -> None:
        lab, said = self.lab, json.loads(read("status --json", self.lab.store))
        end_ms, calm = said["committed_ms"], lab.folder / f"calm-{history.run}"
        if end_ms < history.told_ms:
            lab.complain("B14", f"{history} is restored with only {end_ms} ms")
        history.told_ms = end_ms
        if (done := ranvier("verify", lab.store)).returncode:
            lab.complain("M3", f"{history} is restored with damage: {(done.stdout + done.stderr)[-400:]}")
        asked_ms = [ms for ms in range(0, int(end_ms) + 1, KEEP_EVERY_MS) if ms > history.start_ms]
        if said["kept_states_ms"] != asked_ms:
            lab.complain("K1", f"{history} is restored with the states {said['kept_states_ms']}")
        run_calmly(self.model, calm, "--duration", end_ms, *history.arguments)
        lab.counts["stores compared"] += 1
        for output in "spikes", *self.network.outputs, *self.network.digests:
            if read(output, lab.store) != read(output, calm):
                lab.complain("M3", f"{history} is restored with another `{output}`")


def _told_ms(launch: Launch) -> float:
    return float(launch.last("progress").get("committed_ms", 0))
