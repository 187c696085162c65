"""Reports, opened in Chromium."""

import json
import os
import shutil
import signal
import subprocess
import time
import zlib
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np
import pytest
from playwright.sync_api import Browser, Page, sync_playwright

from tools.simulators.activity import Json
from tools.simulators.commands import RANVIER, columns_of, output_of, summary_of

from .stores import AWKWARD, cut_short, neurons, projection, run, save, sheet, sources

Opener = Callable[..., Page]

FIGURES = ["raster", "rates", "means", "statistics", "wiring", "ranks", "epochs"]

# Axes and labels are grey, so these are data.
COLOURED_PIXELS = """canvas => {
    const copy = new OffscreenCanvas(canvas.width, canvas.height).getContext("2d");
    copy.drawImage(canvas, 0, 0);
    const { data } = copy.getImageData(0, 0, canvas.width, canvas.height);
    let count = 0;
    for (let at = 0; at < data.length; at += 4) {
        count += data[at + 3] > 200 && Math.abs(data[at] - data[at + 2]) > 60;
    }
    return count;
}"""


@pytest.fixture(scope="module")
def browser() -> Iterator[Browser]:
    program = shutil.which("chromium") or shutil.which("chromium-browser") or shutil.which("google-chrome")
    if not program and not os.environ.get("CI"):
        pytest.skip("Chromium is not installed")
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=program)


@pytest.fixture
def report(browser: Browser, tmp_path: Path) -> Iterator[Opener]:
    """Opens a store's report. A word on the console, or a request for anything else, fails the test."""
    page, path = browser.new_page(), tmp_path / "report.html"
    page.set_default_timeout(300_000)
    complaints: list[object] = []
    page.on("console", lambda message: complaints.append(message))
    page.on("pageerror", lambda error: complaints.append(error))
    page.on("request", lambda request: None if request.url == path.as_uri() else complaints.append(request))

    def opened(store: Path, *options: object) -> Page:
        output_of(RANVIER, "report", store, path, *options)
        assert path.stat().st_size < 2 << 20
        page.goto(path.as_uri())
        assert not {"NaN", "undefined", "Infinity", "null"} & set(
            page.inner_text("main").replace("%", "").split()
        )
        return page

    yield opened
    page.close()
    assert complaints == []


def numbers(page: Page) -> Json:
    return dict(json.loads(page.text_content("#report") or ""))


def drawn(page: Page, sections: list[str] = FIGURES) -> list[str]:
    """The sections that show data."""
    return [
        section
        for section in sections
        if any(canvas.evaluate(COLOURED_PIXELS) > 100 for canvas in page.locator(f"#{section} canvas").all())
    ]


def tooltip(page: Page, section: str, across: float = 0.5, down: float = 0.4) -> str:
    canvas = page.locator(f"#{section} canvas").first
    box = canvas.bounding_box()
    assert box
    canvas.hover(position={"x": across * box["width"], "y": down * box["height"]})
    assert page.is_visible("#tip")
    return page.inner_text("#tip")


def areas(count: int, populations_each: int) -> Json:
    names = [f"A{area}/P{index}" for area in range(count) for index in range(populations_each)]
    wiring = [
        projection(name, names[index * 7 % len(names)], 3, (-1) ** index) for index, name in enumerate(names)
    ]
    return {"populations": [neurons(name, 10) for name in names], "projections": wiring}


def test_a_changed_run_says_which_of_its_models_is_shown(report: Opener, changed: Path) -> None:
    for options, from_ms, tau_m in [((), 20, "13"), (("--to", 20), 10, "12")]:
        page = report(changed, *options)
        words = f"changed at 10 ms, 20 ms. This page describes the one that held from {from_ms} ms"
        assert words in page.inner_text("header")
        [neuron_model] = numbers(page)["model"]["neuron_models"]["first"]
        assert ["tau_m", tau_m] in neuron_model["columns"]["first"][0]["values"]


def test_every_figure_is_drawn_and_explains_itself(report: Opener, awkward: Path) -> None:
    page, status = report(awkward), summary_of(RANVIER, "status", awkward, "--json")
    for fact in ("awkward", "Finished at 100 ms", status["spike_digest"], f"{status['spikes']:,}"):
        assert fact in page.inner_text("header")
    assert drawn(page) == FIGURES
    assert "V1/E, neuron" in tooltip(page, "raster")
    assert "Hz" in tooltip(page, "rates")
    assert "rank 1 on" in tooltip(page, "ranks")
    assert "the run began" in tooltip(page, "epochs")
    assert tooltip(page, "wiring", 0.485, 0.05) == "V1/I → V1/E\n5 inputs a neuron\nmean weight -60"
    page.set_viewport_size({"width": 420, "height": 800})
    page.wait_for_function("() => document.querySelector('canvas').width < 840")
    assert drawn(page) == FIGURES


def test_the_raster_and_the_rates_are_those_of_the_spikes(report: Opener, awkward: Path) -> None:
    span = ("--from", 12.3, "--to", 77.7)
    steps, ids = columns_of("spikes", awkward, *span)
    raster, rates = map(numbers(report(awkward, *span)).__getitem__, ("raster", "rates"))
    rows = zip(np.concatenate(raster["neurons"]), raster["steps"], strict=True)
    assert sorted((123 + step, row) for row, train in rows for step in train) == list(
        zip(steps, ids, strict=True)
    )

    edges_ms = np.array(rates["edges_ms"])
    counts, _ = np.histogram(steps[(ids >= 130) & (ids < 135)] / 10 - 0.05, edges_ms)
    series = {band["name"]: band["rates_hz"] for band in rates["series"]}
    assert list(series) == ["V1", "V1_E", "silent", "λ"]
    np.testing.assert_allclose(series["V1_E"], counts / 5 / np.diff(edges_ms) * 1000, rtol=1e-3)


def test_recorded_variables_are_drawn_with_their_peaks(report: Opener, tmp_path: Path) -> None:
    record = {"V_m": {"neurons": 5}, "Act_n": {"neurons": [4], "interval": 10}}
    cells = {"name": "hh", "size": 5, "model": "hh_psc_alpha", "params": {"I_e": 900}, "record": record}
    store = run(tmp_path, {"populations": [cells]}, 1500)
    page = report(store)
    voltage, gate = numbers(page)["traces"]
    assert (voltage["from_ms"], gate["from_ms"], len(gate["lines"][0]["points"])) == (500, 0, 150)
    assert [line["neuron"] for line in voltage["lines"]] == [0, 2, 4]
    _, ids, values = columns_of("voltages", store, "--from", 500)
    shown = np.array(voltage["lines"][1]["points"])
    np.testing.assert_allclose(shown[:, 1], values[ids == 2][shown[:, 0].astype(int) - 1], rtol=1e-3)
    assert len(shown) <= 1000
    assert shown[:, 1].max() == pytest.approx(values.max(), rel=1e-3)

    for name in ("V_m", "Act_n"):
        page.click(f"#traces button:text('{name}')")
        assert page.locator("#traces canvas").evaluate(COLOURED_PIXELS) > 100
        assert "hh, neuron 4: " in tooltip(page, "traces")


def test_mean_rates_include_what_was_not_recorded(report: Opener, forked: Path) -> None:
    page = report(forked)
    means = {band["name"]: band["rate_hz"] for band in numbers(page)["rates"]["means"]}
    assert means == pytest.approx(summary_of(RANVIER, "status", forked, "--json")["rates_hz"], rel=1e-3)
    assert means["V1/hidden"] > 0
    assert "from 100 ms" in page.inner_text("header")


def test_the_page_says_when_a_mean_rate_is_an_estimate(report: Opener, awkward: Path) -> None:
    assert "cuts counts with its mean rate" in report(awkward, "--from", 40).inner_text("#means")
    assert "cuts" not in report(awkward, "--from", 30).inner_text("#means")


def test_a_long_run_takes_its_rates_from_the_log(report: Opener, flood: Path) -> None:
    page = report(flood)
    rates = numbers(page)["rates"]
    assert (rates["from_spikes"], rates["edges_ms"][:2]) == (False, [0, 50])
    for band, rate_hz in zip(rates["series"], (4000, 1000), strict=True):
        np.testing.assert_allclose(band["rates_hz"], rate_hz, rtol=0.01)
    assert 0 < sum(map(len, numbers(page)["raster"]["steps"])) < 101_000


@pytest.mark.parametrize(("count", "populations_each"), [(1, 1), (32, 8), (300, 4)])
def test_any_number_of_populations(report: Opener, tmp_path: Path, count: int, populations_each: int) -> None:
    page = report(run(tmp_path, areas(count, populations_each), 60, "--ranks", 2))
    assert drawn(page) == FIGURES
    assert numbers(page)["rates"]["by_area"] == (count > 1)
    for section in FIGURES:
        assert tooltip(page, section)
    if count > 1:
        page.get_by_role("button", name="areas").click()
        assert "/" not in tooltip(page, "wiring")


def test_one_process_gets_its_model_and_no_panels_about_clusters(report: Opener, tmp_path: Path) -> None:
    leaky = {"equations": "dv/dt = (drive - v)/tau : mV", "params": {"drive": 7.5, "tau": 12}}
    model = {
        "neuron_models": {"leaky": leaky | {"threshold": "v > 5", "reset": "v = 0"}},
        "populations": [
            {"name": "quick", "size": 3, "model": "leaky", "params": {"tau": [2, 3, 4.5]}},
            {"name": "slow", "size": 2, "model": "leaky"},
            {"name": "lif", "size": 4, "model": "iaf_psc_exp", "poisson": [{"rate": 8000, "weight": 30}]},
        ],
        "projections": [projection("quick", "lif", 2, -41.5)],
    }
    page = report(run(tmp_path, model, 50))
    assert page.locator("#ranks, #waits, #epochs").count() == 0
    text = " ".join(page.inner_text("#model").split())
    for fact in (
        "leaky 5 neurons equations dv/dt = (drive - v)/tau : mV threshold v > 5 reset v = 0",
        "drive 7.5 v at time 0 0 populations tau quick 2 to 4.5, by neuron slow 12",
        "dI_syn_ex/dt = -I_syn_ex/tau_syn_ex",
        "C_m 250",
        "lif Poisson drive rate 8000, weight 30",
        "quick lif fixed_indegree 2 -41.5",
    ):
        assert fact in text


def test_many_ranks(report: Opener, tmp_path: Path) -> None:
    page = report(run(tmp_path, areas(32, 8), 5, "--ranks", 200))
    assert "200 ranks" in page.inner_text("#ranks")
    assert len(numbers(page)["ranks"][0]["bars"]) == 200
    assert "ranks" in drawn(page)
    assert len(numbers(page)["waits"][0]["bands"]) <= 64


def run_on_machines(folder: Path, model: Json, machines: int, *options: str) -> Path:
    command: list[str | Path] = [RANVIER, "run", save(folder, model), "--out", folder / "store", *options]
    command += f"--duration 60 --threads 1 --address 127.0.0.1 --machines {machines}".split()
    command += f"--min-machines {machines} --timeout 1000 --no-replan".split()
    processes = [subprocess.Popen(command) for _ in range(machines)]
    assert [process.wait() for process in processes] == [0] * machines
    return folder / "store"


def with_timings(store: Path, copy: Path, change: Callable[[Json], object]) -> Path:
    shutil.copytree(store, copy)
    for path in (copy / "log").iterdir():
        body = json.loads(path.read_text())["body"]
        if commit := body["record"].get("commit"):
            change(commit["timing"])
        # The checksums of the records before it no longer hold.
        text = json.dumps(body | {"follows": {}})
        path.write_text(f'{{"crc32":"{zlib.crc32(text.encode()):08x}","body":{text}}}\n')
    return copy


def test_who_waited_for_whom_on_one_machine(report: Opener, tmp_path: Path) -> None:
    page = report(run(tmp_path, AWKWARD, 60, "--ranks", 2, "--placement", "interleaved"))
    assert "The 2 ranks of epoch" in page.inner_text("#waits")
    assert page.locator("#waits canvas").evaluate(COLOURED_PIXELS) > 100
    assert tooltip(page, "waits", 0.53, 0.2).startswith("rank 0 waited for rank 1")
    assert "rank 1" in page.inner_text("#waits .awaited")


def test_a_poor_link_is_marked(report: Opener, tmp_path: Path) -> None:
    store = run_on_machines(tmp_path, AWKWARD, 3, "--placement", "interleaved")
    assert "The 3 machines of epoch" in report(store).inner_text("#waits")
    links = [[0, 1, 200], [0, 2, 45_000], [1, 2, 300]]
    page = report(with_timings(store, tmp_path / "poor", lambda timing: timing.update(round_trips_us=links)))
    assert "3 links between machines was 0.3 ms" in page.inner_text("#waits")
    [poor] = page.locator("#waits tr.poor").all_inner_texts()
    assert "45 ms" in poor


def test_a_store_that_does_not_say_who_was_waited_for(report: Opener, awkward: Path, tmp_path: Path) -> None:
    def forget(timing: Json) -> None:
        del timing["awaited_us"], timing["queued_us"]

    page = report(with_timings(awkward, tmp_path / "old", forget))
    assert "The log does not say for whom" in page.inner_text("#waits")
    assert drawn(page) == FIGURES


def test_machines_that_stood_by_are_shown_as_such(report: Opener, tmp_path: Path) -> None:
    tight_loop = projection("A", "A", 10, 1) | {"delay": 0.1}
    page = report(
        run_on_machines(tmp_path, {"populations": [neurons("A", 100)], "projections": [tight_loop]}, 3)
    )
    assert "1 rank and 1 machine. 2 more machines would not have helped" in page.inner_text("#ranks")
    assert "standing by" in page.inner_text("#epochs")


def test_a_killed_rank_shows_as_a_recovery(report: Opener, tmp_path: Path) -> None:
    def await_commit(epochs: int) -> None:
        later_than_ms = None
        while process.poll() is None:
            time.sleep(0.02)
            if any((store / "log").glob("[!.]*")):
                status = summary_of(RANVIER, "status", store, "--json")
                if later_than_ms is None and status["epochs"] >= epochs:
                    later_than_ms = status["committed_ms"]
                elif later_than_ms is not None and status["committed_ms"] > later_than_ms:
                    return

    store = tmp_path / "store"
    options = ["--duration", "1e8", "--ranks", "2", "--threads", "1", "--no-replan"]
    with subprocess.Popen([RANVIER, "run", save(tmp_path, AWKWARD), "--out", store, *options]) as process:
        try:
            await_commit(epochs=1)
            os.kill(int(output_of("pgrep", "--parent", process.pid).split()[0]), signal.SIGKILL)
            await_commit(epochs=2)
        finally:
            process.terminate()
    page = report(store)
    assert "Unfinished" in page.inner_text("header")
    assert "1 recovery" in page.inner_text("header")
    assert "lost a rank" in page.inner_text("#epochs tr.recovery")
    for epoch in (1, 2):
        page.locator("#ranks").get_by_role("button", name=f"epoch {epoch}").click()
        assert f"Epoch {epoch} ran on 2 ranks" in page.inner_text("#ranks")


def test_an_extension_is_no_recovery(report: Opener, tmp_path: Path) -> None:
    run(tmp_path, AWKWARD, 20)
    page = report(run(tmp_path, AWKWARD, 50, "--ranks", 2))
    assert [row["cause"] for row in numbers(page)["epochs"]["rows"]] == ["launch", "extension"]
    assert "0 recoveries" in page.inner_text("#epochs")


@pytest.mark.parametrize("records", [1, 2])
def test_a_run_without_a_commit(report: Opener, awkward: Path, tmp_path: Path, records: int) -> None:
    page = report(cut_short(awkward, tmp_path / "store", records))
    assert "Nothing is committed yet" in page.inner_text("header")
    assert "wiring" in drawn(page)


def test_names_are_only_text(report: Opener, tmp_path: Path) -> None:
    name = "</script><!--<img src=x onerror=console.error(1)>{script}"
    model = {"name": name, "populations": [sources(name, 3, 0, record={"spikes": False})]}
    page = report(run(tmp_path, model, 10, "--seed", 2**64 - 1))
    assert page.inner_text("h1") == name
    for remark in ("No spikes were recorded", "no synapses", str(2**64 - 1)):
        assert remark in page.inner_text("main")


def test_a_sheet_is_mapped_over_time_with_a_neurons_partners(report: Opener, tmp_path: Path) -> None:
    page = report(run(tmp_path, sheet(), 300))
    assert drawn(page, ["sheet", "connections"]) == ["sheet", "connections"]
    before = page.locator("#sheet").screenshot()
    page.locator("#sheet input").press("End")
    assert page.locator("#sheet").screenshot() != before
