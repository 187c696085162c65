"""A script steers a run on several machines, while they and the script itself are struck."""

import json
import random
import subprocess
import sys
import threading
import time
from pathlib import Path
from signal import SIGCONT, SIGINT, SIGKILL, SIGSTOP, SIGTERM

from tools.faults.record import Entry

from . import networks
from .lab import Lab, part_keys
from .loop_script import KEEP_EVERY_MS, MACHINES
from .oracle import Oracle, read
from .processes import descendants, now, ranvier, send, shell, wait_for

HOSTS = [f"h{number}" for number in range(MACHINES)]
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
    """One start of a script. `answers` has what it printed for each round."""

    def __init__(self, lab: Lab, command: list[object], store: str, seed: int, launcher: list[str]) -> None:
        self._said = lab.folder / f"said{now()}"
        with self._said.open("w") as said:
            self.process = subprocess.Popen(
                list(map(str, [*command, store, seed, lab.folder / "end", *launcher])),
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


def run_closed_loop(lab: Lab, seed: int, seconds: float, is_coupled: bool = False) -> None:
    areas = networks.with_coupling(networks.mixed(4, 250)) if is_coupled else networks.mixed(4, 250)
    network = networks.with_signals(networks.with_own_synapses(areas))
    (model := lab.folder / "model.json").write_text(json.dumps(network.tree))
    loop = Loop(lab, seed, [sys.executable, "-B", Path(__file__).with_name("loop_script.py"), model])
    loop.live_through(seconds)
    loop.judge_answers(last_rounds=2000)
    loop.judge_store(network)


def processes_on(host: str) -> list[int]:
    return [int(it) for it in shell(f"ip netns pids {host}").split()]


class Loop:
    """All that any start of the script was told must be what one undisturbed process gives."""

    def __init__(self, lab: Lab, seed: int, command: list[object]) -> None:
        self.lab, self.seed, self.draw = lab, seed, random.Random(seed)
        self.command, self.out = command, lab.store
        for host in HOSTS:
            lab.add_host(host)
        self.scripts: list[Script] = []
        self.statements: list[Entry] = []
        self._set_end(10**9)
        self._start()
        self._insist_on_progress("at first")

    def _set_end(self, rounds: int) -> None:
        (draft := self.lab.folder / "draft").write_text(str(rounds))
        draft.rename(self.lab.folder / "end")

    def _start(self) -> None:
        launcher = ["bash", "-c", LAUNCHER, "launcher"]
        self.scripts.append(Script(self.lab, self.command, self.out, self.seed, launcher))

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

    def live_through(self, seconds: float) -> None:
        end = now() + seconds
        while now() < end:
            time.sleep(self.draw.uniform(0, 3))
            self.read_store()
            self._strike()

    def read_store(self) -> None:
        self.lab.refresh()
        if (done := ranvier("status", self.lab.store, "--json")).returncode == 0:
            self.statements.append(json.loads(done.stdout))

    def _strike(self) -> None:
        lab, draw = self.lab, self.draw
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

    def judge_answers(self, last_rounds: int) -> None:
        """Let the script end after so many more rounds, and hold its answers to an undisturbed one's."""
        lab, last = self.lab, self.scripts[-1]
        self._set_end(max(len(it.answers) for it in self.scripts) + last_rounds)
        if not wait_for(last.has_ended, 200) or last.process.returncode:
            lab.complain("L2", last.complaint())
        self._set_end(max(len(it.answers) for it in self.scripts))
        calm = Script(lab, self.command, str(lab.folder / "calm"), self.seed, [])
        assert wait_for(calm.has_ended, 200)
        assert calm.process.returncode == 0, calm.complaint()
        for number, script in enumerate(self.scripts):
            lab.counts["rounds compared"] += len(script.answers)
            wrong = [got for got, right in zip(script.answers, calm.answers, strict=False) if got != right]
            if wrong:
                lab.complain("L1", f"start {number} of the script got other answers from {wrong[0]!r} on")

    def judge_store(self, network: networks.Network) -> None:
        """Its inputs are in the store, so any of its times can be computed again."""
        lab, calm = self.lab, self.lab.folder / "calm"
        oracle, end = Oracle(calm), lab.refresh() or 0
        for said in self.statements:
            lab.counts["statements compared"] += 1
            step = round(said["committed_ms"] * STEPS_PER_MS)
            if (said["spikes"], said["spike_digest"]) != oracle.totals(step):
                lab.complain("B1", f"status gave other totals at step {step}")
        keys = [key for commit in lab.records("commit") for key in part_keys("spikes", commit["spikes"])]
        lab.medium.delete(lab.store, self.draw.choice(keys))
        if (done := ranvier("verify", "--repair", lab.store)).returncode:
            lab.complain("D5", f"verify --repair exits with {done.returncode}: {done.stderr}")
        at_ms, found = self.draw.randint(1, end - 1) / STEPS_PER_MS, []
        # The undisturbed run has kept no state, so its replays begin at 0.
        chosen = ["V_m", f"weights.x --projection {network.own_projection}"]
        replays = [f"replay {it} --population A1/I[::9] --from {at_ms} --interval 25" for it in chosen]
        for output in "spikes", *network.outputs, *network.digests, *replays:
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
            found.append([read(output, fork) for output in ("spikes", *network.digests)])
        lab.counts["stores compared"] += 2
        if found[0] != found[1]:
            lab.complain("L1", f"a fork at {at_ms} ms is not the undisturbed run's")
