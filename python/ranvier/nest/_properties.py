"""Reading and setting the properties of nodes and the defaults of models."""

from __future__ import annotations

import os
from collections.abc import Iterable, Mapping
from itertools import groupby
from typing import Any

import numpy as np

from ranvier import _text
from ranvier.nest import _devices, _difference_checks, _initial_values
from ranvier.nest._arrays import Ints
from ranvier.nest._catalog import Model, Role, facts_of
from ranvier.nest._errors import NESTErrors, UnknownKey, refuse, unknown
from ranvier.nest._kernel import kernel
from ranvier.nest._limits import check_neurons
from ranvier.nest._nodes import Block, Part, filled
from ranvier.nest._outputs import Files, Output
from ranvier.nest._parameters import Parameter, Sites, evaluate
from ranvier.nest._placement import is_structural

_FIXED_BY_CONNECTING = "individual_spike_trains", "interval", "record_from"
_OF_EVERY_NODE = "global_id", "local", "model", "thread", "vp"


def is_sequence(value: object) -> bool:
    """Tell whether a script has given several values."""
    return (
        isinstance(value, Iterable) and not isinstance(value, str | Mapping) and getattr(value, "ndim", 1) > 0
    )


def names_of(block: Block) -> list[str]:
    """Return the properties that these nodes have."""
    names = [*_OF_EVERY_NODE, *block.model.fixed, *block.model.defaults]
    names = [it for it in names if it != "Ca" or it in block.values or not kernel.network.has_run]
    return sorted(names + ["events", "filenames", "n_events"] * ("record_to" in block.values))


def get(parts: list[Part], name: str) -> list[Any]:
    """Return a property of each node."""
    # Nodes that lack it have `None`, unless all do.
    lacking = [it.block for it in parts if name not in names_of(it.block)] if len(parts) > 1 else []
    values: list[Any] = []
    for block, indices, _ in parts:
        is_none = block in lacking and len(lacking) < len(parts)
        values += [None] * len(indices) if is_none else _get(block, indices, name)
    return values


def assign(calls: list[tuple[list[Part], int, Mapping[str, Any]]]) -> None:
    """Give each set of so many nodes its values, or none any: one for all, one each, or a `Parameter`."""
    pieces = [(it, size, values) for parts, size, values in calls for it in parts]
    changes = [(*it[0][:2], *_changed_copies(*it)) for it in pieces]
    for block, own in groupby(changes, lambda it: it[0]):
        _check_neurons(block, [it[1:] for it in own])
    for (block, indices, _), _, values in pieces:
        if "record_to" in block.values:
            kernel.opened = kernel.opened if values.keys() == {"n_events"} else None
            outputs = [_output(block.first + it) for it in indices.tolist()]
            for output in outputs if "n_events" in values else ():
                output.clear()
    for block, indices, copies, names in changes:
        for name in names:
            block.take(name, indices, copies)
            if block.model.role < Role.SPIKE_RECORDER:
                kernel.network.note_values()
            if kernel.network.has_run and block.model.role < Role.SPIKE_RECORDER:
                kernel.network.changed_nodes[block].setdefault(name, []).append(indices)


def _check_neurons(block: Block, changes: list[tuple[Ints, Block, list[str]]]) -> None:
    """Try all changes of a block at once. Closed loops set variables and `I_e`, which take any number."""
    names = {name for *_, own in changes for name in own}
    if block.model.role != Role.NEURON or names <= {*block.model.variables, "I_e"}:
        return
    indices = np.concatenate([it[0] for it in changes])
    tried = block.some(indices)
    for own, copies, own_names in changes:
        for name in own_names:
            tried.take(name, indices.searchsorted(own), copies)
    check_neurons(kernel.network, tried)


def _changed_copies(part: Part, size: int, values: Mapping[str, Any]) -> tuple[Block, list[str]]:
    """Return copies of these nodes that have the values, and the names of all that is set. Or refuse them."""
    copies, names, model = part.block.some(part.indices), [], part.block.model
    for name, value in values.items():
        if converted := _for_part(part, size, name, value):
            (copies.put_each if converted[0] else copies.put)(name, np.arange(copies.size), converted[1])
            names.append(name)
    if names:
        names += _initial_values.follow_parameters(part, copies, names, kernel.network.dt)
    if names and model.role > Role.PARROT:
        _devices.settle(kernel.network, copies, names)
    if names and (kernel.runner or kernel.is_prepared):
        _difference_checks.check_nodes(part, copies, names)
    if names and kernel.runner:
        kernel.runner.limits.check_nodes(part, copies, names)
        # A variable would come back from the ranks with another last bit.
        read = [it for it in names if kernel.runner.has_read(part.block, it)]
        names = [it for it in names if it not in read or part.block.differs(it, part.indices, copies).any()]
        if model.base == "ignore_and_fire":
            # NEST counts down to its first spike again, whatever is set.
            copies.put("steps_done", np.arange(copies.size), 0.0)
            names.append("steps_done")
    return copies, names


def converted_defaults(model: Model, values: Mapping[str, Any]) -> dict[str, Any]:
    """Return new defaults of a model, without those that only repeat what cannot be set."""
    # Older releases of NEST 3 have the short name.
    values = {"volume_transmitter" if name == "vt" else name: it for name, it in values.items()}
    values = {
        name: _converted(model, name, it) for name, it in values.items() if _is_settable(model, name, it)
    }
    for name, it in values.items():
        _initial_values.check_not_internal(model, name, is_new=not np.array_equal(it, model.defaults[name]))
    prototype = Block(model, 0, 1, None, model.defaults | values, is_open=False, layers_before=0)
    if Role.PARROT < model.role < Role.SYNAPSE:
        _devices.settle(kernel.network, prototype, values)
    elif model.role == Role.NEURON and values:
        check_neurons(kernel.network, prototype)
    return {it: prototype.values[it] for it in values}


def _get(block: Block, indices: Ints, name: str) -> list[Any]:
    model = block.model
    if name in model.defaults:
        if name in model.variables and kernel.runner:
            with kernel.running() as runner:
                runner.read_variable(block, name)
            kernel.network.has_shown_draws = True
        values = (
            block.each[name][indices].tolist() if name in block.each else [block.values[name]] * len(indices)
        )
        return [it.copy() for it in values] if isinstance(values[0], list | np.ndarray) else values
    ids: list[int] = (block.first + indices).tolist()
    if name not in _OF_EVERY_NODE and name not in names_of(block):
        raise UnknownKey(_lacking(model, name, names_of(block)))
    match name:
        case "global_id":
            return ids
        case "thread" | "vp":
            return [it % kernel.settings["local_num_threads"] for it in ids]
        case "events":
            return list(map(_events, ids))
        case "n_events":
            return [_output(it).count for it in ids]
        case "filenames":
            files = Files(*(kernel.get(it) for it in Files._fields))
            return [
                list(it.paths or it.filenames(files)) if it.device["record_to"] == "ascii" else []
                for it in map(_output, ids)
            ]
        case "recordables" if model.role == Role.NEURON:
            lists = [it for it in model.defaults if is_structural(block, it)]
            return (
                [facts_of(model.base, {key: block.value(key, it) for key in lists})[0] for it in indices]
                if block.each.keys() & lists
                else [facts_of(model.base, {key: block.values[key] for key in lists})[0]] * len(ids)
            )
    return [{"local": True, "model": model.name, **model.fixed}[name]] * len(ids)


def _output(node: int) -> Output:
    """Return a recorder's output, with all events so far."""
    if kernel.runner:
        with kernel.running() as runner:
            runner.update_recorder(node)
        kernel.network.has_shown_draws = True
    return kernel.recorders[node]


def _events(node: int) -> dict[str, Any]:
    events = _output(node).events()
    if "offsets" in events and _difference_checks.has_nmda_offsets(node):
        del events["offsets"]
    return events


def _for_part(part: Part, size: int, name: str, value: Any) -> tuple[bool, Any] | None:
    """Return whether there is a value for each node, and the value or the array. `None` is nothing to set."""
    (block, indices, span), model = part, part.block.model
    if name == "n_events" and "record_to" in block.values:
        if np.any(value):
            raise NESTErrors.BadProperty("n_events can only be set to 0, which clears the events")
        return None
    if not _is_settable(model, name, value):
        return None
    is_fixed = name in _FIXED_BY_CONNECTING or (name, model.role) == ("offset", Role.METER)
    if (
        is_fixed
        and model.role > Role.PARROT
        and len(kernel.network.table.between(block.first + indices, None))
    ):
        raise NESTErrors.BadProperty(f"set the {name} of a {model.name} before it is connected")
    if model.role == Role.WEIGHT_RECORDER and name in ("senders", "targets") and kernel.network.has_run:
        refuse(f"new {name} for a weight_recorder after Simulate", "set them before")
    default = model.defaults[name]
    if isinstance(value, Parameter):
        places = {"pos": block.layer.positions[indices]} if block.layer else {}
        value = evaluate(value, Sites(len(indices), places))
    elif not is_sequence(value) or (
        is_sequence(default)
        and not (len(value) and isinstance(next(iter(value)), list | tuple | range | np.ndarray))
    ):
        return False, _converted(model, name, value)
    elif len(value := value if isinstance(value, np.ndarray) else list(value)) >= size:
        if len(value) > size:
            _text.warn(
                f"as in NEST, only the first {size} of {len(value)} values of {name} are used", stacklevel=5
            )
        value = value[span]
    else:
        raise IndexError(f"there are {len(value)} values of {name} for {size} nodes; give one for each")
    if isinstance(default, float) and (array := np.asarray(value)).ndim == 1 and array.dtype.kind in "iuf":
        return True, array.astype(np.float64)
    each = filled(len(value), default)
    for at, it in enumerate(value):
        each[at] = _converted(model, name, it)
    return True, each


def _is_settable(model: Model, name: str, value: Any) -> bool:
    if name in model.defaults:
        return True
    if name in ("model", "synapse_model", "synapse_modelid", "num_connections", "recordables"):
        # Scripts pass on what `GetDefaults` gave them.
        return False
    if name not in model.fixed:
        raise NESTErrors.DictError(_lacking(model, name, model.defaults))
    if value != model.fixed[name]:
        refuse(f"{name}={value!r} for a {model.name}", f"leave it at {model.fixed[name]!r}")
    return False


def _lacking(model: Model, name: str, known: Iterable[str]) -> str:
    if name in ("Ca", "t_spike", "post_trace", "archiver_length"):
        return f"Ranvier's neurons do not tell their {name}; use a spike_recorder"
    return unknown(f"property of {model.name}", name, known)


def _converted(model: Model, name: str, value: Any) -> Any:
    """Return a copy of one value, with the type of its default."""
    default = model.defaults[name]
    value = value.item() if isinstance(value, np.generic | np.ndarray) and not np.ndim(value) else value
    are_numbers = isinstance(default, int | float) and isinstance(value, int | float)
    if are_numbers and (isinstance(default, float) or value == type(default)(value)):
        return type(default)(value)
    if isinstance(default, str) and isinstance(value, str | os.PathLike):
        return os.fspath(value)
    if is_sequence(default) and is_sequence(value):
        return list(map(str, value)) if isinstance(default, list) else np.array(value, np.float64)
    raise NESTErrors.TypeMismatch(
        f"{name} of {model.name} cannot be {value!r}; give something like {default!r}"
    )
