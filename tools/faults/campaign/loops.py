"""A script steers a run on several machines, while they and the script itself are struck."""

import json
import random
import subprocess
import sys
import threading
import time
from pathlib import Path
from signal import SIGCONT, SIGINT, SIGKILL, SIGSTOP, SIGTERM

from . import networks
from .lab import Lab, part_keys
from .loop_script import KEEP_EVERY_MS, MACHINES
from .oracle import Oracle, read
from .processes import descendants, now, ranvier, send, shell, wait_for

HOSTS = [f"h{number}" for number in range(MACHINES)]
NETWORK = networks.with_signals(networks.with_own_synapses(networks.mixed(4, 250)))
STEPS_PER_MS = 10
FAULTS = "kill kill kill_twice kill_all rank pause long_pause partition stop stall script script"
# It starts the command on each host, and again wherever it is killed or stopped.
LAUNCHER = f"""for host in {" ".join(HOSTS)}; do
    while nsenter --net=/run/netns/$host unshare --uts sh -c 'hostname "$0" && exec "$@"' $host "$@"
        [ $? -gt 128 -o $? -eq 75 ]
    do sleep 1; done &
done
wait"""


class Script:
    """One start of `loop_script.py`. `answers` has what it printed for each round."""

    def __init__(self, lab: Lab, store: str, seed: int, launcher: list[str]) -> None:
        words = [Path(__file__).with_name("loop_script.py"), lab.folder / "model.json", store, seed]
        self._said = lab.folder / f"said{now()}"
        with self._said.open("w") as said:
            self.process = subprocess.Popen(
                [sys.executable, "-B", *map(str, [*words, lab.folder / "end", *launcher])],
                stdout=subprocess.PIPE,
                stderr=said,
            )
        self.answers: list[bytes] = []
        self.was_struck = False
        self._reader = threading.Thread(target=self._read, daemon=True)
        self._reader.start()

    def _read(self) -> None:
        for line in self.process.stdout or ():
            self.answers.append(line)

    def has_ended(self) -> bool:
        return self.process.poll() is not None and not self._reader.is_alive()

    def complaint(self) -> str:
        return f"the script ends with {self.process.poll()}: {self._said.read_text()[-6000:]}"


def run_closed_loop(lab: Lab, seed: int, seconds: float) -> None:
    (lab.folder / "model.json").write_text(json.dumps(NETWORK.tree))
    for host in HOSTS:
        lab.add_host(host)
    loop, end = Loop(lab, seed), now() + seconds
    while now() < end:
        loop.strike()
    loop.judge()


def processes_on(host: str) -> list[int]:
    return [int(it) for it in shell(f"ip netns pids {host}").split()]


class Loop:
    """All that any start of the script was told must be what one undisturbed process gives."""

    def __init__(self, lab: Lab, seed: int) -> None:
        self.lab, self.seed, self.draw = lab, seed, random.Random(seed)
        self.scripts: list[Script] = []
        self.statements: list[dict[str, object]] = []
        self._set_end(10**9)
        self._start()
        self._insist_on_progress("at first")

    def _set_end(self, rounds: int) -> None:
        (draft := self.lab.folder / "draft").write_text(str(rounds))
        draft.rename(self.lab.folder / "end")

    def _start(self) -> None:
        self.scripts.append(Script(self.lab, self.lab.store, self.seed, ["bash", "-c", LAUNCHER, "launcher"]))

    def _insist_on_progress(self, when: str) -> float:
        """Return the seconds until the script has made some more rounds."""
        script, began = self.scripts[-1], now()
        known = len(script.answers)
        wait_for(lambda: len(script.answers) > known + 5 or script.has_ended(), 90)
        if len(script.answers) <= known + 5:
            self._complain_of_stall("L2", f"no progress {when}")
            self._restart(SIGKILL)
        return now() - began

    def _complain_of_stall(self, promise: str, text: str) -> None:
        """Keep the script's report of its stall, and `status`, before anything is killed."""
        script, began = self.scripts[-1], now()
        wait_for(lambda: "has seen no progress" in script.complaint() or script.has_ended(), 70, 1)
        status = ranvier("status", self.lab.store)
        self.lab.complain(promise, f"{text}, and {script.complaint()}\n{status.stdout}{status.stderr}", began)

    def _restart(self, signal: int) -> None:
        script = self.scripts[-1]
        script.was_struck = True
        script.process.send_signal(signal)
        if not wait_for(lambda: script.has_ended() and not any(map(processes_on, HOSTS)), 45, 0.2):
            self._complain_of_stall("L3", f"the script or its ranks outlive the signal {signal}")
            send([script.process.pid, *(pid for host in HOSTS for pid in processes_on(host))], SIGKILL)
        self._start()

    def strike(self) -> None:
        lab, draw = self.lab, self.draw
        time.sleep(draw.uniform(0, 3))
        lab.refresh()
        if (done := ranvier("status", lab.store, "--json")).returncode == 0:
            self.statements.append(json.loads(done.stdout))
        name, host = draw.choice(FAULTS.split()), draw.choice([lab.leader() or HOSTS[0], *HOSTS])
        hosts = HOSTS if name == "kill_all" else [] if name in ("stall", "script") else [host]
        fault, pids = lab.begin(f"loop_{name}", hosts), [pid for it in hosts for pid in processes_on(it)]
        ranks = [rank for pid in pids for rank in descendants(pid)]
        if name == "script":
            self._restart(draw.choice([SIGKILL, SIGKILL, SIGTERM, SIGINT]))
        elif name in ("kill", "kill_all", "rank"):
            send(ranks[:1] if name == "rank" else pids, SIGKILL)
        elif name == "kill_twice":
            epoch = lab.last("epoch")
            send(pids, SIGKILL)
            wait_for(lambda: lab.refresh() and lab.last("epoch") is not epoch, 10, 0.002)
            send(processes_on(draw.choice([it for it in HOSTS if it != host])), SIGKILL)
        elif name == "stop":
            send(pids, SIGTERM)
        elif name == "stall":
            lab.medium.stall(True)
            time.sleep(draw.choice([1, 5]))
            lab.medium.stall(False)
        elif name == "pause":
            send(pids, SIGSTOP)
            time.sleep(draw.uniform(0, 3))
            send(pids, SIGCONT)
        else:
            self._go_on_without(host, pids if name == "long_pause" else [])
        fault["commit_s"] = now() - fault["t"] + self._insist_on_progress(f"after {name} of {hosts}")

    def _go_on_without(self, host: str, paused: list[int]) -> None:
        """The host is paused, or cut off from the other machines and from the script."""
        lab, others = self.lab, [it for it in HOSTS if it != host]
        rules = {host: lab.sources([*others, "10.88.0.200"])} | dict.fromkeys(others, lab.sources([host]))
        heal = lab.drop({} if paused else rules)
        send(paused, SIGSTOP)
        time.sleep(1)
        self._insist_on_progress(f"while {host} is {'paused' if paused else 'cut off'}")
        send(paused, SIGCONT)
        heal()

    def judge(self) -> None:
        lab, last = self.lab, self.scripts[-1]
        self._set_end(max(len(it.answers) for it in self.scripts) + 2000)
        if not wait_for(last.has_ended, 200) or last.process.returncode:
            lab.complain("L2", last.complaint())
        self._set_end(max(len(it.answers) for it in self.scripts))
        calm = Script(lab, str(lab.folder / "calm"), self.seed, [])
        assert wait_for(calm.has_ended, 200)
        assert calm.process.returncode == 0, calm.complaint()
        for number, script in enumerate(self.scripts):
            lab.counts["rounds compared"] += len(script.answers)
            wrong = [got for got, right in zip(script.answers, calm.answers, strict=False) if got != right]
            if wrong:
                lab.complain("L1", f"start {number} of the script got other answers from {wrong[0]!r} on")
        oracle, end = Oracle(lab.folder / "calm"), lab.refresh() or 0
        for said in self.statements:
            lab.counts["statements compared"] += 1
            step = round(float(str(said["committed_ms"])) * STEPS_PER_MS)
            if (said["spikes"], said["spike_digest"]) != oracle.totals(step):
                lab.complain("B1", f"status gave other totals at step {step}")
        self._judge_store(end)

    def _judge_store(self, end: int) -> None:
        """Its inputs are in the store, so any of its times can be computed again."""
        lab, calm = self.lab, self.lab.folder / "calm"
        keys = [key for commit in lab.records("commit") for key in part_keys("spikes", commit["spikes"])]
        lab.medium.delete(lab.store, self.draw.choice(keys))
        if (done := ranvier("verify", "--repair", lab.store)).returncode:
            lab.complain("D5", f"verify --repair exits with {done.returncode}: {done.stderr}")
        at_ms, found = self.draw.randint(1, end - 1) / STEPS_PER_MS, []
        # The undisturbed run has kept no state, so its replays begin at 0.
        chosen = ["V_m", f"weights.x --projection {NETWORK.own_projection}"]
        replays = [f"replay {it} --population A1/I[::9] --from {at_ms} --interval 25" for it in chosen]
        for output in "spikes", *NETWORK.outputs, *NETWORK.digests, *replays:
            lab.counts["outputs of loops compared"] += 1
            if read(output, lab.store) != read(output, calm):
                lab.complain("L1", f"the store gives another `{output}`")
        kept_ms = json.loads(read("status --json", lab.store))["kept_states_ms"]
        if kept_ms != list(range(KEEP_EVERY_MS, end // STEPS_PER_MS + 1, KEEP_EVERY_MS)):
            lab.complain("K1", f"the kept states are {kept_ms}")
        for number, store in enumerate([lab.store, calm]):
            name, fork = f"{store}@{at_ms}", lab.folder / f"fork{number}"
            done = ranvier(
                "run", name, "--from", name, "--out", fork, "--duration", at_ms + 50, "--threads", 1
            )
            if done.returncode:
                lab.complain("R6", f"no fork from {name}: {done.stderr[-300:]}")
            found.append([read(output, fork) for output in ("spikes", *NETWORK.digests)])
        lab.counts["stores compared"] += 2
        if found[0] != found[1]:
            lab.complain("L1", f"a fork at {at_ms} ms is not the undisturbed run's")
