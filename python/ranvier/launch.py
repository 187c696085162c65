"""Starting runs. These functions write the model to a file and call the command, as you would."""

import contextlib
import os
import shutil
import tempfile
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, Literal, TypeAlias, TypedDict, Unpack

from ranvier import _command, _native
from ranvier._tree import parse
from ranvier.errors import RunError, StoreError, UsageError
from ranvier.job import Job
from ranvier.model import Model
from ranvier.reading import Run

Place: TypeAlias = str | os.PathLike[str]

# Options that people expect, mostly from NEST's kernel. They are no misspellings, so a guess would mislead.
ADVICE = {
    name: advice
    for names, advice in {
        "overwrite overwrite_files force": "a store is never overwritten, so delete it or give another `out`",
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
        pattern: How the ranks of a group share their spikes. `"butterfly"` now means `"mesh"`.
    """

    ranks: int
    threads: int
    machines: int
    memory: str
    synapses: Literal["auto", "stored", "drawn"]
    exchange: Literal["auto", "direct", "group"]
    placement: Literal["auto", "area", "interleaved"]
    pattern: Literal["auto", "hub", "mesh", "butterfly"]


class Options(Layout, total=False):
    """What `run` and `start` take, beside a `Layout`.

    Attributes:
        seed: With the model, this decides every synapse and every spike. The default is 1.
        trial: Repeats the same network with other drives, sources and noise. The default is 0.
        window: The simulated time between commits, in ms. The default is 100, or 500 for a small model,
            and less if voltage traces need the memory.
        start_from: Begin where this other run has come to. Only the trial, stimulus and recording may
            differ. A store that began from another run is refused.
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

    seed: int
    trial: int
    window: float
    start_from: Run | Place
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
    model: Model | Place, out: Place, duration: float, *, progress: bool = True, **options: Unpack[Options]
) -> Run:
    """Simulate a model, and return the results.

    The same call again resumes a run that was cut short, and does nothing to a finished one.
    Ctrl-C ends all processes, and keeps what is committed.

    Args:
        model: Or the path of its file.
        out: The store: a directory or an `s3://` URL.
        duration: The end time, in ms. A later one extends a finished run.
        progress: Whether to show a bar; in a batch log, plain lines.
        **options: Any of [`Options`][ranvier.launch.Options] and [`Layout`][ranvier.launch.Layout].
    """
    return _launch(model, out, duration, options, background=False).wait(progress=progress)


def start(model: Model | Place, out: Place, duration: float, **options: Unpack[Options]) -> Job:
    """Begin what `run` does, and return at once. Ctrl-C ends the job only while you wait for it."""
    return _launch(model, out, duration, options, background=True)


def _launch(model: Model | Place, out: Place, duration: float, options: Options, *, background: bool) -> Job:
    _check_names(options, Options.__annotations__)
    launcher, parent = options.pop("launcher", None) or [], options.pop("start_from", None)
    if isinstance(launcher, str):
        raise UsageError(f"launcher is one string; give its words, as in {launcher.split()}")
    if launcher and not shutil.which(launcher[0]):
        raise UsageError(f'cannot start "{launcher[0]}": there is no such program')
    store = _command.location(out)
    parent = parent.store if isinstance(parent, Run) else parent and _command.location(parent)
    if trace := options.get("trace"):
        options["trace"] = _command.location(trace)
    flags = _command.flags({"out": store, "duration": duration, "from": parent, **options})
    # Other machines must see the model file, and may not share this one's temporary folder.
    shared = Path.cwd() if "://" in store else Path(store)
    with contextlib.ExitStack() as inputs:
        path = _model_file(
            model, inputs, shared if launcher else None, [store, str(parent)] if parent else [store]
        )
        command = [*launcher, *_command.COMMAND, "run", path, *flags, "--json", "--progress=json"]
        return Job(command, store, inputs, background=background)


def plan(
    model: Model | Place,
    duration: float | None = None,
    *,
    window: float | None = None,
    round_trip: float | None = None,
    **layout: Unpack[Layout],
) -> dict[str, Any]:
    """Say what a run would need, before anything is allocated.

    Args:
        model: Or the path of its file.
        duration: The run's length in ms, which decides whether storing synapses pays.
        window: The simulated time between commits in ms, on which the memory depends.
        round_trip: Between machines, in ms, as `ping` gives it. The default is 0.2.
        **layout: Any of [`Layout`][ranvier.launch.Layout]. Other machines are taken to be like this one.

    Returns:
        What `ranvier plan --json` prints: `memory_per_rank_mib`, `synapse_mode`, `groups`,
            `working_machines`, `messages_per_step`, a rough `wall_s_per_bio_s`, and more. That time
            is for processors like this one, which is timed for it, so it varies a little between calls.
    """
    _check_names(layout, Layout.__annotations__)
    with contextlib.ExitStack() as inputs:
        flags = _command.flags({"duration": duration, "window": window, "round_trip": round_trip, **layout})
        return parse(_command.call(["plan", _model_file(model, inputs), *flags, "--json"], RunError))


def _check_names(options: Mapping[str, object], valid: Mapping[str, object]) -> None:
    for name in options.keys() - valid.keys():
        if name in ADVICE:
            raise UsageError(f'unknown option "{name}"; {ADVICE[name]}')
        if name in Options.__annotations__:
            raise UsageError(f'"{name}" is an option of a run, and a plan does not take it; remove it')
        raise UsageError(_native.suggest("option", name, list(valid)))


def _model_file(
    model: Model | Place, inputs: contextlib.ExitStack, shared: Path | None = None, stores: Sequence[str] = ()
) -> str:
    """Return the path of a valid model file that lasts as long as `inputs`.

    A `Model` is written below the folder `shared`, or else to the system's temporary folder.
    A file may name lists that only one of `stores` still has.
    """
    if not isinstance(model, Model):
        _native.check_launch(model, list(stores))
        return _command.location(model)
    try:
        if shared:
            inputs.enter_context(_folder_unless_unused(shared))
        folder = inputs.enter_context(tempfile.TemporaryDirectory(prefix=".ranvier-inputs-", dir=shared))
        path = Path(folder, "model.json")
        path.write_text(model._to_json(path.parent), encoding="utf-8")
    except OSError as error:
        raise StoreError(f"cannot write {error.filename}: {error.strerror}; choose another place") from None
    return str(path)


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
