"""Turning a large `Connect` into rules that the ranks draw, where those give what NEST would."""

from __future__ import annotations

import math
from statistics import NormalDist
from typing import Any

import numpy as np

from ranvier import _native
from ranvier._fronts.spelling import nearest_steps
from ranvier._tree import Tree, given, to_json
from ranvier.errors import ModelError
from ranvier.nest import _coupling, _masks, _pairs
from ranvier.nest._catalog import Role, learns
from ranvier.nest._differences import Difference
from ranvier.nest._errors import refuse
from ranvier.nest._laws import native_value
from ranvier.nest._network import Network
from ranvier.nest._nodes import Part
from ranvier.nest._pairs import ConnSpec, End
from ranvier.nest._parameters import Parameter, Sites, evaluate
from ranvier.nest._syn_spec import SynSpec, law_for_ranks
from ranvier.nest._synapses import MOST_LISTED, Kind, Rule

# Up to so many synapses of a network's rules are drawn to find `min_delay` and `max_delay`.
_MOST_MEASURED = 4_000_000


class NoSynapses(Exception):
    """A rule joins no pair. As in NEST, its delay then does not count for `min_delay`."""


def add_rules(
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
    is_fixed = has_fixed_pairs(spec, *ends, expected, sample)
    if is_fixed and any(_is_formula(it.values["weight"]) for it in synapses):
        # The ranks round such weights, and a script without randomness is to give NEST's very numbers.
        if expected <= _MOST_MEASURED and len(ends[0].ids) * len(ends[1].ids) <= _masks.MOST_PAIRS_TRIED:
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
        if synapse.model.base == _coupling.DELAYED and not isinstance(own["delay"], float):
            raise ModelError("the delays of rate connections differ")
        if isinstance(ms := own["delay"], float) and (steps := network.delay_steps(ms)) != nearest_steps(
            ms, network.dt
        ):
            own["delay"] = network.ms(steps)
        varying = [
            name for name, it in synapse.values.items() if isinstance(it, Parameter) and name not in own
        ]
        kind = synapse.kind({name: law_for_ranks(network, synapse, name) for name in varying})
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
        if not (expected or rule.count):
            raise NoSynapses
        if isinstance(own["delay"], str) and network.measured_synapses + expected <= _MOST_MEASURED:
            if _has_half_steps(network, rule, synapse.values["delay"], spec, *ends):
                raise ModelError("delays lie halfway between two steps")
        elif isinstance(own["delay"], str):
            # Among random pairs, only what a sample shows can change a statistic.
            sampled = evaluate(synapse.values["delay"], sample)
            is_found = (network.nearest_steps(sampled) != network.nearest_steps(sampled * (1 + 1e-12))).any()
            if not is_found and is_fixed and has_given_positions(*ends):
                is_found = expected > _masks.MOST_PAIRS_TRIED or _has_half_steps(
                    network, rule, synapse.values["delay"], spec, *ends
                )
            if is_found:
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
        _note_delays(network, rule, steps, is_by_distance, is_fixed=is_fixed and _is_formula(delay))
    network.rules += rules


def has_fixed_pairs(spec: ConnSpec, pre: End, post: End, expected: float, sample: Sites) -> bool:
    """Tell whether a rule that the ranks can draw may leave none of its pairs to chance."""
    if spec.rule in ("fixed_indegree", "fixed_outdegree") and pre.layer:
        found = (_pairs.candidates(spec, pre, post, it) for it in _pairs.some_choosers(spec, pre, post))
        counts = {np.count_nonzero(np.broadcast_to(1 if p is None else p, it.shape) > 0) for it, p in found}
        return not isinstance(spec.argument, Parameter) and counts <= {
            1,
            1 if spec.allow_multapses else spec.argument,
        }
    if spec.rule != "pairwise_bernoulli":
        return spec.rule == "all_to_all"
    if not isinstance(spec.argument, Parameter):
        return bool(spec.argument >= 1)
    # If the sampled nodes have no partners at all, the others may still have certain ones.
    return bool(np.all(evaluate(spec.argument, sample) >= 1)) if sample.size else not expected


def has_given_positions(*ends: End) -> bool:
    """Tell whether NEST has the very same positions, since they do not come from its generator."""
    return all(it.layer and not it.layer.is_drawn for it in ends)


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


def _has_half_steps(
    network: Network, rule: Rule, delay: Parameter, spec: ConnSpec, pre: End, post: End
) -> bool:
    """The ranks round all delays up that lie halfway between two steps, and NEST only some."""
    for source, target, steps, _ in rule.pieces(None, None):
        sites = _pairs.sites(spec, pre, post, pre.ids.searchsorted(source), post.ids.searchsorted(target))
        if (network.nearest_steps(evaluate(delay, sites)) != steps).any():
            return True
    return False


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
        if not _masks.wrap_alike(pre, post):
            raise ModelError("the two layers wrap differently")
        if spec.mask:
            keys["mask"] = _masks.native_mask(spec, pre, post)
    return keys


def _cut_tails(values: Tree, kind: Kind, dt: float, count: float) -> None:
    """Bound Gaussians where NEST would fail on a draw, if it is more likely to succeed than not.

    Those are delays that round to no step, and plastic weights of the wrong sign. The networks that NEST
    does build have just the law that is left.
    """
    limits = {"delay": ("min", dt / 2)}
    if np.isfinite(kind.bounds).any():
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
