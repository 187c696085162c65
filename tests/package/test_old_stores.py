"""Real stores of earlier releases, which the command's tests keep."""

import csv
import re
import shutil
from pathlib import Path

import numpy as np
import pytest

import ranvier as rv

ROOT = Path(__file__).parents[2]


def old_run(store_format: int) -> rv.Run:
    shutil.copytree(ROOT / f"crates/cli/tests/old_stores/format-{store_format}/parent", "old")
    return rv.open("old")


def read_by_its_release(store_format: int, command: str) -> list[list[float]]:
    text = (ROOT / f"crates/cli/tests/old_stores/format-{store_format}/expected.txt").read_text()
    rows = text.partition(f"$ {command}\n")[2].partition("$")[0].splitlines()
    return [[float(cell) for cell in row] for row in csv.reader(rows[1:])]


@pytest.mark.parametrize("store_format", [1, 2, 3, 4, 5])
def test_an_old_run_is_read_also_once_it_is_retired_and_is_restored(store_format: int) -> None:
    old = old_run(store_format)
    new = rv.run(old.model, "old", 5, overwrite=True, threads=1, progress=False)
    [retired] = new.status()["retired"]
    for run in old, rv.open("old", run=retired["run"]), old.save("saved"), rv.restore("old"):
        spikes = run.spikes()
        assert np.c_[spikes.steps, spikes.neurons].tolist() == read_by_its_release(
            store_format, "spikes parent"
        )
    rv.remove("old", retired=[it["run"] for it in rv.open("old").status()["retired"]])
    with pytest.raises(rv.NoRunError):
        new.spikes()


def test_a_copy_of_an_old_run_s_model_has_its_synapses_under_any_name() -> None:
    old = old_run(3)
    for model in old.model.copy(), old.model.set("name", "figure 2"), old.model.set("rate_limit", 30):
        np.testing.assert_array_equal(model.synapses("E"), old.model.synapses("E"))


def test_wide_lognormal_weights_end_where_they_did_in_their_run() -> None:
    assert old_run(2).model.synapses("silent", seed=7).weight.max() == 171831.671875


@pytest.mark.parametrize("store_format", [2, 3])
def test_a_new_run_begins_with_learnt_weights_as_the_changelog_shows(store_format: int) -> None:
    old = old_run(store_format)
    assert np.transpose(old.weights()).tolist() == read_by_its_release(store_format, "weights parent")
    [recipe] = re.findall(r"```python\n(.*?)```", (ROOT / "CHANGELOG.md").read_text(), re.DOTALL)
    exec(recipe, {"rv": rv})
    began = rv.open("new").model.synapses("E")
    learnt = old.weights(projection=1)
    assert sorted(zip(*began, strict=True)) == sorted(zip(*learnt, strict=True))


@pytest.mark.parametrize("ban", ["allow_autapses", "allow_multapses"])
def test_the_changelog_s_recipe_takes_a_rule_with_a_ban(ban: str) -> None:
    model = rv.Model.from_dict(old_run(3).model.to_dict()).set(f"projections.1.{ban}", False)
    learnt = rv.run(model, "old", 5, overwrite=True, threads=1, progress=False).weights(projection=1)
    [recipe] = re.findall(r"```python\n(.*?)```", (ROOT / "CHANGELOG.md").read_text(), re.DOTALL)
    exec(recipe, {"rv": rv})
    assert sorted(rv.open("new").model.synapses("E").weight) == sorted(learnt.weight)
