"""A script with a launcher writes its models into its store, which may be full or away for a moment."""

import subprocess
import sys
from pathlib import Path

import pytest

import ranvier as rv

PREAMBLE = """
import os, subprocess, ranvier as rv, ranvier._room as room

def say_and_make_room(text):
    print(text.partition(":")[0])
    os.unlink("disk/filler")

room.say = say_and_make_room
E = (model := rv.Model()).add_population("E", 10, params={"I_e": 400})
"""
SCRIPT = """
with rv.Simulation(model, "disk/store", launcher=["env"], address="127.0.0.1", progress=False) as s:
    s.run(10)
    subprocess.run("cat /dev/zero > disk/filler", shell=True, stderr=subprocess.DEVNULL)
    %s
    print(s.run(10).committed)
"""
LAUNCH = """
subprocess.run("cat /dev/zero > disk/filler", shell=True, stderr=subprocess.DEVNULL)
print(rv.run(model, "disk/store", 20, launcher=["env"], address="127.0.0.1", progress=False).committed)
"""
LAST_INPUTS = """
with rv.Simulation(model, "disk/store", threads=1, progress=False) as s:
    s.run(10)
    E.set(V_m=-60)
    subprocess.run("cat /dev/zero > disk/filler", shell=True, stderr=subprocess.DEVNULL)
"""
MOUNTING = 'mkdir disk && mount -t tmpfs -o size=4m disk disk && exec "$@"'
ON_SMALL_DISK = ["unshare", "--map-root-user", "--mount", "sh", "-c", MOUNTING, "sh", sys.executable, "-c"]


@pytest.mark.parametrize(
    "script",
    [SCRIPT % "pass", SCRIPT % "model.set('populations.E.params.t_ref', 3)", LAUNCH],
    ids=["stage", "new model", "launch"],
)
def test_it_waits_for_room(script: str) -> None:
    printed = subprocess.check_output([*ON_SMALL_DISK, PREAMBLE + script], text=True, timeout=300)
    assert printed.splitlines() == ["waiting for room in the store", "20.0"]


def test_it_says_that_its_last_inputs_wait_for_room() -> None:
    with subprocess.Popen(
        [*ON_SMALL_DISK, PREAMBLE + LAST_INPUTS], text=True, stderr=subprocess.PIPE
    ) as script:
        assert script.stderr
        said = script.stderr.readline()
        Path(f"/proc/{script.pid}/cwd/disk/filler").unlink()
        script.communicate(timeout=300)
    assert "the store is full" in said
    assert script.returncode == 0


def test_a_machine_reads_its_model_again_after_an_error_that_may_pass(model: rv.Model) -> None:
    model.save(file := Path("model.json").resolve())
    failing = [
        "strace",
        "-fqq",
        "-otrace",
        "-P",
        str(file),
        "-etrace=openat",
        "-einject=openat:error=EIO:when=1",
    ]
    launch = [sys.executable, "-m", "ranvier", "run", str(file), "--out=store", "--duration=1", "--threads=1"]
    subprocess.run([*failing, *launch], check=True, timeout=300)
    assert "INJECTED" in Path("trace").read_text()
