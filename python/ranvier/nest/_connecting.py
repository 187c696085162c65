"""What `Connect` does. A large rule between neurons stays a rule, and all else becomes rows of the table."""

from __future__ import annotations

import math
from collections.abc import Iterator, Mapping
from itertools import product
from statistics import NormalDist
from typing import Any, NamedTuple

import numpy as np

from ranvier import _native
from ranvier._fronts.spelling import nearest_steps
from ranvier._tree import Tree, given, to_json
from ranvier.errors import ModelError
from ranvier.nest import _difference_checks, _pairings, _pairs
from ranvier.nest._arrays import Floats, Ints, groups
from ranvier.nest._catalog import Model, Role, learns
from ranvier.nest._differences import Difference
from ranvier.nest._errors import NESTErrors, refuse, unknown
from ranvier.nest._geometry import is_oversized, mask_of
from ranvier.nest._laws import native_value
from ranvier.nest._limits import check_params
from ranvier.nest._network import Network
from ranvier.nest._nodes import Part
from ranvier.nest._pairs import ConnSpec, End
from ranvier.nest._parameters import Parameter, Sites, evaluate
from ranvier.nest._synapses import MOST_LISTED, Kind, Rule

# A projection costs the ranks more than so many listed synapses do, and a loop may call `Connect` very often.
_FEWEST_IN_A_RULE = 2000
# Between whole populations, with at least so many nodes each, even a thin rule stays one.
_FEWEST_AT_AN_END = 100
# To get NEST's very synapses, up to so many pairs are held against a mask one by one.
_MOST_PAIRS_TRIED = 100_000_000
# The partners of a few nodes tell about how many synapses a spatial rule has, and their delays.
_SAMPLED_NODES, _SAMPLED_PAIRS = 8, 20_000
# Up to so many synapses of a network's rules are drawn to find `min_delay` and `max_delay`.
_MOST_MEASURED = 4_000_000
# The offsets of about so many pairs are searched for one on the edge of a mask.
_PAIRS_SEARCHED = 1_000_000

_OF_EVERY_SYNAPSE = "weight", "delay", "receptor_type", "synapse_label"
_DEVICES_OF_A_MODEL = "weight_recorder", "volume_transmitter"


class CollocatedSynapses:
    """Several `syn_spec`s. Each pair that the rule chooses gets a synapse of each."""

    def __init__(self, *syn_specs: Mapping[str, Any]) -> None:
        self.syn_specs = syn_specs

    def __len__(self) -> int:
        return len(self.syn_specs)


class SynSpec(NamedTuple):
    """A synapse model with all its properties, each a number, a `Parameter` or an array."""

    model: Model
    values: dict[str, Any]

    def kind(self, values: dict[str, Any]) -> Kind:
        """Return the kind of its synapses that have these values in the place of those that vary."""
        params = tuple((name, 0.0) for name in self.values if name not in _OF_EVERY_SYNAPSE)
        return Kind(self.model.name, self.model.base, params).with_values(self.values | values)


def syn_specs(network: Network, spec: Any) -> list[SynSpec]:
    """Read what a script gave as its `syn_spec`."""
    if isinstance(spec, CollocatedSynapses):
        return [it for one in spec.syn_specs for it in syn_specs(network, one)]
    keys = {"synapse_model": spec} if isinstance(spec, str) else dict(spec or {})
    model = network.catalog[keys.pop("synapse_model", "static_synapse")]
    if model.role != Role.SYNAPSE:
        raise NESTErrors.UnknownSynapseType(f"{model.name} is a model of nodes, and not of synapses")
    for name, value in keys.items():
        if name not in model.defaults:
            raise NESTErrors.DictError(
                unknown(f"key of {model.name}", name, [*model.defaults, "synapse_model"])
            )
        if name in model.shared:
            raise NESTErrors.BadProperty(
                f"all of a {model.name} have one {name}; use SetDefaults or CopyModel"
            )
        if not isinstance(value, Parameter | float | int):
            keys[name] = np.array(value, np.float64) if np.ndim(value) else float(value)
    defaults = {name: it for name, it in model.defaults.items() if name not in _DEVICES_OF_A_MODEL}
    return [SynSpec(model, defaults | keys)]


def connect(
    network: Network, pre: list[Part], post: list[Part], spec: ConnSpec, synapses: list[SynSpec]
) -> None:
    """Connect two collections by a rule."""
    models = product({it.block.model for it in pre}, {it.block.model for it in post})
    has_devices = _check_models(network, list(models), synapses)
    values = [spec.argument, *(value for it in synapses for value in it.values.values())]
    is_spatial = any(isinstance(it, Parameter) and it.is_spatial() for it in values)
    is_spatial |= spec.mask is not None or spec.p is not None or spec.use_on_source
    ends = _spatial_ends(spec, pre, post) if is_spatial else (End(_ids(pre)), End(_ids(post)))
    if is_spatial:
        _difference_checks.check_spatial_rule(spec, *ends)
    if spec.mask is not None:
        _warn_of_edges(spec, *ends)
    expected, sample = _estimate(spec, *ends)
    sizes = [len(it.ids) for it in ends]
    are_large = math.prod(sizes) >= _FEWEST_AT_AN_END**2 and min(sizes) >= (
        10 if is_spatial else _FEWEST_AT_AN_END
    )
    if expected >= _FEWEST_IN_A_RULE or (are_large and (expected or is_spatial)):
        try:
            return _add_rules(network, pre, post, spec, synapses, ends, expected, sample)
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
    _add_rows(network, sources, targets, spec, synapses, Sites(len(sources)), sources.shape, has_devices)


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
        if varying <= set(_OF_EVERY_SYNAPSE):
            check_params(synapse.kind(dict.fromkeys(varying, 0)), network.dt)
    _difference_checks.check_connect(ends)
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
    for _, delays, kinds in each if has_devices else ():
        _pairings.check_rows(network, *np.broadcast_arrays(sources[kept], targets[kept], delays, kinds))
    # NEST goes through a layer by its quadtree, and makes all synapses of one pair together.
    is_shuffled = bool(sites.places) or len(synapses) > 1 or spec.make_symmetric
    for columns in each:
        network.table.append(sources[kept], targets[kept], *columns, is_shuffled=is_shuffled)
        if spec.make_symmetric:
            network.table.append(targets[kept], sources[kept], *columns, is_shuffled=True)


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
    sampled, degrees, partners = (
        np.linspace(0, choosers - 1, min(choosers, _SAMPLED_NODES, 1 + _SAMPLED_PAIRS // pool), dtype=int),
        [],
        [],
    )
    for chooser in sampled.tolist():
        places, p = _pairs.candidates(spec, pre, post, chooser)
        p = np.broadcast_to(1.0 if p is None else p, places.shape)
        degrees.append(evaluate(spec.argument, Sites(1))[0] if is_fixed else p.sum())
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
) -> tuple[Any, Any, Any]:
    """Return the weights, the delays and the kinds of the `kept` synapses, for the table."""
    arrays, drawn_by_ranks = {}, {}
    for name, value in synapse.values.items():
        if isinstance(value, np.ndarray):
            if value.shape != shape:
                fix = f"give the shape {shape}" if shape else "this rule takes a number or a parameter"
                raise ValueError(f"'{name}' is an array of the shape {value.shape}; {fix}")
            arrays[name] = value.ravel()[kept]
        elif isinstance(value, Parameter):
            try:
                drawn_by_ranks[name] = _drawn_by_ranks(network, synapse, name)
            except ModelError:
                arrays[name] = evaluate(value, sites)[kept]
    weight, delay = (arrays.pop(name, synapse.values[name]) for name in ("weight", "delay"))
    kinds: Any = np.empty(len(next(iter(arrays.values()))), np.int32) if arrays else None
    for rows in groups(*arrays.values()) if arrays else ():
        own = {name: float(it[rows[0]]) for name, it in arrays.items()}
        kinds[rows] = network.table.number_of(synapse.kind(drawn_by_ranks | own))
    kinds = kinds if arrays else network.table.number_of(synapse.kind(drawn_by_ranks))
    is_empty = not (sites.size if isinstance(kept, slice) else kept.any())
    return weight, 0 if is_empty else network.delay_steps(delay), kinds


def _drawn_by_ranks(network: Network, synapse: SynSpec, name: str) -> str:
    """Spell a parameter of short-term plasticity, which is the only kind that ranks draw for each synapse."""
    value = synapse.values[name]
    if name in _OF_EVERY_SYNAPSE or not synapse.model.base.startswith("tsodyks") or value.is_spatial():
        raise ModelError(f"{name} differs between the synapses")
    law = to_json(native_value(value))
    network.seeds_of_laws[law] = network.rng_seed
    return law


def _add_rules(
    network: Network,
    pre: list[Part],
    post: list[Part],
    spec: ConnSpec,
    synapses: list[SynSpec],
    ends: tuple[End, End],
    expected: float,
    sample: Sites,
) -> None:
    """Add a rule for each `SynSpec`. If the ranks cannot draw one, add none and raise a `ModelError`."""
    are_neurons = (it.block.model.role <= Role.PARROT or "spike_times" in it.block.values for it in pre)
    if not all(are_neurons) or any(it.block.model.role != Role.NEURON for it in post):
        raise ModelError("an end has devices or the targets are parrots")
    keys, rules = _rule_keys(spec, *ends), []
    has_fixed_pairs = _has_fixed_pairs(spec, expected, sample)
    if has_fixed_pairs and any(_is_formula(it.values["weight"]) for it in synapses):
        # The ranks round such weights, and a script without randomness is to give NEST's very numbers.
        if expected <= _MOST_MEASURED and len(ends[0].ids) * len(ends[1].ids) <= _MOST_PAIRS_TRIED:
            raise ModelError("the weights follow a formula")
        Difference.ROUNDED_WEIGHTS.report()
    drawn = [{name: it for name, it in one.values.items() if isinstance(it, Parameter)} for one in synapses]
    stream_of = network.streams_of((keys, [len(it.ids) for it in ends], drawn))
    stream = stream_of()
    count = (
        round(expected)
        if spec.rule.startswith("fixed") or (spec.argument is None and spec.allow_autapses)
        else None
    )
    for synapse in synapses:
        if any(isinstance(it, np.ndarray) for it in synapse.values.values()):
            raise ModelError("arrays give values to single synapses")
        own = {name: native_value(synapse.values[name]) for name in ("weight", "delay")}
        if isinstance(ms := own["delay"], float) and (steps := network.delay_steps(ms)) != nearest_steps(
            ms, network.dt
        ):
            own["delay"] = network.ms(steps)
        varying = [
            name for name, it in synapse.values.items() if isinstance(it, Parameter) and name not in own
        ]
        kind = synapse.kind({name: _drawn_by_ranks(network, synapse, name) for name in varying})
        _cut_tails(own, kind, network.dt, expected)
        # Collocated synapses share their pairs, and draw their values apart.
        streams = {"pairs": stream, "weight": stream_of(), "delay": stream_of()}
        own |= keys | {"stream": streams if len(synapses) > 1 else stream}
        if kind.base == "bernoulli_synapse" and any(
            (it.keys["stream"], it.seed) == (own["stream"], network.rng_seed) for it in network.rules
        ):
            raise ModelError("synapses that fail have the seed of earlier ones")
        rule = Rule(pre, post, own, kind, expected, count, bool(ends[0].layer), network.dt, network.rng_seed)
        rule.twin = _twin_of(network, rule)
        rule.shortest = min(it for it, _ in _native.delay_steps(to_json(rule.alone(is_for_check=True))))
        rule.check_weights()
        if isinstance(own["delay"], str) and network.measured_synapses + expected <= _MOST_MEASURED:
            _check_half_steps(network, rule, synapse.values["delay"], spec, *ends)
        elif isinstance(own["delay"], str):
            sampled = evaluate(synapse.values["delay"], sample)
            if (network.nearest_steps(sampled) != network.nearest_steps(sampled * (1 + 1e-12))).any():
                Difference.HALF_STEPS.report()
        rules.append(rule)
    for rule, synapse in zip(rules, synapses, strict=True):
        delay = synapse.values["delay"]
        is_by_distance = isinstance(delay, Parameter) and delay.is_spatial()
        typical = (
            evaluate(delay, sample)
            if is_by_distance
            else _likely_extremes(rule.keys["delay"], max(expected, 2))
        )
        steps = np.maximum(network.nearest_steps(np.asarray(typical)), 1)
        _note_delays(network, rule, steps, is_by_distance, is_fixed=has_fixed_pairs and _is_formula(delay))
    network.rules += rules


def _has_fixed_pairs(spec: ConnSpec, expected: float, sample: Sites) -> bool:
    """Tell whether a rule that the ranks can draw may leave none of its pairs to chance."""
    if spec.rule != "pairwise_bernoulli":
        return spec.rule == "all_to_all"
    if not isinstance(spec.argument, Parameter):
        return bool(spec.argument >= 1)
    # If the sampled nodes have no partners at all, the others may still have certain ones.
    return bool(np.all(evaluate(spec.argument, sample) >= 1)) if sample.size else not expected


def _is_formula(value: Any) -> bool:
    """Tell whether it is a formula of distance without a random term."""
    return isinstance(value, Parameter) and isinstance(native_value(value), str)


def _twin_of(network: Network, rule: Rule) -> Rule | None:
    """Return the spatial rule that had the same seed as this one, between other layers."""
    for other in (it for it in network.rules if it.is_spatial) if rule.is_spatial else ():
        is_same = (other.keys["stream"], other.seed) == (rule.keys["stream"], rule.seed)
        if is_same and len(set(other.places)) == len(set(rule.places)):
            if other.places != rule.places and rule.expected > MOST_LISTED:
                refuse("the same rng_seed before two spatial rules of this size", "give each its own")
            return other
    return None


def _check_half_steps(
    network: Network, rule: Rule, delay: Parameter, spec: ConnSpec, pre: End, post: End
) -> None:
    """The ranks round all delays up that lie halfway between two steps, and NEST only some."""
    for source, target, steps, _ in rule.pieces(None, None):
        sites = _pairs.sites(spec, pre, post, pre.ids.searchsorted(source), post.ids.searchsorted(target))
        if (network.nearest_steps(evaluate(delay, sites)) != steps).any():
            raise ModelError("delays lie halfway between two steps")


def _note_delays(network: Network, rule: Rule, typical: Any, is_by_distance: bool, *, is_fixed: bool) -> None:
    """Note the delays of a rule. If they are too many to draw, `typical` ones count, unless it `is_fixed`."""
    if isinstance(rule.keys["delay"], float):
        rule.longest = rule.shortest
        return
    if network.measured_synapses + rule.expected <= _MOST_MEASURED:
        network.measured_synapses += rule.expected
        typical = rule.delay_extremes()
    elif not network.delay_limits:
        typical = rule.delay_extremes() if is_fixed else typical
        if learns(rule.kind.base):
            # The ranks need a `min_delay` no longer than any that the formula could give.
            if is_fixed and rule.shortest < typical.min():
                Difference.ESTIMATED_DELAYS.report()
            typical = np.append(typical, rule.shortest)
        network.are_delays_estimated |= is_by_distance and not is_fixed
    if len(typical):
        rule.longest = int(typical.max())
        network.note_delays(typical.min(), typical.max())


def _rule_keys(spec: ConnSpec, pre: End, post: End) -> Tree:
    is_fixed = spec.rule.startswith("fixed")
    if spec.make_symmetric or spec.rule in ("one_to_one", "pairwise_poisson"):
        raise ModelError(f"the rule is {spec.rule}")
    argument = spec.argument
    if isinstance(argument, Parameter) and (
        is_fixed or not isinstance(argument := native_value(argument), str | float)
    ):
        raise ModelError(f"the {_pairs.ARGUMENTS[spec.rule]} is drawn")
    keys = given(
        rule=spec.rule if argument is None else {spec.rule: argument},
        p=native_value(spec.p) if isinstance(spec.p, Parameter) else None,
        allow_autapses=None if spec.allow_autapses else False,
        allow_multapses=None if spec.allow_multapses or not is_fixed else False,
    )
    if pre.layer and post.layer:
        if len({tuple(it.extent) if it.wraps else () for it in (pre.layer, post.layer)}) > 1:
            raise ModelError("the two layers wrap differently")
        if spec.mask and not spec.mask.tree:
            raise ModelError("the mask is made of several shapes")
        if spec.is_oversized:
            raise ModelError("the mask is wider than the layer")
        if spec.mask:
            _check_edges(spec, pre, post)
            keys["mask"] = _mirrored(spec.mask.tree) if spec.use_on_source else spec.mask.tree
    return keys


def _check_edges(spec: ConnSpec, pre: End, post: End) -> None:
    """The ranks take all nodes on a mask's edge, and NEST only those that rounding leaves inside."""
    are_few = len(pre.ids) * len(post.ids) <= _MOST_PAIRS_TRIED
    if are_few and any(map(spec.mask.loses_by_rounding, _sampled_offsets(spec, pre, post))):
        raise ModelError("nodes lie on the edge of the mask")


def _warn_of_edges(spec: ConnSpec, pre: End, post: End) -> None:
    """NEST's arithmetic does not give all its synapses, since its quadtree loses more nodes on an edge."""
    assert pre.layer
    assert post.layer
    if not spec.mask.is_exact_between(pre.layer, post.layer):
        offsets = _sampled_offsets(spec, pre, post, least_pairs=_PAIRS_SEARCHED)
        if any(map(spec.mask.has_on_its_edge, offsets)):
            Difference.MASK_EDGE.report()


def _sampled_offsets(spec: ConnSpec, pre: End, post: End, least_pairs: int = 0) -> Iterator[Floats]:
    """Yield for some of the nodes that have the mask around them their offsets to all at the other end."""
    choosers, pool = (len(it.ids) for it in ((post, pre) if spec.is_around_target else (pre, post)))
    are_grids = all(it.layer and it.layer.shape is not None for it in (pre, post))
    count = max(37 if are_grids else 3, least_pairs // pool)
    for chooser in np.linspace(0, choosers - 1, min(count, choosers), dtype=int):
        yield _pairs.masked_offsets(spec, pre, post, chooser)


def _mirrored(shape: Tree) -> Tree:
    """Return the mask around a source that joins the same pairs as this one around a target."""
    [(name, keys)] = shape.items()
    opposites = {"anchor": "anchor", "lower_left": "upper_right", "upper_right": "lower_left"}
    return {name: keys | {key: np.negative(keys[it]).tolist() for key, it in opposites.items() if it in keys}}


def _cut_tails(values: Tree, kind: Kind, dt: float, count: float) -> None:
    """Bound Gaussians where NEST would fail on a draw, if it is more likely to succeed than not.

    Those are delays that round to no step, and plastic weights of the wrong sign. The networks that NEST
    does build have just the law that is left.
    """
    limits = {"delay": ("min", dt / 2)}
    if learns(kind.base):
        limits["weight"] = ("max" if float(dict(kind.params).get("Wmax", 1)) < 0 else "min", 0.0)
    for name, (side, limit) in limits.items():
        normal = values[name].get("normal") if isinstance(values[name], dict) else None
        if normal and side not in normal and not normal.get("clip"):
            below = NormalDist(normal["mean"], normal["std"]).cdf(limit)
            if count * (below if side == "min" else 1 - below) < math.log(2):
                normal[side] = limit


def _likely_extremes(value: Any, count: float) -> list[float]:
    """Return about the least and the greatest of so many draws."""
    if not isinstance(value, dict):
        return [value]
    [(family, keys)] = value.items()
    reach = NormalDist().inv_cdf(1 / count)
    ends = np.array([-np.inf, np.inf])
    if family == "exponential":
        ends = keys["mean"] * np.array([1 / count, math.log(count)])
    elif family != "uniform":
        ends = keys["mean"] + keys["std"] * np.array([reach, -reach])
    ends = keys.get("offset", 0) + keys.get("scale", 1) * (np.exp(ends) if family == "lognormal" else ends)
    # No draw lies on an upper bound itself, which would be rounded up if it is halfway between two steps.
    return list(
        np.clip(
            ends, keys.get("min", -np.inf), keys.get("max", np.inf) * (1 if keys.get("clip") else 1 - 1e-6)
        )
    )
