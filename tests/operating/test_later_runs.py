"""A command that was given before a run began leaves that run alone."""

import json

import pytest
from known_issues.lab import RANVIER, Lab, execute, ranvier
from known_issues.models import pair


def job(restarts: int, *words: object) -> int:
    return execute("env", "SLURM_JOB_ID=7", f"SLURM_RESTART_COUNT={restarts}", RANVIER, *words).returncode


def launch(lab: Lab, seed: int) -> list[object]:
    return lab.words(pair(20), "--seed", seed, "--overwrite", duration_ms=10)


@pytest.mark.parametrize("removes", [False, True])
def test_a_requeued_job_leaves_a_run_that_was_made_while_it_waited(lab: Lab, removes: bool) -> None:
    assert job(0, *launch(lab, 1)) == 0
    ranvier(*launch(lab, 2))
    assert job(1, *(["remove", lab.store] if removes else launch(lab, 1))) == 1
    assert json.loads(ranvier("status", lab.store, "--json"))["seed"] == 2


def test_it_replaces_its_own_runs_and_those_from_before_it(lab: Lab) -> None:
    ranvier(*launch(lab, 3))
    for restarts, seed in (1, 1), (1, 2), (2, 1), (2, 2):
        assert job(restarts, *launch(lab, seed)) == 0
