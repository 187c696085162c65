"""A script with a launcher writes its models into its store, which may be full for a moment."""

import subprocess
import sys

import pytest

SCRIPT = """
import os, subprocess, ranvier as rv, ranvier._room as room

def say_and_make_room(text):
    print(text.partition(":")[0])
    os.unlink("disk/filler")

room.say = say_and_make_room
E = (model := rv.Model()).add_population("E", 10, params={"I_e": 400})
with rv.Simulation(model, "disk/store", launcher=["env"], address="127.0.0.1", progress=False) as s:
    s.run(10)
    subprocess.run("cat /dev/zero > disk/filler", shell=True, stderr=subprocess.DEVNULL)
    %s
    print(s.run(10).committed)
"""


@pytest.mark.parametrize("call", ["pass", "model.set('populations.E.params.t_ref', 3)"])
def test_it_waits_for_room(call: str) -> None:
    mounting = 'mkdir disk && mount -t tmpfs -o size=4m disk disk && exec "$@"'
    command = ["unshare", "--map-root-user", "--mount", "sh", "-c", mounting, "sh", sys.executable, "-c"]
    printed = subprocess.check_output([*command, SCRIPT % call], text=True, timeout=300)
    assert printed.splitlines() == ["waiting for room in the store", "20.0"]
