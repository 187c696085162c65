"""Time rules that are written as equations against their built-in equals, on one network.

    python -m tools.benchmarks.own_rules [--seed 1] [--neurons 20000] [--threads 1] [--programs OLD NEW]

All rules learn so slowly that the network fires alike under each.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

ROOT = Path(__file__).parents[2]
SLOW, HEAVIEST = 1e-9, 1e4
PAIR = "w : 1; dk/dt = -k/(20*ms) : 1; dm/dt = -m/(20*ms) : 1"


def own(equations: str, on_pre: str, on_post: str) -> dict[str, Any]:
    return {
        "equations": equations,
        "on_pre": on_pre,
        "on_post": on_post,
        "weights": {"min": 0, "max": HEAVIEST},
        "params": {"A": SLOW},
    }


OWN_MODELS = {
    "own_pair": own(PAIR, "w -= A*w*m; k += 1", f"w += A*({HEAVIEST} - w)*k; m += 1"),
    "own_power_law": own(PAIR, "w -= A*w*m; k += 1", "w += A*w**0.4*k; m += 1"),
    "own_triplet": own(
        f"{PAIR}; dr/dt = -r/(101*ms) : 1; do/dt = -o/(110*ms) : 1",
        "w -= A*m*(1 + r); k += 1; r += 1",
        "w += A*k*(1 + o); m += 1; o += 1",
    ),
}
TRIPLET = dict.fromkeys(["Aplus", "Aminus", "Aplus_triplet", "Aminus_triplet"], SLOW)
PARAMS: dict[str, dict[str, float]] = {
    "stdp_synapse": {"Wmax": HEAVIEST, "lambda": SLOW},
    "own_pair": {},
    "stdp_pl_synapse_hom": {"Wmax": HEAVIEST, "lambda": SLOW},
    "own_power_law": {},
    "stdp_triplet_synapse": {"Wmax": HEAVIEST, **TRIPLET},
    "own_triplet": {},
    "stdp_nn_symm_synapse": {"Wmax": HEAVIEST, "lambda": SLOW},
    "stdp_nn_restr_synapse": {"Wmax": HEAVIEST, "lambda": SLOW},
    "stdp_dopamine_synapse": {"Wmax": HEAVIEST, "A_plus": SLOW, "A_minus": SLOW},
}


def model(rule: str, seed: int, neurons: int) -> dict[str, Any]:
    family = [sys.executable, str(ROOT / "examples/family.py"), str(seed), "--learning"]
    network: dict[str, Any] = json.loads(subprocess.check_output([*family, f"--neurons={neurons}"]))
    network["synapse_models"] = OWN_MODELS
    network["populations"].append(
        {"name": "dopamine", "size": 1, "model": "poisson_source", "params": {"rate": 2}}
    )
    for projection in (it for it in network["projections"] if "synapse_model" in it):
        projection |= {"synapse_model": rule, "params": PARAMS[rule]}
        if "dopamine" in rule:
            projection["modulator"] = "dopamine"
    return network


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--neurons", type=int, default=20_000)
    parser.add_argument("--threads", default="1")
    parser.add_argument("--duration", default="2000", help="in ms")
    parser.add_argument("--rules", nargs="+", default=list(PARAMS), choices=PARAMS)
    parser.add_argument("--programs", nargs="+", default=[str(ROOT / "target/release/ranvier")])
    arguments = parser.parse_args()
    options = ["--threads", arguments.threads, "--duration", arguments.duration, "--json", "--progress=none"]
    print("rule, program; seconds in all, for synapses, for commits; MiB; million events")
    for rule in arguments.rules:
        network = json.dumps(model(rule, arguments.seed, arguments.neurons))
        for nth, program in enumerate(arguments.programs):
            with tempfile.TemporaryDirectory() as folder:
                Path(folder, "model.json").write_text(network)
                command = [program, "run", f"{folder}/model.json", "--out", f"{folder}/store", *options]
                run = json.loads(subprocess.check_output(command))
            seconds = " ".join(f"{run[key]:6.2f}" for key in ("wall_s", "deliver_s", "commit_s"))
            sizes = f"{run['peak_rss_mib']:5.0f} {run['synaptic_events'] / 1e6:5.0f}"
            print(f"{rule:22} {nth} {seconds} {sizes}", flush=True)


if __name__ == "__main__":
    main()
