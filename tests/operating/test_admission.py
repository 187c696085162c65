"""Whoever may write a script's store can serve that script, with nothing to set up."""

import json
import os
import shutil
import tempfile
import uuid
from pathlib import Path

import pytest
from known_issues.lab import RANVIER, Lab, output, python

from .test_calling_again import BOTH, assert_ends_as_if_undisturbed, script


@pytest.mark.skipif("RANVIER_TEST_S3" not in os.environ, reason="`make test-s3` runs it")
def test_a_guest_joins_through_s3(lab: Lab) -> None:
    url = f"{os.environ['RANVIER_TEST_S3']}/{uuid.uuid4()}"
    guest = lab.start(RANVIER, "join", url, "--address=127.0.0.1")
    assert_ends_as_if_undisturbed(lab.start(*script(url, BOTH)))
    assert guest.wait() == 0


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can play another user")
@pytest.mark.parametrize("mode", [0o777, 0o755])
def test_another_user_is_a_guest_only_with_the_right_to_write(lab: Lab, mode: int) -> None:
    with tempfile.TemporaryDirectory() as name:
        (store := Path(name, "store")).mkdir()
        Path(name).chmod(0o755)
        store.chmod(mode)
        # The build may lie where other users cannot reach it.
        user = ["setpriv", "--reuid=61002", "--regid=61002", "--clear-groups", "env", "-C", name]
        guest = lab.start(*user, shutil.copy(RANVIER, name), "join", store, "--address=127.0.0.1")
        job = lab.start(*script(str(store), BOTH))
        if mode == 0o777:
            assert_ends_as_if_undisturbed(job)
            assert guest.wait() == 0
        else:
            assert guest.wait() == 1
            assert guest.says("rights"), guest.events
            assert not guest.says("serving")
        job.kill()


def test_a_launcher_s_machines_serve_one_store_after_another_and_leave_no_private_key(lab: Lab) -> None:
    """They are killed in the second store, so that new ones sign in there."""
    trials = """
        import json, os, pathlib, signal, sys, ranvier as rv
        (model := rv.Model()).add_population("E", 200, "iaf_psc_exp", params={"I_e": rv.Uniform(380, 600)})
        seen, name, options = [], sys.argv[1], json.loads(sys.argv[2])
        with rv.Simulation(model, f"{name}/0", threads=1, progress=False, **options) as simulation:
            for trial in range(1, 4):
                simulation.advance(20)
                if trial == 2:
                    os.killpg(simulation._session._machines._process.pid, signal.SIGKILL)
                seen.append(simulation.run(20).digest)
                assert not any(b"private" in it.read_bytes() for it in pathlib.Path(name).rglob("invit*"))
                simulation.reset(f"{name}/{trial}", seed=trial + 1)
        print(seen)
    """
    launcher = ["sh", "-c", '"$@" & "$@"; wait', "sh"]
    launched = output(*python(trials), "launched", json.dumps(BOTH | {"launcher": launcher}))
    assert launched == output(*python(trials), "alone", "{}")
