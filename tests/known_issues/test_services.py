"""Stores that keep to what is assumed of them, and on which a command fails all the same."""

from .bucket import URL, Bucket, on_s3
from .expecting import fails_with, require_success
from .lab import FOR_EVER_MS, RANVIER, Lab, call, ranvier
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
