"""Pieces of model files."""

from typing import Any

import pyarrow.parquet

Tree = dict[str, Any]


def network(populations: list[Tree], projections: list[Tree], **more: Any) -> Tree:
    return {"populations": populations, "projections": projections, **more}


def cells(name: str, size: int, **more: Any) -> Tree:
    return {"name": name, "size": size, "model": "iaf_psc_delta", **more}


def driven(name: str, size: int, **more: Any) -> Tree:
    return cells(name, size, poisson=[{"rate": 12_000, "weight": 0.15}], **more)


def synapses(source: str, target: str, indegree: int, **more: Any) -> Tree:
    rule = {"fixed_indegree": indegree}
    return {"source": source, "target": target, "rule": rule, "weight": 1e-5, "delay": 1.5, **more}


def stdp(weight: float, most: float) -> Tree:
    return {"weight": weight, "synapse_model": "stdp_synapse", "params": {"Wmax": most}}


def fast(source: str, target: str, indegree: int, **more: Any) -> Tree:
    """Weak synapses with a delay of 1 ms."""
    return synapses(source, target, indegree, weight=1e-4, delay=1.0) | more


def firing(name: str, size: int, **more: Any) -> Tree:
    """Neurons that fire at 30 Hz, each in a phase of its own."""
    initial = {"V_m": {"uniform": {"min": -70, "max": -55}}}
    return cells(name, size, model="iaf_psc_exp", params={"I_e": 400}, initial=initial, **more)


def learning(size: int, indegree: int, **more: Any) -> Tree:
    return network([firing("E", size)], [fast("E", "E", indegree, **stdp(0.1, 0.2)) | more])


def assemblies(count: int, *, are_parts: bool, size: int = 200) -> Tree:
    """Parts of one population, or else populations, with a plastic projection for each pair of them."""
    ends: list[Any]
    if are_parts:
        populations = [firing("E", size * count)]
        starts = range(0, size * count, size)
        ends = [{"population": "E", "neurons": {"start": it, "stop": it + size}} for it in starts]
    else:
        ends = [f"E{number}" for number in range(count)]
        populations = [firing(name, size) for name in ends]
    return network(populations, [fast(a, b, 2, **stdp(0.1, 0.2)) for a in ends for b in ends])


def listed(compression: str = "snappy") -> Tree:
    """A model with the synapses of `list.parquet`, which this writes."""
    table = pyarrow.table({"source": [0, 1], "target": [1, 2]})
    pyarrow.parquet.write_table(table, "list.parquet", compression=compression)
    return network([firing("E", 3)], [fast("E", "E", 0, rule={"list": "list.parquet"})])


def pair(size: int = 400, indegree: int = 20, **synapse: Any) -> Tree:
    """Two populations that depend on each other, so that two machines can share them."""
    drive = [{"rate": 8000, "weight": 25}]
    return network(
        [cells(name, size, model="iaf_psc_exp", poisson=drive) for name in "AB"],
        [synapses(a, b, indegree, weight=-10, delay=2) | synapse for a in "AB" for b in "AB"],
    )
