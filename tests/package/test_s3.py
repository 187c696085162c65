import os
import uuid
from pathlib import Path

import numpy as np
import pytest

import ranvier as rv

from .support import printed


@pytest.mark.skipif("RANVIER_TEST_S3" not in os.environ, reason="`make test-s3` runs this beside a real Ceph")
def test_a_run_on_s3_is_followed_read_and_continued(model: rv.Model) -> None:
    model.connect("cue", "V2/E", rv.FromArrays([0, 2], [5, 6]), weight=5000, delay=1)
    here = rv.run(model, "here", 300, threads=1)
    url = f"{os.environ['RANVIER_TEST_S3']}/{uuid.uuid4()}"
    with rv.start(model, url, 200, window=50, ranks=2, threads=1) as job:
        followed = np.concatenate([window.neurons for window in job.follow()])
    np.testing.assert_array_equal(followed, here.spikes(stop=200).neurons)
    np.testing.assert_array_equal(rv.open(url).spikes("V2", 70, 130).steps, here.spikes("V2", 70, 130).steps)
    assert [path.name for path in Path().iterdir()] == ["here"]
    np.testing.assert_array_equal(rv.open(url).model.synapses(), model.synapses())
    assert len(printed("synapses", url)[0]) == len(model.synapses().source)
    child = rv.run(rv.open(url).model, "child", 300, start_from=url, threads=1)
    np.testing.assert_array_equal(child.spikes().neurons, here.spikes(start=200).neurons)
    assert rv.run(rv.open(url).model, url, 300, threads=1).digest == here.digest
    rv.open(url).verify()
