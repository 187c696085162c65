"""Commands that wait for what does not come, or give up what they could do."""

import fcntl
import os
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest

from .expecting import fails_with, require
from .faults import with_library
from .lab import PATIENCE_S, RANVIER, Lab, execute, within
from .models import fast, firing, network, pair


@fails_with("is_full", True, control=False)
def test_a_command_that_fails_ends_although_nobody_reads_its_stderr(is_full: bool) -> None:
    """The error is written directly."""
    reader, writer = os.pipe()
    os.write(writer, b" " * fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ) * is_full)
    with subprocess.Popen([RANVIER, "run", "missing.json", "--duration", "1"], stderr=writer) as command:
        # A run waits 20 s for the reader of its last words. On a full pipe, no wait is long enough here.
        with suppress(subprocess.TimeoutExpired):
            command.wait(25 if is_full else PATIENCE_S)
        code = command.poll()
        command.kill()
    os.close(reader)
    os.close(writer)
    require(code is not None, "it still waits")
    assert code == 1


@fails_with("kept", [], control=["--keep-state-at", 1])
def test_a_run_that_needs_two_machines_is_forked_on_two(
    lab: Lab, monkeypatch: pytest.MonkeyPatch, kept: list[object]
) -> None:
    """`recompute` has one machine compute a state that was not kept."""
    delay = {"uniform": {"min": 1, "max": 20}}
    model = network([firing("E", 100_000)], [fast("E", "E", 1000, delay=delay)])
    options = ["--machines", 2, "--min-machines", 2, "--synapses", "drawn", "--timeout", 60]
    whole_mib = lab.plan(model, "--threads", 1, "--synapses", "drawn")["memory_per_rank_mib"]
    monkeypatch.setenv("SLURM_CPUS_ON_NODE", "1")
    monkeypatch.setenv("SLURM_MEM_PER_NODE", str(round(0.75 * whole_mib)))
    machines = [lab.launch(model, *options, *kept, duration_ms=2) for _ in range(2)]
    assert [it.wait() for it in machines] == [0, 0], machines[0].last_words()

    parent, lab.store = lab.store, lab.folder / "fork"
    machines = [lab.launch(model, *options, "--from", f"{parent}@1", duration_ms=2) for _ in range(2)]
    codes = [it.wait() for it in machines]
    require(not machines[0].says("cannot be computed again"), machines[0].last_words())
    assert codes == [0, 0], machines[0].last_words()


# While the file `no-thread` exists, the next thread that a rank asks for is refused.
NO_THREAD_AT_FIRST = """
    #define _GNU_SOURCE
    #include <dlfcn.h>
    #include <errno.h>
    #include <unistd.h>

    int pthread_create(void *thread, void *attributes, void *start, void *argument) {
        int (*create)(void *, void *, void *, void *) = dlsym(RTLD_NEXT, "pthread_create");
        int is_rank = getpid() != getsid(0);
        return is_rank && !unlink("no-thread") ? EAGAIN : create(thread, attributes, start, argument);
    }
"""


@fails_with("is_short", True, control=False)
def test_a_machine_outlasts_a_passing_shortage_of_threads(lab: Lab, is_short: bool) -> None:
    """A process that the system refuses is asked for again, but not a thread."""
    if is_short:
        Path("no-thread").touch()
    machine = lab.launch(pair(20), duration_ms=1, prefix=with_library(NO_THREAD_AT_FIRST))
    code = machine.wait()
    assert not Path("no-thread").exists()
    require(code == 0 or not machine.says("cannot start a rank"), machine.last_words())
    assert code == 0, machine.last_words()


@fails_with("parent", "store@50", control="store@100")
def test_a_fork_says_that_it_waits_for_a_full_disk(lab: Lab, parent: str) -> None:
    """`recompute` drops the reasons for which the store makes it wait."""
    Path("disk").mkdir()
    filling = 'mount -t tmpfs -o size=64k none disk && { cat /dev/zero >disk/fill 2>&-; exec "$@"; }'
    mounted = ["unshare", "--map-root-user", "--mount", "sh", "-c", filling, "sh"]
    if execute(*mounted, "true").returncode:
        pytest.skip("this takes user namespaces")
    lab.run(pair(20), duration_ms=100)
    lab.store, calls = Path("disk/fork"), Path("calls")
    calls.touch()
    fork = lab.launch(pair(20), "--from", parent, prefix=[*mounted, "strace", "-fZ", "-o", "calls"])
    lab.wait_for(lambda: fork.says("the store is full") or calls.read_text().count("ENOSPC") > 3)
    # A fork that computes its state never says so, and so need not take all our patience.
    require(
        within(5 if fork.says("was not kept") else PATIENCE_S, lambda: fork.says("is full")),
        fork.last_words(),
    )
