"""Stores that keep to what is assumed of them, and on which a command fails all the same."""

import json

from .bucket import URL, Bucket, on_s3
from .expecting import fails_with, require, require_success
from .lab import FOR_EVER_MS, RANVIER, Lab, call, ranvier, within
from .models import learning


@fails_with("is_live", True, control=False)
def test_a_slow_reader_gets_the_weights_of_a_live_run(lab: Lab, bucket: Bucket, is_live: bool) -> None:
    """Each commit deletes the state before it, and `Snapshot::take` gives up after 30 s."""
    ranvier(*on_s3(lab, learning(20, 5), 5))
    machine = lab.start(RANVIER, *on_s3(lab, learning(20, 5), FOR_EVER_MS if is_live else 5))

    def take_ten_commits(method: str, key: str) -> None:
        if method == "GET" and "/state/" in key:
            last = bucket.count("/log/") + 10
            lab.wait_for(
                lambda: key not in bucket.objects or bucket.count("/log/") >= last or not machine.is_alive()
            )

    lab.wait_for(lambda: bucket.count("/spikes/") > 1 or not machine.is_alive())
    bucket.intercept = take_ten_commits
    done = call("weights", URL, "--digest")
    require_success(done, "faster than they can be fetched")


@fails_with("delay_s", 90, control=1)
def test_a_stop_waits_for_a_slow_part(lab: Lab, bucket: Bucket, delay_s: float) -> None:
    """The store takes so long for each part of the state, and answers all other calls at once."""
    launch = ["run", lab.file_of(learning(20, 5)), "--out", URL, "--threads=1", "--address=127.0.0.1"]
    machine = lab.start(
        RANVIER, *launch, "--duration", FOR_EVER_MS, "--window", FOR_EVER_MS, "--progress=json"
    )

    def delay(method: str, key: str) -> None:
        if method == "PUT" and "/state/" in key:
            within(delay_s, lambda: not machine.is_alive())

    bucket.intercept = delay
    lab.wait_for(machine.reached_ms)
    machine.process.terminate()
    assert machine.wait() == 75, machine.last_words()
    require(json.loads(ranvier("status", URL, "--json"))["committed_ms"] > 0, machine.last_words())
