"""Starting runs. These functions write the model to a file and call the command, as you would."""

from __future__ import annotations

import contextlib
import os
import shutil
import tempfile
from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import Any, Literal, TypeAlias, TypedDict, Unpack

import numpy as np

from ranvier import _command, _holders, _native, _request
from ranvier._room import once_there_is_room
from ranvier._temporary import TemporaryStore, is_worker, removed_if_killed
from ranvier._time_grid import on_grid
from ranvier._tree import Tree, given, parse
from ranvier._units import plain
from ranvier.errors import RunError, StoreError, UsageError
from ranvier.job import Job
from ranvier.model import Model, Unsaved
from ranvier.reading import Run

Place: TypeAlias = str | os.PathLike[str]

# Options that people expect, mostly from NEST's kernel. They are no misspellings, so a guess would mislead.
ADVICE = {
    name: advice
    for names, advice in {
        "overwrite_files force": "give overwrite=True",
        "resume": "remove it, since the same call always resumes",
        "local_num_threads": "give threads=",
        "total_num_virtual_procs num_processes": "give ranks= and threads=",
        "rng_seed": "give seed=",
        "resolution dt": "the step belongs to the model, so give Model(dt=)",
        "data_path data_prefix": "results go to the store that `out` names",
        "print_time progress": "give progress= to `run`, or to a job's `wait`",
        "set scale": "change the model with its `set` or `scaled`",
    }.items()
    for name in names.split()
}

# The options that say which run is wanted. All others say how to compute it.
_OF_THE_REQUEST = "seed", "trial", "start_from", "change_at", "overwrite", "note"


class Layout(TypedDict, total=False):
    """Who computes what. None of these changes a spike.

    Attributes:
        ranks: Processes on each machine. The default is 1.
        threads: In each process. The default is the machine's cores divided by its ranks.
        machines: How many copies of the command meet through the store.
        memory: To use on each machine, such as `"48GiB"`. The default is what is available.
        synapses: Whether they are kept in memory, or drawn again at each spike. Lists are always kept.
        exchange: Whether spikes go from rank to rank, or within groups and through forwarders.
        placement: Whether densely wired populations stay together, or each rank has a slice of all.
            Only `"auto"` lets machines stand by that would not make the run faster.
        pattern: How the ranks of a group share their spikes.
    """

    ranks: int
    threads: int
    machines: int
    memory: str
    synapses: Literal["auto", "stored", "drawn"]
    exchange: Literal["auto", "direct", "group"]
    placement: Literal["auto", "area", "interleaved"]
    pattern: Literal["auto", "hub", "mesh"]


class Options(Layout, total=False):
    """What `run` and `start` take, beside a `Layout`.

    Attributes:
        seed: With the model, this decides every synapse and every spike. The default is that of the run in
            `start_from`, or of the run that gave the model, or else 1.
        overwrite: If the store holds another run, retire it. `ranvier.restore` brings it back.
        note: What the run is for. The store keeps it, with who made the run, the script and its git commit.
        trial: Repeats the same network with other drives, sources and noise. The default is that of
            the run in `start_from`, or else 0.
        window: The simulated time between commits, in ms. By default there is one about every
            second of wall time, or less often if the store is slow.
        keep_state_every: Keep the state at each multiple of this time, in ms. Forks and replays begin at the
            nearest kept state.
        keep_state_at: Keep it at these times.
        start_from: Begin from another run: a `Run` at its own time, `"STORE@MS"`, or a store at its one end.
            The trial, parameters, weights, stimulus and recording may differ.
        change_at: The time of the store's run from which on it takes this model in the place of its own.
            `Simulation` does this for you.
        launcher: What starts the command on each machine, such as `["srun", "--ntasks-per-node=1"]`.
        transport: What carries the spikes.
        no_shared_memory: Use the transport even between the ranks of one machine.
        min_machines: Wait rather than go on with fewer.
        spare: Stand by, and take the place of a machine that fails.
        timeout: Go on without a machine that has been silent for this many seconds.
        interface: The network interface to listen on.
        address: Or the address.
        ports: The ports to listen on, such as `"40000-40999"`.
        no_replan: Keep the first plan, however uneven the load turns out.
        trace: A directory for a timeline of every rank's rounds, to open in Perfetto.
    """

    # `overwrite`, `no_shared_memory`, `spare`, `no_replan` and `trace` are off, as for the command.
    # crates/cli/src/args/run.rs says for each what it gains, why it is off, when to turn it on, and its entry
    # in the journal.
    seed: int
    overwrite: bool
    note: str
    trial: int
    window: float
    keep_state_every: float
    keep_state_at: float | Iterable[float]
    start_from: Run | Place
    change_at: float
    launcher: Sequence[str]
    transport: Literal["tcp", "mpi"]
    no_shared_memory: bool
    min_machines: int
    spare: bool
    timeout: float
    interface: str
    address: str
    ports: str
    no_replan: bool
    trace: Place


def run(
    model: Model | Run | Place,
    out: Place | float | None = None,
    duration: float | None = None,
    *,
    progress: bool = True,
    **options: Unpack[Options],
) -> Run:
    """Simulate a model, and return the results.

    `run(model, duration=1000)`, or `run(model, 1000)`, keeps them in a temporary store for as long as you
    keep the `Run`. `run(model, "name", duration=1000)` keeps them for good. Then the same call again resumes
    a run that was cut short, and does nothing to a finished one; a changed model needs `overwrite=True`.
    Ctrl-C ends all processes, and keeps what is committed.

    Args:
        model: Or the path of its file, or a run to take it from.
        out: The store: a directory or an `s3://` URL. The default is a temporary one, below `TMPDIR`.
        duration: The end time, in ms. A later one extends a finished run.
        progress: Whether to show a bar; in a batch log, plain lines.
        **options: Such as `seed`, `trial`, `overwrite`, `start_from` and `threads`. `Options` and `Layout`
            describe them all.
    """
    return _launch(model, out, duration, options, background=False).wait(progress=progress)


def start(
    model: Model | Run | Place,
    out: Place | float | None = None,
    duration: float | None = None,
    **options: Unpack[Options],
) -> Job:
    """Begin what `run` does, and return at once. Ctrl-C ends the job only while you wait for it."""
    return _launch(model, out, duration, options, background=True)


def _launch(
    model: Model | Run | Place,
    out: Place | float | None,
    duration: float | None,
    options: Options,
    *,
    background: bool,
) -> Job:
    """Start the command."""
    if out is not None and not isinstance(out, str | os.PathLike):
        if duration is not None:
            raise UsageError(f"out={out!r} is no store; give a directory or an s3:// URL, or leave it out")
        out, duration = None, out
    if duration is None:
        raise UsageError("there is no duration; give the end time in ms, as in duration=1000")
    what, how, launcher = _sorted_out(options, out)
    parent = what["start_from"]
    if out is None:
        new_store = TemporaryStore()
        out = new_store.path
    store = _command.location(out)
    temporary = TemporaryStore.holding(store)
    places = [_request.place_of(it) for it in (model, parent) if it and not isinstance(it, Model)]
    dt, text = _checked(model, [store, *places])
    duration = on_grid(duration, dt)
    _request.settle(parent)
    (_holders.give_up if what["overwrite"] else _holders.release)(store)
    unsaved = parent._unsaved if isinstance(parent, Run) and what["change_at"] is None else None
    if (
        isinstance(model, Run)
        and model._unsaved
        and _holders.place_of(model.store) != _holders.place_of(store)
    ):
        what["trial"] = model.trial if what["trial"] is None and not parent else what["trial"]
        model = model.model
    elif unsaved and unsaved.has_input:
        model = _as_model(model)
    if isinstance(model, Model):
        if what["seed"] is None and not parent and what["change_at"] is None:
            what["seed"] = model._seed
        if model._waiting or model._left or unsaved:
            model = _with_variables(model, store, what, unsaved)
    # By the time that a command in the background reads its model and its parent, they may have been changed.
    if background and parent:
        start = _request.start_of(parent, store, overwrite=bool(what["overwrite"]))
        what["start_from"] = _request.as_now(parent, start)
    with contextlib.ExitStack() as inputs:
        if isinstance(model, Model):
            named: Run | Place = _written(model, inputs, store if launcher else None)
        elif background and text and Path(places[0]).is_file():
            named = _written(text, inputs, store if launcher else None)
        else:
            named = _request.as_now(model) if background else model
        # Temporary stores must last until the command has read them.
        read = model, [TemporaryStore.holding(place) for place in places]
        inputs.callback(lambda: read)
        request = _request.spelt(named, store, duration, **what)
        flags = [*_command.flags(how), "--json", "--progress=json"]
        command = [*launcher, *_command.COMMAND, "run-request", request, *flags]
        return Job(command, store, duration, inputs, background=background, temporary=temporary)


def _with_variables(model: Model, store: str, what: dict[str, Any], unsaved: Unsaved | None) -> Model:
    """Return a model with those of the waiting variables that belong where this launch begins."""
    parent, change_at = what["start_from"], what["change_at"]
    start = change_at or _request.start_of(parent, store, overwrite=bool(what["overwrite"]))
    for_run = model._for_run(_request.point_of(store if change_at else parent, plain(start, "ms")), unsaved)
    if what["overwrite"] and not change_at:
        # The store may get another run than the one in which they were set.
        for point in {it.set_at for it in model._waiting if it.set_at}:
            if point.place == _holders.place_of(store):
                point.place = None
    return for_run


def _as_model(model: Model | Run | Place) -> Model:
    """Return the model that a launch would take from a file, a `STORE` or a `STORE@MS`."""
    if not isinstance(model, Model | Run):
        name = _request.name_of(model)
        if Path(name["location"]).is_file():
            return Model.load(name["location"])
        model = Run(name["location"]) if name["at_ms"] is None else Run(name["location"]).at(name["at_ms"])
    return model.model if isinstance(model, Run) else model


def _sorted_out(options: Options, out: Place | None) -> tuple[dict[str, Any], dict[str, Any], list[str]]:
    """Check the options, and return those of the request, those of the command, and the launcher."""
    if _native.is_one_of_copies():
        raise UsageError(
            "srun or mpirun has started several copies of this script; start it once, and give it ranks, or "
            'machines with launcher=["srun", "--ntasks-per-node=1"]'
        )
    _check_names(options, Options.__annotations__)
    how = fixed(options)
    what = {name: how.pop(name, None) for name in _OF_THE_REQUEST}
    launcher = how.pop("launcher", None) or []
    if isinstance(launcher, str):
        raise UsageError(f"launcher is one string; give its words, as in {launcher.split()}")
    if launcher and not shutil.which(launcher[0]):
        raise UsageError(f'cannot start "{launcher[0]}": there is no such program')
    if out is None and (launcher or how.get("machines", 1) > 1 or how.get("spare")):
        raise UsageError("several machines meet through their store; give one that they all see as `out`")
    return what, how, launcher


def fixed(options: Mapping[str, Any]) -> Tree:
    """Return options that stay as they are if the caller changes its lists or its working directory."""
    own = given(**options)
    for name in own.keys() & {"trace", "start_from"}:
        if own[name] and not isinstance(own[name], Run):
            own[name] = _command.location(own[name])
    for name in own.keys() & {"keep_state_at", "launcher"}:
        if np.iterable(own[name]) and not isinstance(own[name], str):
            own[name] = list(own[name])
    return own


def plan(
    model: Model | Place,
    duration: float | None = None,
    *,
    window: float | None = None,
    keep_state_every: float | None = None,
    keep_state_at: float | Iterable[float] = (),
    round_trip: float | None = None,
    delays_from: Place | None = None,
    out: Place | None = None,
    store_rate: int | str | None = None,
    sets_weights: bool = False,
    **layout: Unpack[Layout],
) -> dict[str, Any]:
    """Say what a run would need, before anything is allocated.

    Args:
        model: Or the path of its file.
        duration: The run's length in ms, which decides whether storing synapses pays.
        window: The simulated time between commits in ms, if it is to be fixed.
        keep_state_every: As for `run`. The result says what those states take, in `kept_states_mib`.
        keep_state_at: Likewise.
        round_trip: Between machines, in ms, as `ping` gives it. The default is 0.2.
        delays_from: In place of that, the store of a run that has measured the delays between its machines.
        out: Where the run would save. Only whether that is on S3 counts.
        store_rate: What the store takes in a second from all machines together, such as "400MB".
        sets_weights: Whether a script will set or scale the weights of lists, which takes more memory.
        **layout: Any of those in `Layout`. Other machines are taken to be like this one.

    Returns:
        What `ranvier plan --json` prints: `memory_per_rank_mib`, `synapse_mode`, `groups`,
            `working_machines`, `messages_per_step`, a rough `wall_s_per_bio_s`, and more. That time
            is for processors like this one, which is timed for it, so it varies a little between calls.
    """
    _check_names(layout, Layout.__annotations__)
    duration = on_grid(duration, _checked(model)[0])
    with contextlib.ExitStack() as inputs:
        flags = _command.flags({"duration": duration, "window": window, "round_trip": round_trip, **layout})
        flags += _command.flags({"keep_state_every": keep_state_every, "keep_state_at": keep_state_at})
        flags += _command.flags({"out": out, "store_rate": store_rate, "delays_from": delays_from})
        flags += _command.flags({"sets_weights": sets_weights})
        names = *Layout.__annotations__, "duration", "window", "round_trip", "delays_from", "store_rate"
        keywords = {it.replace("_", "-"): it for it in (*names, "keep_state_every", "keep_state_at", "out")}
        file = _written(model, inputs) if isinstance(model, Model) else _command.location(model)
        return parse(_command.call(["plan", file, *flags, "--json"], RunError, keywords=keywords))


def _check_names(options: Mapping[str, object], valid: Mapping[str, object]) -> None:
    for name in options.keys() - valid.keys():
        if name in ADVICE:
            raise UsageError(f'unknown option "{name}"; {ADVICE[name]}')
        if name in Options.__annotations__:
            raise UsageError(f'"{name}" is an option of a run, and a plan does not take it; remove it')
        raise UsageError(_native.suggest("option", name, list(valid)))


def _checked(model: Model | Run | Place, stores: Sequence[str] = ()) -> tuple[float, str | None]:
    """Return `dt`, and for a place its model as JSON. That may name lists which only `stores` have."""
    return (
        (model.dt, None)
        if isinstance(model, Model | Run)
        else _native.check_launch(_command.location(model), list(stores))
    )


def _written(model: Model | str, inputs: contextlib.ExitStack, shared_store: str | None = None) -> str:
    """Write a model, or its JSON, to a file that lasts as long as `inputs`, and return the path of that."""
    with_room = partial(once_there_is_room, is_in_store=bool(shared_store))
    path = with_room(lambda: _inputs_folder(inputs, shared_store)) / "model.json"
    return str(with_room(lambda: _write_model(model, path)))


def _inputs_folder(inputs: contextlib.ExitStack, shared_store: str | None) -> Path:
    """Make a folder that lasts as long as `inputs`.

    Machines that meet through a `shared_store` must see it, and may not share this one's temporary folder.
    """
    shared = shared_store and (Path.cwd() if "://" in shared_store else Path(shared_store))
    with _writing():
        if shared:
            inputs.enter_context(_folder_unless_unused(shared))
        # Unlike a `TemporaryDirectory`, it is not removed at exit while a simulation is still committing.
        folder = tempfile.mkdtemp(prefix=".ranvier-inputs-", dir=shared or None)
    if shared or is_worker():
        inputs.enter_context(removed_if_killed(folder))
    inputs.callback(shutil.rmtree, folder, ignore_errors=True)
    return Path(folder)


def _write_model(model: Model | str, path: Path) -> Path:
    with _writing():
        path.write_text(model if isinstance(model, str) else model._to_json(path.parent), encoding="utf-8")
    return path


@contextlib.contextmanager
def _writing() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise StoreError(f"cannot write {error.filename}: {error.strerror}; choose another place") from None


@contextlib.contextmanager
def _folder_unless_unused(folder: Path) -> Iterator[None]:
    """Make a folder and those above it. Afterwards remove the ones that we made, if they are empty."""
    missing = [it for it in (folder, *folder.parents) if not it.exists()]
    try:
        folder.mkdir(parents=True, exist_ok=True)
        yield
    finally:
        for made in missing:
            with contextlib.suppress(OSError):
                made.rmdir()
