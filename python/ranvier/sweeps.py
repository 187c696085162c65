"""Many runs in one call. This writes the points to a file and calls `ranvier sweep`."""

from __future__ import annotations

import contextlib
import itertools
import os
import signal
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path
from subprocess import DEVNULL, PIPE, Popen
from tempfile import TemporaryDirectory, TemporaryFile
from typing import Any

import numpy as np

from ranvier import _command, _native, _progress, _request
from ranvier._arguments import expect
from ranvier._labels import is_finite, label
from ranvier._saving import save_text
from ranvier._stopping import passing_on_stops
from ranvier._table import Table
from ranvier._time_grid import on_grid
from ranvier._tree import Tree, parse, to_json
from ranvier.errors import RanvierError, StoppedError, UsageError
from ranvier.launch import _as_model
from ranvier.model import Model
from ranvier.reading import Run
from ranvier.rules import FromArrays

UNFINISHED = 75
# What `sweep` calls the options of the command.
_KEYWORDS = _command.OF_A_LAUNCH | {"statistics-from": "statistics_from"}
_KEYWORDS |= {
    it: it for it in ("out", "duration", "vary", "points", "seeds", "trials", "threads", "cores", "memory")
}


def sweep(
    model: Model | Callable[..., Model] | Run | str | os.PathLike[str],
    out: str | os.PathLike[str],
    duration: float,
    *,
    vary: Mapping[str, Iterable[Any]] | None = None,
    points: Iterable[Mapping[str, Any]] | None = None,
    seeds: Iterable[int] | None = None,
    trials: Iterable[int] | None = None,
    measure: Callable[[Run], Mapping[str, Any]] | None = None,
    statistics_from: float | None = None,
    start_from: Run | str | os.PathLike[str] | None = None,
    # This, `slurm` and `detach` are the command's switches. crates/cli/src/args/many.rs says for each what it
    # gains, why it is off, when to turn it on, and its entry in the journal.
    overwrite: bool = False,
    note: str | None = None,
    threads: int | None = None,
    cores: int | None = None,
    memory: str | None = None,
    slurm: bool | Sequence[str] = False,
    detach: bool = False,
    progress: bool = True,
) -> Table:
    """Run every combination of some parameters, seeds and trials, each in a store of its own.

    The same call again does only what is missing, also if it has more values or a longer duration.
    A run that fails does not stop the others, and its row says why. Ctrl-C keeps what is committed.

    Args:
        model: A model, its file or its run. Or a function that takes the parameters by name and returns one.
        out: A directory or an `s3://` URL, below which the stores are made.
        duration: The end time of every run, in ms.
        vary: The values of each parameter. Unless `model` is a function, a parameter is a path as `Model.set`
            takes it, such as `"populations.E.params.I_e"`.
        points: A dictionary of parameters for each point, where they form no grid. `vary` applies to each.
        seeds: Each gives another network, such as `range(1, 11)`.
        trials: Each gives the same network other noise.
        measure: Gives more columns for each finished run.
        statistics_from: Add each population's `Run.statistics`, from this time on.
        start_from: Begin every run from this one, as `run` does.
        overwrite: Retire the runs in the way that have another model or parent. Those that are right stay.
        note: Kept with each run.
        threads: For each run. The default is few, so that many run at once, and 4 under Slurm.
        cores: That the runs share. The default is all.
        memory: That they share, such as `"48GiB"`.
        slurm: Submit an array and watch it: `True`, or options for `sbatch` such as `["--time=2:00:00"]`.
        detach: Return once the array is submitted. The same call later gives the results.
        progress: Whether to show a bar; in a batch log, plain lines.

    Returns:
        A row for each run, with its parameters, `seed`, `trial`, `state`, `store` and `error`, and if it is
            finished its `mean_rate_hz`, `rate_hz.NAME` for each population, and more.
    """
    expect("measure", measure, Callable | None, "a function that takes a Run")  # type: ignore[arg-type]
    if isinstance(slurm, str):
        raise UsageError(f"slurm is one string; give its words, as in {slurm.split()}")
    # The command reads a run's model itself, since it must not retire that run.
    origin = model if isinstance(model, Run) and not model._unsaved else None
    trial = model.trial if isinstance(model, Run) and not start_from else None
    model = model.model if isinstance(model, Run) else model
    _request.settle(start_from)
    points, vary = None if points is None else _points(points), _axes({} if vary is None else vary)
    all_points, out = _combinations(points, vary), _command.location(out)
    if isinstance(start_from, Run) and start_from._unsaved and start_from._unsaved.has_input:
        if any("model" in point for point in all_points):
            raise UsageError(
                "model files cannot be given what was set in the parent since its last step; "
                "have a function return `Model.load` of each, or take a step first"
            )
        origin, model = None, model if callable(model) else _as_model(model)
    # Beside a `model`, the keys of a point are only labels. So the command has to vary the paths.
    paths: Mapping[str, Iterable[Any]] = {}
    if not callable(model) and any("model" in point for point in all_points):
        paths = {path: values for path, values in vary.items() if path != "model"}
        all_points = _combinations(points, {name: vary[name] for name in vary.keys() - paths.keys()})
    options = {
        "seeds": _listed("seeds", seeds),
        "trials": _listed("trials", trials),
        "statistics_from": statistics_from,
        "threads": threads,
        "cores": cores,
        "memory": memory,
        "slurm": slurm is not False,
        "detach": detach,
    }
    if not callable(model):
        spelt = (model if isinstance(model, Model) else Model())._spelt
        all_points = list(map(spelt, all_points))
        paths = {path: [spelt({path: it})[path] for it in values] for path, values in paths.items()}
        for path, value in [*(it for point in all_points for it in point.items()), *paths.items()]:
            _check_is_finite(path, value)
    sbatch = [] if isinstance(slurm, bool) else [f"--sbatch={option}" for option in slurm]
    with TemporaryDirectory(prefix="ranvier-sweep-") as folder:
        # Queued tasks outlive this call, and read the connection lists on other machines.
        lists = (
            folder
            if slurm is False
            else Path.cwd() / ".ranvier-lists"
            if "://" in out
            else Path(out, ".sweep")
        )
        shared, seed = _write_models(model, all_points, Path(folder), Path(lists), start_from)
        if dt := model.dt if isinstance(model, Model) else _dt_of(shared):
            duration = on_grid(duration, dt)
        (file := Path(folder, "points.json")).write_text(to_json(all_points, dt), encoding="utf-8")
        design = [f"--points={file}", *(f"--vary={path}={to_json(it, dt)}" for path, it in paths.items())]
        request = _request.spelt(
            origin or shared,
            out,
            duration,
            start_from=start_from,
            # What the command would choose anyway is left to it, since a point may name a run of its own.
            seed=None if start_from or origin or seed == 1 else seed,
            trial=None if origin else trial,
            overwrite=overwrite,
            note=note,
        )
        told = _carry_out(["sweep-request", request, *design, *_command.flags(options), *sbatch], progress)
    parameters = {"seed", "trial", *paths, *(name for point in all_points for name in point)} - {"model"}
    for row, run_id in zip(told["runs"], told["run_ids"], strict=True):
        if isinstance(row["error"], str):
            row["error"] = _command.with_keywords(row["error"], _KEYWORDS)
        if measure and row["state"] == "finished":
            run = Run(row["store"], run_id)._ending_at(row["committed_ms"])
            row.update(_columns(measure(run), row, parameters))
    return Table(told["runs"])


def _points(points: Iterable[Mapping[str, Any]]) -> list[Tree]:
    """Copy each at once, since a generator may yield one dictionary again and again."""
    if isinstance(points, Mapping):
        raise UsageError("points is one dictionary; give a list of them, or give lists of values as `vary`")
    expect("points", points, Iterable, "a list of dictionaries")
    copies = []
    for point in points:
        expect("a point", point, Mapping, "a dictionary of parameters")
        copies.append(dict(point))
    return copies


def _axes(vary: Mapping[str, Iterable[Any]]) -> dict[str, list[Any]]:
    expect("vary", vary, Mapping, "a dictionary with a list of values for each parameter")
    for name, values in vary.items():
        if isinstance(values, str) or not isinstance(values, Iterable):
            raise UsageError(f'vary has one value for "{name}"; give a list of them')
    return {name: list(values) for name, values in vary.items()}


def _combinations(
    points: Sequence[Mapping[str, Any]] | None, vary: Mapping[str, Iterable[Any]]
) -> list[Tree]:
    grid = [dict(zip(vary, values, strict=True)) for values in itertools.product(*vary.values())]
    listed = [{}] if points is None else points
    if twice := {name for point in listed for name in point} & vary.keys():
        raise UsageError(f'"{min(twice)}" is in both `points` and `vary`; give it once')
    if not (grid and listed):
        raise UsageError("there are no points to run; give at least one value of each parameter")
    return [_with_home({**point, **rest}) for point in listed for rest in grid]


def _check_is_finite(path: str, value: object) -> None:
    if isinstance(value, float | np.floating | np.ndarray | list | tuple) and not is_finite(value):
        raise UsageError(f'a value of "{path}" is infinite or NaN, which no model holds; give a large number')


def _with_home(point: Tree) -> Tree:
    """Expand `~` in the model file of a point. It is not made absolute, since it may name the runs."""
    file = point.get("model")
    return {**point, "model": os.path.expanduser(file)} if isinstance(file, str | os.PathLike) else point  # noqa: PTH111


def _listed(name: str, numbers: Iterable[int] | None) -> str | None:
    if numbers is not None and not isinstance(numbers, Iterable):
        raise UsageError(f"{name}={numbers} is one number; give a list, or a range such as range(1, 11)")
    if (listed := None if numbers is None else ",".join(map(str, numbers))) == "":
        raise UsageError(f"there are no {name} to run; give at least one, or leave it out")
    return listed


def _write_models(
    model: Model | Callable[..., Model] | str | os.PathLike[str],
    points: list[Tree],
    folder: Path,
    lists: Path,
    parent: Run | str | os.PathLike[str] | None,
) -> tuple[str, int | None]:
    """Return where the command finds a model, and its seed. A function gives each point its own."""

    def save(model: Model, path: Path) -> None:
        unsaved = parent._unsaved if isinstance(parent, Run) else None
        start = _request.start_of(parent) if model._waiting or model._left or unsaved else 0
        model = model._for_run(_request.point_of(parent, start), unsaved)
        save_text(to_json(model._lists.for_later(model._tree, lists)), path)

    # A list of synapses cannot be spelt as an override, so such points get models of their own.
    if not callable(model) and any(isinstance(it, FromArrays) for point in points for it in point.values()):
        model = _overriding(model if isinstance(model, Model) else Model.load(model))
    if isinstance(model, Model):
        save(model, folder / "model.json")
        # Only `set` knows that an initial value replaces the variables that were set before it.
        for number, point in enumerate(points):
            if model._waiting and "model" not in point and any("initial" in path for path in point):
                save(model.copy().set(point), own := folder / f"{number}.json")
                point["model"] = str(own)
        return str(folder / "model.json"), model._seed
    if not callable(model):
        return _command.location(model), None
    for number, point in enumerate(points):
        if not point or "model" in point:
            raise UsageError(
                'a function needs parameters in `vary` or `points`, none of which is called "model"'
            )
        if not isinstance(made := model(**point), Model):
            raise UsageError(f"the function returned {made!r}; have it return a Model")
        point |= {name: label(name, value) for name, value in point.items()}
        save(made, file := folder / f"{number}.json")
        point["model"] = {"file": str(file), "seed": None if parent else made._seed}
    return str(folder / "0.json"), None


def _dt_of(model_file: str) -> float | None:
    """What is wrong with a model is left to the command, since the points may yet put it right."""
    with contextlib.suppress(RanvierError):
        return _native.check_launch(model_file, [])[0]
    return None


def _overriding(model: Model) -> Callable[..., Model]:
    return lambda **changes: model.copy().set(changes)


def _carry_out(arguments: list[str], progress: bool) -> Tree:
    command = _command.tethered([*_command.COMMAND, *arguments, "--json", "--run-ids", "--progress=json"])
    display, other_lines = _progress.display(progress), []
    with TemporaryFile("w+") as printed:
        with (
            Popen(
                command, stdin=DEVNULL, stdout=printed, stderr=PIPE, text=True, errors="replace"
            ) as process,
            passing_on_stops(process.send_signal),
        ):
            try:
                for line in process.stderr or ():
                    match parse(line) if line.startswith('{"event"') else {}:
                        case {"event": "progress"} as tally:
                            display.stand(
                                {"simulated_ms": tally["share"], "until_ms": 1, "text": tally["text"]}
                            )
                        case {"text": text}:
                            display.say(_command.as_keywords(text))
                        case _:
                            other_lines.append(line)
            except BaseException:
                process.send_signal(signal.SIGINT)
                process.communicate()
                raise
            finally:
                display.close()
        printed.seek(0)
        # Failed runs are rows of the table. Any other error, such as a results.csv that stays old, is raised.
        has_other_error = process.returncode == 1 and "the table says why" not in "".join(other_lines)
        if (text := printed.read()) and not has_other_error:
            return dict(parse(text))
    failure = StoppedError if process.returncode == UNFINISHED else UsageError
    raise _command.complaint(process.returncode, "".join(other_lines), failure, _KEYWORDS)


def _columns(measured: object, row: Mapping[str, Any], parameters: set[str]) -> Mapping[str, Any]:
    if not isinstance(measured, Mapping):
        raise UsageError(f'`measure` returned {measured!r}; have it name its results, as in {{"cv": ...}}')
    if taken := {
        it
        for it in parameters.intersection(measured)
        if not np.array_equal(measured[it], row.get(it, np.nan))
    }:
        raise UsageError(
            f'`measure` would replace the column of the parameter "{min(taken)}"; give its result another '
            "name and call `sweep` again, which keeps the finished runs"
        )
    return measured
