"""Run a Ranvier model file in NEST 3, and print a summary as one JSON object.

Where NEST departs from docs/model-format.md:
- A generator's events take a delay to arrive, so Poisson input that should start at 0 starts one
  shortest delay late. Later starts are exact.
- A poisson_source is a parrot neuron, which can fire twice in a step.
- A model without I_e gets its currents from devices, so they too start one shortest delay late at 0.
- A model's own neuron_models cannot be run.
- fixed_total_number cannot ban multapses.
- There is no gamma distribution, and a list takes no distribution.
- A formula of distance is read as Python, so run only models that you trust. A delay must be shortest at 0.
- All spikes are kept in memory, and nothing is saved: the times include no writes to disk.
"""

import argparse
import json
import math
import os
import resource
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import reduce
from itertools import pairwise
from operator import add
from pathlib import Path
from typing import Any

import numpy as np

from tools.simulators.activity import Json, Spikes, Voltages, load_model, populations

os.environ.setdefault("PYNEST_QUIET", "1")
import nest

from tools.simulators import nest_space

NAMED_RECEPTORS = {"AMPA": 1, "GABA": 2, "NMDA": 3}
SHORT_TERM_MODELS = ("tsodyks_synapse", "tsodyks2_synapse", "bernoulli_synapse")
# NEST's compact synapse addresses fewer than 65,535 nodes on a thread.
MOST_COMPACT_NODES = 65_000
# NEST hands each synapse to Python by itself, which is too slow for all of a large network.
MOST_READ_TARGETS = 100


def parameter(value: Json | float | str) -> Any:
    """A number, a distribution or a formula of distance, in NEST's form."""
    if isinstance(value, str):
        return nest_space.formula(value)
    if isinstance(value, dict) and "formula" in value:
        return nest_space.formula(value["formula"], parameter(value["draw"]))
    if not isinstance(value, dict):
        return value if isinstance(value, bool) else float(value)
    ((kind, keys),) = value.items()
    low, high = float(keys.get("min", -math.inf)), float(keys.get("max", math.inf))
    if kind == "uniform":
        return nest.random.uniform(low, high)
    arguments = [float(keys[key]) for key in ("mean", "std") if key in keys]
    drawn = getattr(nest.random, kind)(*arguments)
    scale = float(keys.get("scale", 1)) * (-1 if keys.get("negative") else 1)
    if scale != 1:
        drawn = drawn * scale
    if "offset" in keys:
        drawn = drawn + float(keys["offset"])
    if keys.get("clip"):
        return nest.math.min(nest.math.max(drawn, low), high)
    return nest.math.redraw(drawn, low, high) if keys.keys() & {"min", "max"} else drawn


RULE_ARGUMENTS: dict[str, tuple[str, Callable[[Any], Any]]] = {
    "fixed_total_number": ("N", int),
    "fixed_indegree": ("indegree", int),
    "fixed_outdegree": ("outdegree", int),
    "pairwise_bernoulli": ("p", parameter),
}


def is_list_in(model: str, parameter: str) -> bool:
    """Whether one neuron has several values of this parameter."""
    return isinstance(nest.GetDefaults(model).get(parameter), np.ndarray)


def receptor(table: Json) -> Json:
    """What a projection or a drive adds to NEST's description of its synapses."""
    if "receptor" not in table:
        return {}
    number = NAMED_RECEPTORS.get(table["receptor"], table["receptor"])
    return {"synapse_model": "static_synapse", "receptor_type": number}


def has_own_current(population: Json) -> bool:
    return population["model"].endswith("_source") or "I_e" in nest.GetDefaults(population["model"])


def list_columns(projection: Json) -> dict[str, Any]:
    """A connection list, with the projection's constants in the place of missing columns."""
    import pyarrow.parquet  # Only here, so that it adds nothing to the memory of other models.

    table = pyarrow.parquet.read_table(projection["rule"]["list"])
    constants = {key: np.full(len(table), float(projection.get(key, 0))) for key in ("weight", "delay")}
    return constants | {name: table[name].to_numpy() for name in table.column_names}


def shortest_delay_ms(projection: Json) -> float:
    if "list" in projection["rule"]:
        return float(list_columns(projection)["delay"].min())
    delay = projection["delay"]
    if isinstance(delay, str):
        return nest_space.at_no_distance(delay)
    return float(next(iter(delay.values())).get("min", 0) if isinstance(delay, dict) else delay)


class Network:
    """A model, built in NEST's kernel, which holds one at a time."""

    def __init__(self, model: Json, layers: Json, threads: int, seed: int, deliver_interval: int = 1) -> None:
        self.deliver_interval = deliver_interval
        self.model, self.layers, self.dt_ms = model, layers, float(model["dt"])
        # Devices get the network's shortest delay, so that they do not make NEST exchange more often.
        shortest_ms = min(map(shortest_delay_ms, model["projections"]), default=1.0)
        self.lead_steps = max(1, int(shortest_ms / self.dt_ms + 0.5))

        nest.ResetKernel()
        nest.verbosity = nest.VerbosityLevel.ERROR
        tics = next(10**n for n in range(3, 7) if math.isclose(x := self.dt_ms * 10**n, round(x)))
        nest.set(tics_per_ms=tics, resolution=self.dt_ms, local_num_threads=threads, rng_seed=seed)
        # Populations come first, so that NEST's number for a neuron is ours plus one.
        self.nodes = {population["name"]: self._create(population) for population in model["populations"]}
        self.synapse_models = self._choose_synapse_models(threads)
        self.plastic: list[tuple[str, Any]] = []
        for projection in model["projections"]:
            self._connect(projection)
        self.synapses = int(nest.num_connections)

        self.recorder = nest.Create("spike_recorder", params={"time_in_steps": True})
        self.meters: defaultdict[str, list[Any]] = defaultdict(list)
        for population in model["populations"]:
            self._attach_devices(population)
        nest.Prepare()

    def _create(self, population: Json) -> Any:
        kind, size, params = population["model"], int(population["size"]), population.get("params", {})
        layer = self.layers.get(population["name"])
        where = {"positions": layer} if layer else {"n": size}
        if kind == "poisson_source":
            return nest.Create("parrot_neuron", **where)
        if kind == "spike_source":
            trains = [sorted(map(float, times)) for times in params["times"]]
            each = [{"spike_times": train, "allow_offgrid_times": True} for train in trains]
            # Unlike a generator, this is a node of the network, from which plastic synapses may start.
            is_plastic = any(
                population["name"] in (it["source"], it.get("modulator")) and "synapse_model" in it
                for it in self.model["projections"]
            )
            return nest.Create("spike_train_injector" if is_plastic else "spike_generator", size, each)
        # NEST wants lists that belong together in one call, and must not deal them out to the neurons.
        lists = {
            key: [float(item) for item in value] for key, value in params.items() if is_list_in(kind, key)
        }
        flags = {key: value for key, value in params.items() if isinstance(value, bool)}
        nodes = nest.Create(kind, **where)
        if lists or flags:
            nodes.set([lists | flags] * size)
        values = {key: value for key, value in params.items() if key not in lists} | population.get(
            "initial", {}
        )
        nodes.set({key: it if isinstance(it, list) else parameter(it) for key, it in values.items()})
        return nodes

    def _choose_synapse_models(self, threads: int) -> dict[str, str]:
        """By source: the compact one wherever NEST allows it. Every thread has a copy of each device."""
        everyone = self.model["populations"]
        devices = {each["name"] for each in everyone if each["model"] == "spike_source"}
        nodes_of_thread = sum(
            each["size"] // (1 if each["name"] in devices else threads) + 2 + len(each.get("poisson", []))
            for each in everyone
        )
        compact = "static_synapse_hpc" if nodes_of_thread < MOST_COMPACT_NODES else "static_synapse"
        return {name: "static_synapse" if name in devices else compact for name in self.nodes}

    def _copy_synapse_model(self, projection: Json, static: str) -> str:
        """A model with the projection's parameters, which is compact if its `static` one would be."""
        kind, name = projection["synapse_model"], f"plastic_{len(self.plastic)}"
        params = {key: float(value) for key, value in projection.get("params", {}).items()}
        if kind == "stdp_pl_synapse_hom":
            params.pop("Wmax", None)
        elif "Wmax" in params:
            params["weight"] = params["Wmax"]  # NEST wants the same sign even of the default weight.
        if "modulator" in projection:
            params["volume_transmitter"] = transmitter = nest.Create(
                "volume_transmitter", params={"deliver_interval": self.deliver_interval}
            )
            delay = {"delay": float(projection.get("modulator_delay", 1))}
            nest.Connect(self.nodes[projection["modulator"]], transmitter, syn_spec=delay)
        nest.CopyModel(f"{kind}_hpc" if static.endswith("_hpc") else kind, name, params)
        self.plastic.append(
            (
                name,
                self.nodes[projection["target"]][
                    : min(MOST_READ_TARGETS, len(self.nodes[projection["target"]]))
                ],
            )
        )
        return name

    def _connect(self, projection: Json) -> None:
        sources, targets = (np.atleast_1d(projection[end]) for end in ("source", "target"))
        source, target = (reduce(add, (self.nodes[name] for name in end)) for end in (sources, targets))
        rule, synapse = projection["rule"], {"synapse_model": self.synapse_models[sources[0]]}
        synapse |= receptor(projection)
        if projection.get("synapse_model") in SHORT_TERM_MODELS:
            params = {key: parameter(value) for key, value in projection.get("params", {}).items()}
            synapse |= {"synapse_model": projection["synapse_model"], **params}
        elif "synapse_model" in projection:
            synapse["synapse_model"] = self._copy_synapse_model(projection, synapse["synapse_model"])
        if "list" in rule:
            columns = list_columns(projection)
            sources = np.asarray(source.tolist())[columns.pop("source")]
            targets = np.asarray(target.tolist())[columns.pop("target")]
            nest.Connect(sources, targets, "one_to_one", synapse | columns)
            return
        spec = {flag: projection.get(flag, True) for flag in ("allow_autapses", "allow_multapses")}
        if isinstance(rule, str):
            spec["rule"] = rule
        else:
            ((spec["rule"], number),) = rule.items()
            argument, convert = RULE_ARGUMENTS[spec["rule"]]
            spec[argument] = convert(number)
        if "p" in projection:
            spec["p"] = parameter(projection["p"])
        if "mask" in projection:
            spec["mask"] = nest_space.mask(projection["mask"])
            spec |= {"rule": "pairwise_bernoulli", "p": 1.0} if rule == "all_to_all" else {}
        values = {key: parameter(projection[key]) for key in ("weight", "delay")}
        nest.Connect(source, target, spec, synapse | values)

    def _attach_devices(self, population: Json) -> None:
        nodes, delay = self.nodes[population["name"]], {"delay": self.lead_steps * self.dt_ms}
        synapse = delay | {"synapse_model": self.synapse_models[population["name"]]}
        is_source = population["model"] == "poisson_source"
        for drive in [population["params"]] if is_source else population.get("poisson", []):
            # Drawn once, so that a neuron keeps its weight when the rate changes.
            weight = parameter(drive.get("weight", 1))
            if not isinstance(weight, float):
                weight = np.array([[weight.GetValue()] for _ in range(len(nodes))])
            for generator in self._generators(drive):
                nest.Connect(generator, nodes, syn_spec=synapse | receptor(drive) | {"weight": weight})
        nest.Connect(nodes, self.recorder, syn_spec=synapse)
        for variable, trace in population.get("record", {}).items():
            if variable == "spikes":
                continue
            chosen, interval_ms = trace["neurons"], float(trace.get("interval", self.dt_ms))
            traced = nodes[sorted(chosen)] if isinstance(chosen, list) else nodes[: min(chosen, len(nodes))]
            meter = nest.Create(
                "multimeter",
                params={"record_from": [variable], "interval": interval_ms, "time_in_steps": True},
            )
            nest.Connect(meter, traced, syn_spec=delay)
            self.meters[variable].append(meter)
        for current in population.get("currents", []) if not has_own_current(population) else []:
            source = {"amplitude": float(current["amplitude"]), **self._early_span(current, self.lead_steps)}
            nest.Connect(nest.Create("dc_generator", params=source), nodes, syn_spec=delay)

    def _first_step(self, ms: float) -> float:
        """How many steps begin before a time."""
        return math.ceil(ms / self.dt_ms - 1e-6) if math.isfinite(ms) else ms

    def _early_span(self, span: Json, by_steps: int) -> Json:
        """The start and the stop of a device, earlier by the time that its events travel."""
        steps = {
            key: self._first_step(span[key])
            for key in ("start", "stop")
            if math.isfinite(span.get(key, math.inf))
        }
        return {key: max(0, step - by_steps) * self.dt_ms for key, step in steps.items()}

    def _generators(self, drive: Json) -> Iterator[Any]:
        """One for each span of constant rate, started early by the time that its events travel."""
        rate = drive["rate"] if isinstance(drive["rate"], dict) else {"times": [0], "values": [drive["rate"]]}
        for (start, stop), hz in zip(pairwise([*rate["times"], math.inf]), rate["values"], strict=True):
            span = {
                "start": max(start, drive.get("start", 0)),
                "stop": min(stop, drive.get("stop", math.inf)),
            }
            if hz > 0 and span["start"] < span["stop"]:
                yield nest.Create(
                    "poisson_generator",
                    params={"rate": float(hz), **self._early_span(span, self.lead_steps + 1)},
                )

    def run(self, steps: int) -> None:
        """Step currents are changes to I_e, which unlike a dc_generator are exact from time 0."""
        changes: defaultdict[float, list[tuple[Any, float]]] = defaultdict(list)
        for population in filter(has_own_current, self.model["populations"]):
            for current in population.get("currents", []):
                nodes, amplitude_pa = self.nodes[population["name"]], current["amplitude"]
                changes[self._first_step(current.get("start", 0))].append((nodes, amplitude_pa))
                changes[self._first_step(current.get("stop", math.inf))].append((nodes, -amplitude_pa))
        for start, stop in pairwise(sorted({0, steps, *(step for step in changes if step < steps)})):
            for nodes, change_pa in changes[start]:
                nodes.set([{"I_e": float(pa + change_pa)} for pa in np.atleast_1d(nodes.I_e)])
            nest.Run((stop - start) * self.dt_ms)

    def finish(self, steps: int) -> tuple[Spikes, dict[str, Voltages]]:
        """All that was recorded through `steps`."""
        if self.meters:
            nest.Run(2 * nest.min_delay)  # A multimeter lags behind.
        nest.Cleanup()

        def columns(devices: list[Any], *names: str) -> list[Any]:
            events = [device.events for device in devices]
            step, sender, *rest = (
                np.concatenate([[], *(each[name] for each in events)])
                for name in ("times", "senders", *names)
            )
            order = np.lexsort((sender, step))[: np.count_nonzero(step <= steps)]
            return [column[order] for column in (step.astype(np.int64), sender.astype(np.int64) - 1, *rest)]

        spikes = Spikes.of_run(self.model, steps * self.dt_ms, *columns([self.recorder]))
        return spikes, {name: Voltages(*columns(self.meters[name], name)) for name in {"V_m", *self.meters}}

    def listing(self) -> dict[str, Any]:
        """The synapses between neurons, in the columns of `ranvier synapses`."""
        neurons = nest.NodeCollection(
            np.concatenate([nodes.tolist() for nodes in self.nodes.values()]).tolist()
        )
        found = nest.GetConnections(neurons, neurons).get(["source", "target", "weight", "delay"])
        return {key: np.asarray(column) - (key in ("source", "target")) for key, column in found.items()}

    def weights(self) -> dict[str, Any]:
        """Plastic synapses onto the first targets of each projection, as `ranvier weights` has them."""
        keys, tables = ["source", "target", "weight", "delay"], []
        for name, targets in self.plastic:
            found = nest.GetConnections(target=targets, synapse_model=name).get(keys)
            table = np.array([np.atleast_1d(found[key]) - (key in keys[:2]) for key in keys])
            tables.append(table[:, np.lexsort(table[[3, 0, 1]])])
        return dict(zip(keys, np.hstack(tables), strict=True))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("model", type=Path)
    parser.add_argument("--duration", type=float, required=True, metavar="MS")
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--seed", type=int, default=1, help="1 or more")
    parser.add_argument("--deliver-interval", type=int, default=1, help="of the volume transmitters")
    for what in ("spikes", "voltages", "synapses", "weights"):
        parser.add_argument(
            f"--{what}", type=Path, metavar="FILE.npz", help=f"save the columns of `ranvier {what}`"
        )
    parser.add_argument("--samples", type=Path, metavar="FILE.npz", help="save the values of each variable")
    return parser.parse_args()


def main() -> None:
    """The summary's keys mean what they do in that of `ranvier run`."""
    args = parse_arguments()
    model = load_model(args.model)
    layers, launched = nest_space.layers(args.model, model), time.perf_counter()
    network, steps = (
        Network(model, layers, args.threads, args.seed, args.deliver_interval),
        round(args.duration / model["dt"]),
    )
    built = time.perf_counter()
    network.run(steps)
    wall_s = time.perf_counter() - built
    peak_rss_mib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024

    spikes, samples = network.finish(steps)
    if args.spikes:
        np.savez_compressed(args.spikes, step=spikes.step, neuron=spikes.neuron)
    if args.voltages:
        np.savez(args.voltages, **vars(samples["V_m"]))
    if args.samples:
        np.savez(args.samples, **{name: each.v_m_mv for name, each in samples.items()}, allow_pickle=False)
    if args.synapses:
        np.savez(args.synapses, **network.listing())
    if args.weights:
        np.savez(args.weights, **network.weights())
    rates_hz = spikes.rates_hz()
    summary = {
        "simulator": f"NEST {nest.__version__}",
        "synapses": network.synapses,
        "spikes": len(spikes),
        "rates_hz": {
            name: rates_hz[each.start : each.stop].mean() for name, each in populations(model).items()
        },
        "build_s": built - launched,
        "wall_s": wall_s,
        "wall_s_per_bio_s": wall_s / args.duration * 1000,
        "peak_rss_mib": peak_rss_mib,
    }
    print(json.dumps(summary))


if __name__ == "__main__":
    main()
