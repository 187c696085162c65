"""A script as text for the shell or for Python.

Each line first prints its number. Then it writes each of its results to `seen/ATTEMPT-LINE-RESULT`, as
`ranvier spikes` prints them. A file gets that name only once it is whole.
"""

from typing import Any

from .scripts import CURRENT, SWEPT_CURRENTS, Line, Script

_SHELL = """set -euo pipefail
# Each command inherits this copy of the pipe, which therefore ends only when all of them have died.
exec 3>&1
show() { "$RANVIER" spikes "$1" --to "$2" > "draft-$$" && mv "draft-$$" "seen/$ATTEMPT-$3"; }
show_table() {
    local at=0
    for store in $(grep -o "/[^,]*I_e=[^,]*" "$1/results.csv"); do show "$store" "$2" "$3-$((at++))"; done
}
"""
_PYTHON = """import os
import numpy as np
import ranvier as rv

def show(run, name):
    spikes, draft = run.spikes(), f"draft-{os.getpid()}"
    rows = np.column_stack([np.rint(spikes.times / run.dt), spikes.neurons])
    np.savetxt(draft, rows, "%d", ",", header="step,neuron", comments="")
    os.rename(draft, f"seen/{os.environ['ATTEMPT']}-{name}")

def named(name):
    store, _, time = name.partition("@")
    return rv.open(store).at(float(time)) if time else store

def model_of(name):
    return rv.Model.load(name) if name.endswith(".json") else named(name)
"""
_FLAGS = {"start_from": "from", "current": "set"}


def text(script: Script, first: int) -> str:
    """Return the script from its line `first` on."""
    spell = _in_python if script.is_python else _in_shell
    lines = (spell(line, number) for number, line in list(enumerate(script.lines))[first:])
    return (_PYTHON if script.is_python else _SHELL) + "\n".join(lines) + "\n"


def _given(line: Line) -> dict[str, Any]:
    return {key: it for key, it in line.options.items() if it is not None and it is not False}


def _in_shell(line: Line, number: int) -> str:
    options = _given(line)
    words, out, end = [line.kind, options.pop("model")], options["out"], options["duration"]
    for key, value in options.items():
        words.append(f"--{_FLAGS.get(key, key).replace('_', '-')}")
        words += [] if value is True else [f"{CURRENT}={value}" if key == "current" else str(value)]
    if line.kind == "run":
        words += ["--threads 1 --window 7"]
        shows = f"show {out} {end} {number}-0"
    else:
        words += [f"--vary {CURRENT}={','.join(map(str, SWEPT_CURRENTS))} --cores 2"]
        shows = f"show_table {out} {end} {number}"
    return f'echo {number}; "$RANVIER" {" ".join(words)} --progress none >&2; {shows}'


def _in_python(line: Line, number: int) -> str:
    options = _given(line)
    name, out, end = (options.pop(it) for it in ("model", "out", "duration"))
    model = f"model_of({name!r})"
    if "current" in options:
        model += f"{'.model' * ('@' in name)}.set({CURRENT!r}, {options.pop('current')})"
    spelt = {key: f"named({it!r})" if key == "start_from" else repr(it) for key, it in options.items()}
    keywords = "".join(f"{key}={it}, " for key, it in spelt.items()) + "threads=1, progress=False"
    if line.kind == "run":
        statements = [f"show(rv.run({model}, {out!r}, {end}, window=7, {keywords}), '{number}-0')"]
    elif line.kind == "sweep":
        statements = [
            f"vary = { {CURRENT: SWEPT_CURRENTS} }",
            f"table = rv.sweep({model}, {out!r}, {end}, vary=vary, cores=2, {keywords})",
            f"for at, row in enumerate(table): show(rv.open(row['store']).at({end}), f'{number}-{{at}}')",
        ]
    else:
        statements = [f"simulation = rv.Simulation({model}, {out!r}, {keywords})"]
        for at, stage in enumerate(line.results):
            statements.append(f"simulation.model.set({CURRENT!r}, {stage.stretches[-1].current})")
            statements.append(f"show(simulation.run_until({stage.end}), '{number}-{at}')")
        statements.append("del simulation")
    return "\n".join([f"print({number}, flush=True)", *statements])
