"""What `Connect` does. A large rule between neurons stays a rule, and all else becomes rows of the table."""

from __future__ import annotations

import math
from itertools import product
from typing import Any

import numpy as np

from ranvier.errors import ModelError
from ranvier.nest import _by_row, _coupling, _difference_checks, _masks, _pairings, _pairs
from ranvier.nest._arrays import Flags, Floats, Ints, groups
from ranvier.nest._catalog import Model, Role, learns
from ranvier.nest._differences import Difference
from ranvier.nest._errors import NESTErrors, refuse
from ranvier.nest._geometry import is_oversized, mask_of
from ranvier.nest._limits import check_params
from ranvier.nest._network import Network
from ranvier.nest._nodes import Part
from ranvier.nest._pairs import ConnSpec, End
from ranvier.nest._parameters import Parameter, Sites, evaluate
from ranvier.nest._rules import NoSynapses, add_rules, has_fixed_pairs, has_given_positions
from ranvier.nest._syn_spec import OF_EVERY_SYNAPSE, SynSpec, law_for_ranks
from ranvier.nest._synapses import MOST_LISTED

# A projection costs the ranks more than so many listed synapses do, and a loop may call `Connect` very often.
_FEWEST_IN_A_RULE = 2000
# Between whole populations, with at least so many nodes each, even a thin rule stays one.
_FEWEST_AT_AN_END = 100


def connect(
    network: Network, pre: list[Part], post: list[Part], spec: ConnSpec, synapses: list[SynSpec]
) -> None:
    """Connect two collections by a rule."""
    models = product({it.block.model for it in pre}, {it.block.model for it in post})
    has_devices = _check_models(network, list(models), synapses)
    for synapse in (it for it in synapses if it.model.base in _coupling.SYNAPSES):
        is_uniform = spec.rule == "all_to_all" and isinstance(synapse.values["weight"], float | int)
        is_symmetric = spec.make_symmetric or (is_uniform and np.array_equal(_ids(pre), _ids(post)))
        _coupling.check_connect(synapse.model.base, is_symmetric=is_symmetric, uses_wfr=network.uses_wfr)
    values = [spec.argument, *(value for it in synapses for value in it.values.values())]
    is_spatial = any(isinstance(it, Parameter) and it.is_spatial() for it in values)
    is_spatial |= spec.mask is not None or spec.p is not None or spec.use_on_source
    ends = _spatial_ends(spec, pre, post) if is_spatial else (End(_ids(pre)), End(_ids(post)))
    if is_spatial:
        _difference_checks.check_spatial_rule(spec, *ends)
    expected, sample = _estimate(spec, *ends)
    if spec.mask is not None:
        is_exact = has_given_positions(*ends) and has_fixed_pairs(spec, *ends, expected, sample)
        _masks.check_mask(spec, (pre, post), *ends, expected if is_exact else None)
    if spec.rule == "one_to_one" and len(ends[0].ids) == len(ends[1].ids):
        _check_skipped_values(spec, synapses, ends[0].ids == ends[1].ids)
    sizes = [len(it.ids) for it in ends]
    are_large = math.prod(sizes) >= _FEWEST_AT_AN_END**2 and min(sizes) >= (
        10 if is_spatial else _FEWEST_AT_AN_END
    )
    if expected >= _FEWEST_IN_A_RULE or (are_large and (expected or is_spatial)):
        try:
            with network.connecting():
                return add_rules(network, pre, post, spec, synapses, ends, expected, sample)
        except NoSynapses:
            return None
        except ModelError as obstacle:
            if expected > MOST_LISTED:
                what = f"a rule of {expected:.2g} synapses where {obstacle.message}"
                refuse(what, f"change that, since such synapses are listed, and at most {MOST_LISTED:,}")
    sources, targets = _pairs.draw(spec, *ends)
    sites, shape = _pairs.sites(spec, *ends, sources, targets), _shape_of_arrays(spec, *ends)
    return _add_rows(
        network, ends[0].ids[sources], ends[1].ids[targets], spec, synapses, sites, shape, has_devices
    )


def connect_arrays(
    network: Network, sources: Ints, targets: Ints, spec: ConnSpec, synapses: list[SynSpec]
) -> None:
    """Connect each node of one array of ids to its counterpart in another."""
    nodes = network.nodes
    nodes.check(sources)
    nodes.check(targets)
    pairs = np.unique(nodes.block_numbers(sources) * len(nodes.blocks) + nodes.block_numbers(targets))
    models = {
        (nodes.blocks[a].model, nodes.blocks[b].model)
        for a, b in zip(*divmod(pairs, len(nodes.blocks)), strict=True)
    }
    has_devices = _check_models(network, list(models), synapses)
    for synapse in synapses:
        # NEST takes arrays as they are.
        _coupling.check_connect(synapse.model.base, is_symmetric=True, uses_wfr=network.uses_wfr)
    if not spec.allow_autapses and (sources == targets).any():
        Difference.FLAGS_OF_ARRAYS.report(flag="allow_autapses")
    if spec.make_symmetric and len(sources):
        Difference.FLAGS_OF_ARRAYS.report(flag="make_symmetric")
    _add_rows(network, sources, targets, spec, synapses, Sites(len(sources)), sources.shape, has_devices)


def _check_skipped_values(spec: ConnSpec, synapses: list[SynSpec], are_autapses: Flags) -> None:
    """Where `one_to_one` leaves out an autapse, NEST gives its entry of an array to the next pair."""
    arrays = (
        it
        for one in synapses
        for it in one.values.values()
        if isinstance(it, np.ndarray) and it.shape == are_autapses.shape
    )
    for array in arrays if not spec.allow_autapses else ():
        if (array[~are_autapses] != array[: np.count_nonzero(~are_autapses)]).any():
            return Difference.SKIPPED_VALUE.report()
    return None


def _check_models(network: Network, ends: list[tuple[Model, Model]], synapses: list[SynSpec]) -> bool:
    """Refuse synapses that cannot join these models, and tell whether any of those is no neuron."""
    for (source, target), synapse in product(ends, synapses):
        _pairings.check_models(network, source, synapse.model, target)
        if learns(synapse.model.base) and (port := target.fixed.get("receptor_types", {}).get("NMDA")):
            ports = synapse.values["receptor_type"]
            if not isinstance(ports, Parameter) and np.any(ports == port):
                refuse(f"a {synapse.model.name} onto an NMDA receptor", "use a static_synapse there")
    for synapse in (it for it in synapses if learns(it.model.base)):
        varying = {name for name, it in synapse.values.items() if isinstance(it, Parameter | np.ndarray)}
        if varying <= set(OF_EVERY_SYNAPSE):
            check_params(synapse.kind(dict.fromkeys(varying, 0)), network.dt)
    _difference_checks.check_connect(ends)
    if any(not (source.is_device or target.is_device) for source, target in ends):
        network.connects.update(it.model.name for it in synapses)
    return any(source.role > Role.PARROT or target.role > Role.NEURON for source, target in ends)


def _add_rows(
    network: Network,
    sources: Ints,
    targets: Ints,
    spec: ConnSpec,
    synapses: list[SynSpec],
    sites: Sites,
    shape: tuple[int, ...] | None,
    has_devices: bool,
) -> None:
    kept = slice(None) if spec.allow_autapses else sources != targets
    each = [_columns(network, it, sites, shape, kept) for it in synapses]
    for _, delays, kinds, _ in each if has_devices else ():
        _pairings.check_rows(network, *np.broadcast_arrays(sources[kept], targets[kept], delays, kinds))
    # NEST goes through a layer by its quadtree, and makes all synapses of one pair together.
    is_shuffled = bool(sites.places) or len(synapses) > 1 or spec.make_symmetric
    for *columns, params in each:
        for source, target in [(sources, targets), (targets, sources)][: 1 + spec.make_symmetric]:
            rows = network.table.append(source[kept], target[kept], *columns, is_shuffled=is_shuffled)
            if params:
                _by_row.set_values(network, np.arange(rows.start, rows.stop), params)


def _ids(parts: list[Part]) -> Ints:
    ids = [it.indices + it.block.first for it in parts]
    return ids[0] if len(ids) == 1 else np.concatenate(ids)


def _spatial_ends(spec: ConnSpec, *both: list[Part]) -> tuple[End, End]:
    """Return the ends with their positions, and make a `Mask` of the spec's."""
    ends = []
    for (block, indices, _), *others in both:
        if others or not block.layer:
            raise TypeError("a spatial rule needs nodes with positions, from one call of Create at each end")
        ends.append(End(indices + block.first, block.layer, block.layer.positions[indices]))
    if spec.rule not in ("pairwise_bernoulli", "pairwise_poisson", "fixed_indegree", "fixed_outdegree"):
        raise ValueError(f"{spec.rule} is no spatial rule; use pairwise_bernoulli or a fixed degree")
    if spec.mask is not None and (pool := ends[not spec.is_around_target].layer):
        spec.mask = mask_of(spec.mask, pool)
        spec.is_oversized = is_oversized(spec.mask, pool)
        if spec.is_oversized and not spec.allow_oversized_mask:
            raise NESTErrors.BadProperty("the mask is wider than the layer; make it smaller")
    return ends[0], ends[1]


def _estimate(spec: ConnSpec, pre: End, post: End) -> tuple[float, Sites]:
    """Return about how many synapses a rule makes, and for a spatial one some pairs that it may join."""
    choosers, pool = (len(it.ids) for it in ((post, pre) if spec.is_around_target else (pre, post)))
    if spec.rule in ("one_to_one", "all_to_all", "fixed_total_number"):
        return {"one_to_one": pool, "all_to_all": choosers * pool}.get(spec.rule, spec.argument), Sites(0)
    is_fixed, is_number = spec.rule.startswith("fixed"), not isinstance(spec.argument, Parameter)
    if is_number and not pre.layer:
        return choosers * spec.argument * (1 if is_fixed else pool), Sites(0)
    sampled, degrees, partners = np.array(_pairs.some_choosers(spec, pre, post)), [], []
    for chooser in sampled.tolist():
        places, p = _pairs.candidates(spec, pre, post, chooser)
        p = np.broadcast_to(1.0 if p is None else p, places.shape)
        means = p.clip(0, None if spec.rule == "pairwise_poisson" else 1)
        degrees.append(evaluate(spec.argument, Sites(1))[0] if is_fixed else means.sum())
        partners.append(places[p * choosers > 1])
    ends = [sampled.repeat(list(map(len, partners))), np.concatenate(partners)]
    sample = _pairs.sites(spec, pre, post, *(ends[::-1] if spec.is_around_target else ends))
    return choosers * float(np.mean(degrees)), sample


def _shape_of_arrays(spec: ConnSpec, pre: End, post: End) -> tuple[int, ...] | None:
    sources, targets = len(pre.ids), len(post.ids)
    shapes: dict[str, tuple[int, ...]] = {
        "one_to_one": (sources,),
        "all_to_all": (targets, sources),
        "fixed_indegree": (targets, spec.argument),
        "fixed_outdegree": (sources, spec.argument),
        "fixed_total_number": (spec.argument,),
    }
    return None if isinstance(spec.argument, Parameter) else shapes.get(spec.rule)


def _columns(
    network: Network, synapse: SynSpec, sites: Sites, shape: tuple[int, ...] | None, kept: Any
) -> tuple[Any, Any, Any, dict[str, Floats]]:
    """Return the weights, the delays and the kinds of the `kept` synapses, and the parameters that differ."""
    arrays, drawn_by_ranks = {}, {}
    for name, value in synapse.values.items():
        if isinstance(value, np.ndarray):
            if value.shape != shape:
                fix = f"give the shape {shape}" if shape else "this rule takes a number or a parameter"
                raise ValueError(f"'{name}' is an array of the shape {value.shape}; {fix}")
            arrays[name] = value.ravel()[kept]
        elif isinstance(value, Parameter):
            try:
                drawn_by_ranks[name] = law_for_ranks(network, synapse, name)
            except ModelError:
                arrays[name] = evaluate(value, sites)[kept]
    weight, delay = (arrays.pop(name, synapse.values[name]) for name in ("weight", "delay"))
    params = {name: it for name, it in arrays.items() if name not in OF_EVERY_SYNAPSE}
    if params and _by_row.are_too_many(
        network, synapse.kind(drawn_by_ranks | dict.fromkeys(arrays, 0)), params
    ):
        arrays = {name: it for name, it in arrays.items() if name not in params}
    else:
        params = {}
    common = drawn_by_ranks | {name: synapse.model.defaults[name] for name in params}
    kinds: Any = np.empty(len(next(iter(arrays.values()))), np.int32) if arrays else None
    for rows in groups(*arrays.values()) if arrays else ():
        own = {name: float(it[rows[0]]) for name, it in arrays.items()}
        kinds[rows] = network.table.number_of(synapse.kind(common | own))
    kinds = kinds if arrays else network.table.number_of(synapse.kind(common))
    is_empty = not (sites.size if isinstance(kept, slice) else kept.any())
    return weight, 0 if is_empty else network.delay_steps(delay), kinds, params
