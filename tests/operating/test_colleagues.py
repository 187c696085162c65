"""What comes with a colleague's store or model."""

import os
from pathlib import Path

import pytest
from known_issues.lab import RANVIER, Lab, execute, python, ranvier
from known_issues.models import cells, network, pair


def test_a_link_in_an_unpacked_store_does_not_publish_a_private_file(
    lab: Lab, monkeypatch: pytest.MonkeyPatch
) -> None:
    token = "0123456789" * 4
    Path("token").write_text(f"{token}\n")
    lab.run(network([cells("E", 1)], []), duration_ms=1)
    monkeypatch.chdir(lab.store)
    for name in "objects", "refs":
        Path(".git", name).mkdir(parents=True)
    Path(".git/HEAD").symlink_to("../../token")
    ranvier("run", ".", "--out", ".", "--duration", 2, "--threads", 1)
    assert token not in ranvier("status", ".", "--json")


def test_a_population_s_name_is_no_formula_in_csv(lab: Lab) -> None:
    named = [cells(name, 1, record={"rate": {"mean": "spikes"}}) for name in ("=1+2", "E")]
    lab.run(network(named, []), duration_ms=2)
    assert ranvier("signal", lab.store, "rate").splitlines()[0] == "step,time_ms,'=1+2,E"


@pytest.mark.parametrize("mode", [0o700, 0o777])
def test_in_a_container_nothing_is_written_through_a_link_of_unknown_owner(lab: Lab, mode: int) -> None:
    """There, root and all colleagues are one user, so any but ours stands for them."""
    container = ["unshare", "--map-root-user", RANVIER]
    if os.geteuid() != 0 or execute(*container, "--version").returncode:
        pytest.skip("this takes root and user namespaces")
    lab.run(pair(20), duration_ms=1)
    (private := lab.folder / "private").mkdir()
    private.chmod(mode)
    Path("link").symlink_to("private")
    os.lchown("link", 61_001, 61_001)
    launch = [lab.file_of(pair(20)), "--duration=1", "--out"]
    for words, name in [
        (["run", *launch], "run"),
        (["sweep", *launch], "sweep"),
        (["report", lab.store], "page.html"),
    ]:
        refused = execute(*container, *words, f"link/{name}")
        assert refused.returncode != 0
        assert f"if you mean {private}" in refused.stderr
        assert not (private / name).exists()
        assert execute(*container, *words, private / name).returncode == 0
    piped = execute("bash", "-c", '"$@" >(cat > piped.html); wait $!', "-", *container, "report", lab.store)
    assert "this container" not in piped.stderr


@pytest.mark.skipif(os.geteuid() != 0, reason="only root makes links for others")
@pytest.mark.parametrize("link", ["shared", "shared/spikes-2-0.dat", "shared/nodes.txt"])
def test_no_file_of_a_nest_script_is_written_through_a_colleague_s_link(link: str) -> None:
    Path("private").mkdir(0o700)
    for name in "spikes-2-0.dat", "nodes.txt":
        Path("private", name).write_text("mine")
    Path(link).parent.mkdir(exist_ok=True)
    Path(link).symlink_to(Path(link.replace("shared", "private")).absolute())
    os.lchown(link, 61_001, 61_001)
    script = """
        import ranvier.nest as nest
        nest.set(data_path="shared", overwrite_files=True)
        cell = nest.Create("iaf_psc_alpha", positions=nest.spatial.grid([1, 1]))
        nest.Connect(cell, nest.Create("spike_recorder", params={"record_to": "ascii", "label": "spikes"}))
        nest.Simulate(1.0)
        nest.DumpLayerNodes(cell, "shared/nodes.txt")
    """
    assert "another user" in execute(*python(script)).stderr
    assert [it.read_text() for it in Path("private").iterdir()] == ["mine", "mine"]
