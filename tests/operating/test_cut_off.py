"""A live run on another host that cannot reach its store, which is then just as if the run had died."""

import json
import time
from contextlib import ExitStack

import pytest
from known_issues.bucket import Bucket, error
from known_issues.faults import calls_fail, on_host, with_patience
from known_issues.lab import FOR_EVER_MS, RANVIER, Lab, call, output, ranvier
from known_issues.models import pair


@pytest.mark.parametrize("count", [1, 2])
def test_a_run_that_is_cut_off_from_its_store_is_live_until_it_has_died(lab: Lab, count: int) -> None:
    options = ["--timeout", 2, "--machines", count, "--min-machines", count]
    machines = [lab.launch(pair(20), *options, prefix=on_host("elsewhere")) for _ in range(count)]
    lab.wait_for(lab.committed)
    with ExitStack() as cuts:
        for machine in machines:
            cuts.enter_context(calls_fail(machine, "/rename,utimensat,fcntl"))
        lab.wait_for(lambda: all(machine.says("Input/output error") for machine in machines))
        time.sleep(3)
        assert "stop it first" in call("remove", lab.store).stderr
        lab.wait_for(lambda: "is alive, but cannot write" in ranvier("status", lab.store))
        for machine in machines:
            machine.kill()
    assert json.loads(ranvier("status", lab.store, "--json"))["state"] == "stopped"
    ranvier("remove", lab.store, "--force")


def test_a_run_that_waits_for_a_full_bucket_is_not_listed_as_stopped(lab: Lab, bucket: Bucket) -> None:
    words = ["run", lab.file_of(pair(20)), "--out=s3://bucket/runs/one", "--duration", FOR_EVER_MS]
    words += ["--threads=1", "--address=127.0.0.1", "--timeout=2", "--progress=json"]
    machine = lab.start(*on_host("elsewhere"), RANVIER, *words)
    lab.wait_for(lambda: bucket.count("/log/") > 1)
    bucket.intercept = lambda method, _key: error(403, "QuotaExceeded") if method == "PUT" else None
    lab.wait_for(lambda: machine.says("full"))
    time.sleep(4)
    (run,) = json.loads(output(*with_patience(), RANVIER, "list", "s3://bucket/runs", "--json"))["runs"]
    assert run["state"] == "waiting"
