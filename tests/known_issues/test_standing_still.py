"""Commands that wait for what does not come, or give up what they could do."""

from pathlib import Path

import pytest

from .expecting import fails_with, require
from .lab import PATIENCE_S, Lab, execute, within
from .models import fast, firing, network, pair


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
