"""None of NEST's names is taken for a misspelling of one of ours."""

import json
import subprocess
import sys
from collections.abc import Iterator
from typing import Any

import ranvier as rv

# NEST has a process of its own, as in the other tests.
LIST_NAMES = """import json, nest
models = ["iaf_psc_exp", "iaf_psc_alpha", "iaf_psc_delta", "poisson_generator", "spike_generator"]
params = {model: list(nest.GetDefaults(model)) for model in models}
print(json.dumps({"models": nest.node_models, "rules": nest.connection_rules, "params": params}))"""


def models_in_the_words_of_nest() -> Iterator[dict[str, Any]]:
    printed = subprocess.check_output([sys.executable, "-c", LIST_NAMES], text=True)
    names, neuron = json.loads(printed.splitlines()[-1]), {"name": "A", "size": 1, "model": "iaf_psc_exp"}
    for model in names["models"]:
        yield {"populations": [{**neuron, "model": model}]}
    for rule in names["rules"]:
        yield {"populations": [neuron], "projections": [{"source": "A", "target": "A", "rule": rule}]}
    for model, keys in names["params"].items():
        ours = model.replace("generator", "source")
        yield from ({"populations": [{**neuron, "model": ours, "params": {key: 1}}]} for key in keys)


def test_no_name_of_nest_is_called_a_misspelling() -> None:
    messages = []
    for tree in models_in_the_words_of_nest():
        try:
            rv.Model.from_dict(tree)
        except rv.ModelError as error:
            messages.append(str(error))
    assert len(messages) > 150
    assert [message for message in messages if "did you mean" in message] == []
