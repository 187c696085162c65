r"""Measure the control protocol with many machines on one host, under faults.

    python -m tools.benchmarks.many_machines --machines 300
    python -m tools.benchmarks.many_machines --machines 1000 --faults worker leader join tenth
    python -m tools.benchmarks.many_machines --machines 200 --faults starve --shared-cores
    python -m tools.benchmarks.many_machines --model examples/halvard-small.json -- --placement auto
    python -m tools.benchmarks.many_machines --model examples/halvard-full.json --machines 128 \
        --duration 1000 --shared-cores -- --ranks 8 --placement area --synapses drawn

Each machine is a `ranvier run` of its own. The default model has a tiny area for each, so that all of them
save a share of every window. After the faults all are stopped. With `--duration` there are no faults, and
the run is timed to its end. The digest must be that of one process.
journal/a-thousand-machines.md has the results.

Ranks run as fast as they can, and would take the cores that real machines have to themselves. So they get a
low priority, and the leader gets a core of its own, unless `--shared-cores` asks for that overload.
"""

import argparse
import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from statistics import median
from typing import Any

ROOT = Path(__file__).parents[2]
RANVIER = Path(os.environ.get("RANVIER", ROOT / "target/release/ranvier"))
FAULTS = ["worker", "leader", "join", "tenth", "most", "starve"]
RANK_NICENESS = 15
STOPPED = 75
FOR_EVER_MS = 10**7

Json = dict[str, Any]


def one_area_each(machines: int, seed: int) -> Json:
    """A model of small areas, each of which hears four others after a long delay."""
    rng, names = random.Random(seed), [f"A{area}" for area in range(machines)]
    drive = [{"rate": 5500, "weight": 30}]
    populations = [{"name": name, "size": 100, "model": "iaf_psc_exp", "poisson": drive} for name in names]
    projections = []
    for target in names:
        inputs = [(target, 50, -2, 1)]
        inputs += [(source, 2, 2, 20) for source in rng.sample([it for it in names if it != target], 4)]
        for source, indegree, weight, delay in inputs:
            ends = {"source": source, "target": target}
            projections.append(
                ends | {"rule": {"fixed_indegree": indegree}, "weight": weight, "delay": delay}
            )
    return {"populations": populations, "projections": projections}


@dataclass
class Record:
    """An epoch or a commit, and when it was first seen."""

    seen_s: float
    kind: str
    content: Json


class Log:
    """The records of a store in a directory, read as they appear."""

    def __init__(self, store: Path) -> None:
        self._store = store
        self._run: str | None = None
        self.records: list[Record] = []

    def read(self) -> None:
        self._run = self._run or next((it.name[:16] for it in self._store.glob("headers/*.json")), None)
        while (path := self._store / f"log/{self._run}-{len(self.records) + 1:010}.json").exists():
            ((kind, content),) = json.loads(path.read_text())["body"]["record"].items()
            self.records.append(Record(path.stat().st_mtime, kind, content))

    def since(self, time_s: float, kind: str) -> list[Record]:
        return [record for record in self.records if record.kind == kind and record.seen_s >= time_s]

    def leader(self) -> int | None:
        epochs = self.since(0, "epoch")
        return int(epochs[-1].content["plan"]["leader"]["pid"]) if epochs else None

    def workers(self) -> list[int]:
        members = next(it.content["members"] for it in self.since(0, "epoch")[::-1] if it.content["members"])
        return [member["details"]["process"]["pid"] for member in members]


def threads_of(pid: int) -> list[int]:
    return [int(task.name) for task in Path(f"/proc/{pid}/task").iterdir()]


def children_of(pid: int) -> list[int]:
    lists = Path(f"/proc/{pid}/task").glob("*/children")
    return [int(child) for path in lists for child in path.read_text().split()]


def cpu_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def bytes_read(pid: int) -> int:
    """By `read`, which a machine uses for the store's files and not for its sockets."""
    return int(Path(f"/proc/{pid}/io").read_text().split()[1])


class Cluster:
    """The machines of one run."""

    def __init__(self, args: argparse.Namespace, folder: Path) -> None:
        self.args, self.store = args, folder / "many"
        self.log = Log(self.store)
        self.alone = [RANVIER, "run", args.model, "--seed", args.seed, "--json", "--progress", "none"]
        self.machines: dict[int, subprocess.Popen[bytes]] = {}
        self.lost: set[int] = set()
        *self.other_cores, self.leader_core = sorted(os.sched_getaffinity(0))

    def launch(self) -> None:
        command = [*self.alone, "--out", self.store, "--machines", self.args.machines]
        command += ["--duration", self.args.duration or FOR_EVER_MS]
        command += ["--threads", 1, "--memory", "2GiB", "--address", "127.0.0.1"]
        command += self.args.options or ["--placement", "area"]
        machine = subprocess.Popen(
            [str(word) for word in command],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            process_group=0,
        )
        self.machines[machine.pid] = machine

    def living(self) -> list[int]:
        return [pid for pid in list(self.machines) if pid not in self.lost]

    def lose(self, victims: list[int]) -> None:
        self.lost.update(victims)
        for pid in victims:
            os.killpg(pid, signal.Signals[f"SIG{self.args.signal}"])

    def wait_for(self, condition: Callable[[], object], most_s: float) -> bool:
        deadline = time.time() + most_s
        while not condition() and time.time() < deadline:
            time.sleep(0.05)
            self.log.read()
        return bool(condition())

    def keep_cores_apart(self, is_over: threading.Event) -> None:
        """Keeps the leader on its own core, and the ranks at a low priority."""
        leads: dict[int, bool] = {}
        with_ranks: set[int] = set()
        while not is_over.wait(0.2):
            leader = self.log.leader()
            for pid in self.living():
                with contextlib.suppress(OSError):
                    if leads.get(pid) != (pid == leader):
                        for thread in threads_of(pid):
                            cores = [self.leader_core] if pid == leader else self.other_cores
                            os.sched_setaffinity(thread, cores)
                        leads[pid] = pid == leader
                    for rank in children_of(pid) if pid not in with_ranks else []:
                        for thread in threads_of(rank):
                            os.setpriority(os.PRIO_PROCESS, thread, RANK_NICENESS)
                            os.sched_setaffinity(thread, self.other_cores)
                        with_ranks.add(pid)

    def tell_epochs(self, since_s: float) -> None:
        for epoch in self.log.since(since_s, "epoch"):
            plan, working = epoch.content["plan"], len(epoch.content["members"])
            members = working + len(plan.get("standing_by", []))
            print(f"  {epoch.seen_s - since_s:5.1f} s: {working} of {members} work, as {plan['reason']}")


@contextlib.contextmanager
def running(args: argparse.Namespace, folder: Path) -> Iterator[Cluster]:
    cluster, is_over = Cluster(args, folder), threading.Event()
    if not args.shared_cores:
        threading.Thread(target=cluster.keep_cores_apart, args=[is_over], daemon=True).start()
    try:
        yield cluster
    finally:
        is_over.set()
        for machine in cluster.machines.values():
            if machine.poll() is None:
                os.killpg(machine.pid, signal.SIGKILL)
            machine.wait()


def watch(cluster: Cluster, title: str, duration_s: float) -> None:
    """Tells how often the run commits during this time, and what each commit costs."""
    leader, began_s = cluster.log.leader(), time.time()
    assert leader is not None
    followers = [pid for pid in cluster.living() if pid != leader]
    read_before, cpu_before_s = [bytes_read(pid) for pid in followers], cpu_s(leader)
    cluster.wait_for(lambda: False, duration_s)
    times_s = [commit.seen_s for commit in cluster.log.since(began_s, "commit")]
    gaps_s = [later - earlier for earlier, later in pairwise([began_s, *times_s, time.time()])]
    read = median(bytes_read(pid) - before for pid, before in zip(followers, read_before, strict=True))
    commits = max(1, len(times_s))
    print(
        f"{title}: {len(times_s)} commits in {duration_s:.0f} s, at most {max(gaps_s):.1f} s apart. For each,"
        f" a follower reads {read / commits / 1e3:.0f} kB, and the leader works for"
        f" {(cpu_s(leader) - cpu_before_s) / commits * 1e3:.0f} ms"
    )
    cluster.tell_epochs(began_s)


def starve_the_leader(cluster: Cluster) -> None:
    """Busy loops crowd one core, to which the present leader is confined."""
    leader, core = cluster.log.leader(), cluster.other_cores.pop()
    assert leader is not None
    loop = ["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"]
    loops = [subprocess.Popen(loop) for _ in range(cluster.args.busy_loops)]
    try:
        for thread in threads_of(leader):
            with contextlib.suppress(OSError):
                os.sched_setaffinity(thread, [core])
        watch(cluster, "the leader is starved", 2 * cluster.args.watch)
    finally:
        for process in loops:
            process.kill()
            process.wait()


def strike(cluster: Cluster, fault: str) -> None:
    log, began_s = cluster.log, time.time()
    leader, living = log.leader(), set(cluster.living())
    assert leader is not None
    others = [pid for pid in log.workers() if pid != leader and pid in living]
    random.Random(cluster.args.seed).shuffle(others)
    counts = {"worker": 1, "tenth": len(living) // 10, "most": len(living) * 2 // 3}
    victims = [leader] if fault == "leader" else others[: counts.get(fault, 0)]
    cluster.lose(victims)
    if fault == "join":
        cluster.launch()

    def commits_without_victims() -> list[Record]:
        epochs = [it.content for it in log.since(began_s, "epoch") if it.content["members"]]
        sound = {
            epoch["number"]
            for epoch in epochs
            if all(member["details"]["process"]["pid"] not in victims for member in epoch["members"])
        }
        return [commit for commit in log.since(began_s, "commit") if commit.content["epoch"] in sound]

    if not cluster.wait_for(commits_without_victims, cluster.args.patience):
        cluster.tell_epochs(began_s)
        sys.exit(f"{fault}: no commit has followed")
    took_s = commits_without_victims()[0].seen_s - began_s
    print(f"{fault}: {len(victims)} lost, and the next commit after {took_s:.1f} s")
    cluster.wait_for(lambda: False, 3)
    cluster.tell_epochs(began_s)


def await_end(cluster: Cluster, exit_code: int) -> None:
    machines = [cluster.machines[pid] for pid in cluster.living()]
    cluster.wait_for(lambda: all(it.poll() is not None for it in machines), cluster.args.patience)
    if (exit_codes := {machine.poll() for machine in machines}) != {exit_code}:
        sys.exit(f"not all exit codes are {exit_code}: {exit_codes}")


def finish(cluster: Cluster, launched_s: float) -> None:
    await_end(cluster, 0)
    cluster.tell_epochs(launched_s)
    first, last = cluster.log.since(0, "commit")[0], cluster.log.since(0, "commit")[-1]
    epoch = cluster.log.since(0, "epoch")[first.content["epoch"] - 1]
    built_s = epoch.seen_s + max(first.content["timing"]["build_us"]) / 1e6
    print(
        f"built after {built_s - launched_s:.1f} s, and a biological second takes"
        f" {(last.seen_s - built_s) / cluster.args.duration * 1e3:.1f} s"
    )


def stop(cluster: Cluster) -> None:
    began_s = time.time()
    for pid in cluster.living():
        cluster.machines[pid].terminate()
    await_end(cluster, STOPPED)
    print(f"all have stopped after {time.time() - began_s:.1f} s")


def check(cluster: Cluster, folder: Path) -> None:
    files = [path.stat().st_size for path in cluster.store.glob("[ls]*/**/*.*") if "state" not in path.parts]
    print(
        f"{len(cluster.log.since(0, 'commit'))} commits"
        f" have left {len(files)} files of spikes and records, with {sum(files) / 1e6:.0f} MB"
    )
    verified = json.loads(subprocess.check_output([RANVIER, "verify", cluster.store, "--json"]))
    alone = [*cluster.alone, "--out", folder / "one", "--duration", verified["committed_ms"]]
    expected = json.loads(subprocess.check_output([str(word) for word in alone]))
    if expected["spike_digest"] != verified["spike_digest"]:
        sys.exit("THE DIGEST DIFFERS")
    print(f"the digest of {verified['committed_ms']} ms is that of one process")


def measure(args: argparse.Namespace, folder: Path) -> None:
    if args.model is None:
        args.model = folder / "model.json"
        args.model.write_text(json.dumps(one_area_each(args.machines, args.seed)))
    with running(args, folder) as cluster:
        began_s = time.time()
        for _ in range(args.machines):
            cluster.launch()
        print(f"{args.machines} machines were launched in {time.time() - began_s:.1f} s")
        if not cluster.wait_for(lambda: cluster.log.since(0, "commit"), args.patience):
            cluster.tell_epochs(began_s)
            sys.exit("nothing was committed")
        print(f"the first commit after {cluster.log.since(0, 'commit')[0].seen_s - began_s:.1f} s")
        if args.duration:
            finish(cluster, began_s)
        else:
            cluster.tell_epochs(began_s)
            watch(cluster, "calm", args.watch)
            for fault in args.faults:
                if fault == "starve":
                    starve_the_leader(cluster)
                else:
                    strike(cluster, fault)
            stop(cluster)
    check(cluster, folder)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--machines", type=int, default=300)
    parser.add_argument("--model", type=Path, help="a model file, in place of the tiny areas")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--faults", nargs="*", choices=FAULTS, default=FAULTS[:4], help="one after the other")
    parser.add_argument("--duration", type=float, metavar="MS", help="run to this end, without faults")
    parser.add_argument("--signal", choices=["STOP", "KILL"], default="STOP", help="how machines are lost")
    parser.add_argument("--shared-cores", action="store_true", help="ranks and machines compete as equals")
    parser.add_argument("--busy-loops", type=int, default=32, help="beside a starved leader")
    parser.add_argument("--watch", type=float, default=15, metavar="S", help="how long a calm run is watched")
    parser.add_argument("--patience", type=float, default=120, metavar="S", help="for a commit or the end")
    parser.add_argument("--folder", type=Path, default=ROOT / "scratch", help="for the stores")
    parser.add_argument("options", nargs="*", help="of `ranvier run`, after --, in place of --placement area")
    args = parser.parse_args()
    args.folder.mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory(dir=args.folder) as folder:
        measure(args, Path(folder))


if __name__ == "__main__":
    main()
