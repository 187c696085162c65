"""Projections onto one population that have alike rules, and so share their targets' part of the state.

To make `shared_inputs.tar.gz`, run this file here with a release of numerics 9.
"""

import contextlib
import shutil
import tempfile
from pathlib import Path
from typing import Any

import ranvier as rv

Tree = dict[str, Any]
QUIET: Tree = {"threads": 1, "progress": False}
# Lazy synapses have then caught up once, and some of the targets' events have been forgotten.
SAVED_MS = 4300


def voltage_rule(mean: str = "mean_post", event: str = "V_m_post > {mean}", **keys: Any) -> Tree:
    """The source holds `pre`, and the target `post` and a running `mean` of its voltage."""
    return {
        "equations": "w : 1; dpre/dt = -pre/(20*ms) : 1; dpost/dt = -post/(30*ms) : 1",
        "on_pre": f"w += rate*({mean} + 70*mV - post*mV)/mV; pre += 1",
        "on_post": "w += rate*pre; post += 1",
        "post_update": f"{mean} += (V_m_post - {mean})*dt/(10*ms)",
        "post_event": event.format(mean=mean),
        "weights": {"min": 0, "max": 300},
        "params": {"rate": 0.01},
        **keys,
    }


def onto_cells(rules: Tree, projections: list[Tree]) -> Tree:
    """Each projection has its own sources, some of them nearly silent, and delays up to its `longest`."""
    sources = [
        {
            "name": f"in{nth}",
            "size": 6,
            "model": "poisson_source",
            "params": {"rate": [80, 60, 40, 1, 0.3, 0.1]},
        }
        for nth in range(len(projections))
    ]
    cells = {"name": "cells", "size": 3, "model": "iaf_psc_exp", "record": {"V_m": {"neurons": 3}}}
    cells["params"] = {"I_e": [300, 340, 380]}
    wired = []
    for source, keys in zip(sources, map(dict, projections), strict=True):
        delay = {"uniform": {"min": 1, "max": keys.pop("longest")}}
        ends = {"source": source["name"], "target": "cells", "rule": "all_to_all"}
        wired.append({**ends, "weight": 100, "delay": delay, "synapse_model": "own", **keys})
    return {"dt": 1, "synapse_models": rules, "populations": [cells, *sources], "projections": wired}


def half_frozen(**keys: Any) -> Tree:
    """Numerics 9 had one input for the two frozen projections, and one for the others."""
    settings = [(10, True), (30, False), (12, True), (33, False)]
    return onto_cells({"own": voltage_rule(**keys)}, [{"longest": it, "learning": on} for it, on in settings])


def spelt_otherwise() -> Tree:
    """Numerics 9 had one input for all, although one rule has an idle term and another is inhibitory."""
    rules = {
        "own": voltage_rule(),
        "idle": voltage_rule(event="V_m_post > {mean} + 0*mV"),
        "inhibitory": voltage_rule(event="V_m_post + 0*mV > {mean}", weights={"min": -300, "max": 0}),
    }
    others = [
        {"synapse_model": "idle", "longest": 70},
        {"synapse_model": "inhibitory", "longest": 20, "weight": -50},
    ]
    return onto_cells(rules, [{"longest": 3}, *others])


def mirrored() -> Tree:
    """Numerics 9 had one input for the two frozen projections, although one condition is mirrored."""
    rules = {"own": voltage_rule(), "mirrored": voltage_rule(event="{mean} < V_m_post")}
    first = {"synapse_model": "mirrored", "longest": 3, "learning": False}
    return onto_cells(rules, [first, {"longest": 3}, {"longest": 30, "learning": False}])


def lazy_neighbours() -> Tree:
    """Numerics 9 saved the events of the second projection as those of the first, which has none."""
    depressing = {
        "equations": "w : 1; dx/dt = (1 - x)/(3*second) : 1",
        "on_pre": "weight = w*x; x *= 0.5",
        "initial": "x = 1",
        "lazy": True,
    }
    neighbour = {"synapse_model": "stdp_nn_symm_synapse", "weight": 50, "longest": 5}
    return onto_cells({"own": depressing}, [{"longest": 2}, neighbour])


MODELS = {
    "half_frozen": half_frozen(),
    "lazy": half_frozen(lazy=True),
    "spelt_otherwise": spelt_otherwise(),
    "mirrored": mirrored(),
    "lazy_neighbours": lazy_neighbours(),
}

if __name__ == "__main__":
    archive = Path("shared_inputs").resolve()
    with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder):
        for name, tree in MODELS.items():
            model = rv.Model.from_dict(tree).set("populations.*.record", {"spikes": False})
            rv.run(model, name, SAVED_MS, **QUIET)
        shutil.make_archive(str(archive), "gztar", folder)
