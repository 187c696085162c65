"""The same calls give the same bits, in whichever way they are carried out. Each line's value is compared.

`SEEDS=100-400 pytest tests/package/test_random_scripts.py -n 8` tries other scripts.
"""

import contextlib
import os
import shutil
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import ranvier as rv

from .random_scripts import MISTAKES, READS, Script

FIRST_SEED, LAST_SEED = map(int, os.environ.get("SEEDS", "1-6").split("-"))
QUIET: dict[str, Any] = {"threads": 1, "progress": False}
Names = dict[str, Any]


def plain(value: object) -> object:
    if isinstance(value, rv.Spikes | rv.Samples):
        return [plain(getattr(value, it, None)) for it in ("steps", "neurons", "values")]
    if isinstance(value, tuple):
        return [plain(it) for it in value]
    return value.tolist() if isinstance(value, np.ndarray) else None


def is_step(line: str) -> bool:
    return line.startswith(("advance", "stage"))


def contents(run: rv.Run) -> list[object]:
    return [plain(run.spikes()), plain(run.voltages()), plain(run.weights())]


class Ways:
    """Each public method carries the script out in one more way."""

    def __init__(self, seed: int) -> None:
        self._script = script = Script(seed)
        print(*script.head, *script.body, sep="\n")
        self._body, self._draw = script.body, script.draw
        self._steps = [at for at, line in enumerate(self._body) if is_step(line)]
        self._seen = self._play("reference", self._body)
        self._model = self._names["m"]

    def _play(
        self,
        out: str,
        body: list[str],
        before: Callable[[int, Names], object] = lambda *_: None,
        **options: Any,
    ) -> list[object]:
        self._names: Names = {"rv": rv, "np": np}
        exec("\n".join(self._script.head), names := self._names)
        seen: list[object] = []
        with rv.Simulation(names["m"], out, **QUIET | options) as s:

            def stage(ms: float) -> rv.Spikes:
                start = s.time
                return s.run(ms).spikes(start=start)

            names |= {"s": s, "advance": s.advance, "stage": stage}
            for at, line in enumerate(body):
                before(at, names)
                seen.append(plain(eval(line, names)))
        return seen + contents(rv.open(s.results.store))

    def _check(self, out: str, body: list[str] | None = None, **options: Any) -> None:
        assert self._play(out, body or self._body, **options) == self._seen

    def _copy(self, name: str) -> str:
        return str(shutil.copytree("reference", name))

    def by_stages_or_as_a_loop_and_each_over_the_store_of_the_other(self) -> None:
        staged, loop = (
            [it.replace(*names) for it in self._body]
            for names in (("advance(", "stage("), ("stage(", "advance("))
        )
        self._check("staged", staged, threads=2)
        self._check("loop", loop, ranks=2, window=self._draw.choice([1, 5]))
        self._check("staged", loop)
        self._check("loop", staged)

    def with_reads_and_refused_calls(self) -> None:
        def meddle(_: int, names: Names) -> None:
            eval(self._draw.choice([*READS, "s.time and s.results"]), names)
            with pytest.raises(rv.RanvierError):
                eval(self._draw.choice(MISTAKES), names)

        self._check("meddled", before=meddle)
        self._check("meddled")
        self._check(self._copy("again"), before=meddle, overwrite=True)
        assert len({len(rv.open(it).status()["retired"]) for it in ("again", "reference")}) == 1

    def by_whole_models(self) -> None:
        self._check("whole", before=lambda _, names: names["m"].set("name", "model"))

    def resumed(self) -> None:
        self._play("resumed", self._body[: self._draw.randrange(self._steps[0] + 1, len(self._body))])
        self._check("resumed")

    def over_another_script(self) -> None:
        other = list(self._body)
        other.insert(self._draw.randrange(self._steps[-1]), self._script.edit())
        self._play("other", [*other, "advance(2)"])
        with contextlib.suppress(rv.DifferentRunError):
            assert self._play("other", self._body)[: len(self._body)] == self._seen[: len(self._body)]
        assert (
            self._play("other", self._body, overwrite=True)[: len(self._body)]
            == self._seen[: len(self._body)]
        )

    def in_forks(self) -> None:
        points = self._draw.sample(range(self._steps[0] + 1, self._steps[-1] + 1), 3)

        def fork(at: int, names: Names) -> None:
            if at in points and (s := names["s"]).time > s.start:
                s.reset(f"fork-{at}", start_from=s.results)

        assert self._play("trunk", self._body, fork)[: len(self._body)] == self._seen[: len(self._body)]

    def with_a_launch_for_one_step(self) -> None:
        point = self._draw.choice(self._steps[1:])

        def launch(at: int, names: Names) -> None:
            s = names["s"]
            for model in (names["m"], s.results, s.results.model) if at == point else ():
                until = s.time + float(self._body[at].partition("(")[2][:-1])
                assert plain(rv.run(model, until, start_from=s.results, **QUIET).spikes()) == self._seen[at]

        self._check(self._copy("launching"), before=launch)

    def as_a_later_trial(self) -> None:
        def pilot(at: int, names: Names) -> None:
            if at == 0:
                exec(
                    "A.set(V_m=-57); s.fire(C, 9); s.set_weights(0, P + C); "
                    "advance(2); B.set(V_m=-57); stage(1)",
                    names,
                )
                names["s"].reset("later", trial=0)

        self._check("pilot", before=pilot, trial=1)

    def after_a_detour_that_ends_with_inputs(self) -> None:
        point = self._draw.choice(self._steps[:-1]) + 1

        def detour(at: int, names: Names) -> None:
            if at == point:
                warm = [(s := names["s"]).results, f"detour@{s.time}"]
                for nth, steps in enumerate([*self._draw.sample(["advance(2)", "stage(1)"], 2), "pass"]):
                    exec(
                        f"{steps}; A[::2].set(V_m=-57); X.set(v=rv.Uniform(0, 4)); s.set_weights(0, P + C)",
                        names,
                    )
                    s.reset(f"detour-{nth}", start_from=self._draw.choice(warm))

        assert self._play("detour", self._body, detour)[: len(self._body)] == self._seen[: len(self._body)]

    def as_the_last_of_several_trials_from_a_warm_up_that_is_named_by_its_path(self) -> None:
        point = self._draw.choice(self._steps[:-1]) + 1
        body = [*self._body[:point], "B[::3].set(V_m=-57)", *self._body[point:]]

        def trials(at: int, names: Names) -> None:
            parent = f"warm@{names['s'].time}"
            for nth in range(3) if at == point + 1 else ():
                exec("advance(1); B.set(V_m=-60)" if nth else "", names)
                names["s"].reset(f"trial-{nth}", start_from=parent)

        assert self._play("warm", body, trials)[: len(body)] == self._play("kicked", body)[: len(body)]

    def with_last_inputs_that_another_launch_goes_on_with(self) -> None:
        body = self._body[: self._draw.choice(self._steps) + 1]
        body += ["s.scale_weights(0.5, source=P + C)", "s.fire(C, s.time + 1)"]
        body += [self._script.edit() for _ in range(4)]
        expected = self._play("longer", [*body, "stage(5)"])[-3:]
        self._play("ended", body)
        self._play("open", [*body, "s.results.save('saved')"])
        for store in "ended", "saved":
            assert contents(rv.run(store, store, rv.open("longer").committed, **QUIET)) == expected

    def with_a_runaway_that_is_taken_back(self) -> None:
        point, go = self._draw.choice(self._steps), self._draw.choice(["advance(20)", "stage(20)"])

        def run_away(at: int, names: Names) -> None:
            if at == point:
                names["m"].set({"rate_limit": 100, "populations.X.params.tau": 0.5})
                with pytest.raises(rv.RunawayError):
                    eval(go, names)
                names["m"].set({"rate_limit": None, "populations.X.params.tau": 10})

        for _ in range(2):
            self._check("calmed", before=run_away, window=10)

    def with_a_runaway_that_it_hears_of_in_the_same_call_wherever_commits_end(self) -> None:
        point, wild = self._draw.choice(self._steps), {"rate_limit": 100, "populations.X.params.tau": 0.5}

        def heard_at(out: str, reads: str, **options: Any) -> list[float]:
            times: list[float] = []

            def run_away(at: int, names: Names) -> None:
                if at == point:
                    names["m"].set(wild)
                    with contextlib.suppress(rv.RunawayError):
                        while len(times) < 40:
                            exec(f"advance(50); {reads}", names)
                            times.append(names["s"].time)
                    names["m"].set({"rate_limit": None, "populations.X.params.tau": 10})

            self._play(out, [*self._body[:point], "advance(1)"], run_away, **options)
            return times

        times = heard_at("heard", "pass")
        assert 0 < len(times) < 40
        assert times == heard_at("heard", "pass") == heard_at("heard with commits", "s.results", ranks=2)

    def in_a_fork_whose_state_is_computed_again_in_lots(self) -> None:
        run = rv.open("reference")
        parent, until = run.at(self._draw.randrange(1, round(2 * run.committed)) / 2), run.committed + 9
        # No machine of so little memory could hold the network. This one then waits for a second.
        options: Names = {"memory": "4MiB", "machines": 2, "min_machines": 2, "address": "127.0.0.1"}
        job = rv.start(parent, "lots", until, start_from=parent, threads=1, **options)
        while not any(Path("lots").glob("log/*")) and job.running:
            time.sleep(0.01)
        job.stop()
        forks = [rv.run(parent, it, until, start_from=parent, **QUIET) for it in ("lots", "at once")]
        assert contents(forks[0]) == contents(forks[1])
        assert any('"deleted"' in it.read_text() for it in Path("lots").glob("run-log/*")), "it took no lots"

    def replayed_and_repaired(self) -> None:
        run = rv.open(self._copy("repaired"))
        traced = run.populations["B"][[1, 20]]
        assert plain(run.replay(traced, "V_m")) == plain(run.voltages(traced))
        for part in [*Path("repaired").glob("spikes/*/*.part"), *Path("repaired").glob("state/*/*.part")]:
            part.unlink()
        run.verify(repair=True)
        assert contents(run) == self._seen[len(self._body) :]

    def restored_after_a_new_run_of_its_model(self) -> None:
        new = rv.run(rv.open(self._copy("restored")).model, "restored", 20, overwrite=True, **QUIET)
        assert new.digest == rv.run(self._model, 20, **QUIET).digest
        if new.status()["retired"]:
            rv.restore("restored")
        self._check("restored")


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_a_script_gives_the_same_in_every_way(seed: int) -> None:
    ways = Ways(seed)
    for name in (it for it in vars(Ways) if not it.startswith("_")):
        getattr(ways, name)()
