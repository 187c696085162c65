"""Removals that take more than they should, since the store has changed under them."""

import pytest

from .bucket import Answer, Bucket, error
from .expecting import fails_with, require, require_success
from .faults import with_patience
from .lab import RANVIER, Lab, call, execute, ranvier
from .models import pair

URL = "s3://bucket/runs/one"
PRUNE = ["prune", "s3://bucket/runs", "--state=finished", "--delete"]


def launch(lab: Lab, *options: object) -> None:
    ranvier("run", lab.file_of(pair(20)), "--out", URL, "--threads=1", "--timeout=600", *options)


@fails_with("arrives", True, control=False)
def test_a_prune_that_was_killed_leaves_a_run_that_is_extended_later(
    lab: Lab, bucket: Bucket, arrives: bool
) -> None:
    """Only a removal itself takes its record back, which does not say how long the run was."""
    launch(lab, "--duration=5")
    put, held = bucket.put, dict[str, bytes]()

    def hold_back(key: str, body: bytes, must_be_new: bool) -> Answer:
        if "/run-log/" not in key:
            return put(key, body, must_be_new)
        held[key] = body
        return error(504, "GatewayTimeout")

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(bucket, "put", hold_back)
        prune = lab.start(RANVIER, *PRUNE)
        lab.wait_for(lambda: held)
        prune.kill()
        launch(lab, "--duration=10", "--note=figure 2")
        bucket.objects |= held if arrives else {}
        require_success(call("status", URL), "there is no run")


@fails_with("is_retired_again", True, control=False)
def test_a_slow_prune_spares_a_retired_run_that_has_since_got_a_note(
    lab: Lab, bucket: Bucket, is_retired_again: bool
) -> None:
    """`unless_used` watches only the current run."""
    for seed in 1, 2:
        launch(lab, "--duration=5", "--overwrite", "--seed", seed)

    def extend_meanwhile(method: str, key: str) -> None:
        if method == "DELETE" and key.endswith(".none"):
            bucket.intercept = lambda _method, _key: None
            launch(lab, "--duration=10", "--overwrite", "--seed=1", "--note=figure 2")
            if is_retired_again:
                launch(lab, "--duration=5", "--overwrite", "--seed=2")

    bucket.intercept = extend_meanwhile
    execute(*with_patience(), RANVIER, *PRUNE)
    require("figure 2" in call("status", URL, "--json").stdout, "that run was deleted")
