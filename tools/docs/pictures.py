"""Remake the pictures in docs/images: the gallery's, and those that the tutorial draws."""

import contextlib
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import matplotlib.pyplot as plt

import ranvier as rv
from examples import closed_loop, connectome, neural_masses

ROOT = Path(__file__).resolve().parents[2]
IMAGES = ROOT / "docs/images"


def areas() -> None:
    model = rv.Model.load(ROOT / "examples/halvard-small.json")
    for area, start_ms in ("A18", 450), ("A26", 650):
        model.set(f"populations.{area}/E.currents", [rv.Current(120, start_ms, start_ms + 200)])
    run = rv.run(model, "halvard", 1000)

    layout, shape = (
        [["raster", "rates"], ["raster", "wiring"]],
        {"width_ratios": [1.75, 1], "height_ratios": [1, 1.5]},
    )
    figure, axes = plt.subplot_mosaic(layout, gridspec_kw=shape, figsize=(12, 6), layout="constrained")  # type: ignore[arg-type]
    rv.plot.raster(run, start=200, neurons=4000, ax=axes["raster"])
    rv.plot.rates(run, start=200, bin=10, ax=axes["rates"])
    rv.plot.wiring(run, ax=axes["wiring"])
    figure.savefig(IMAGES / "ranvier.png", dpi=130)


def gallery() -> None:
    """Draw the last 400 ms of a second, for each example whose picture the gallery shows."""
    (IMAGES / "gallery").mkdir(exist_ok=True)
    for name in re.findall(r"images/gallery/(.+?)\.png", (ROOT / "docs/gallery.md").read_text()):
        run = rv.run(next((ROOT / "examples").glob(f"{name}.*")), duration=1000)
        is_crowded = len(run.populations) > 4
        figure, (top, bottom) = plt.subplots(
            2,
            sharex=True,
            height_ratios=[2.5, 1],
            figsize=(9, 7 if is_crowded else 4.8),
            layout="constrained",
        )
        rv.plot.raster(run, start=600, neurons=2000 if is_crowded else 500, ax=top)
        rv.plot.rates(run, start=600, bin=10 if is_crowded else None, ax=bottom)
        top.set_xlabel("")
        figure.savefig(IMAGES / f"gallery/{name}.png", dpi=100)


def sheets() -> None:
    rv.plot.sheet(rv.run(ROOT / "examples/wave.toml", duration=120), start=50, frames=4)
    plt.savefig(IMAGES / "wave.png", dpi=100)

    command = [sys.executable, str(ROOT / "examples/mesocircuit.py"), "--side", "2"]
    Path("mesocircuit.json").write_bytes(subprocess.check_output(command))
    run = rv.run("mesocircuit.json", duration=260)
    figure, (left, right) = plt.subplots(1, 2, width_ratios=[1, 2.2], figsize=(12, 3.6), layout="constrained")
    rv.plot.connections(run, run.populations["L23E"][rv.spatial.Circular(0.02)][:1], ax=left)
    rv.plot.sheet(run, ["L23E", "L23I"], start=200, frames=3, ax=right)
    figure.savefig(IMAGES / "mesocircuit.png", dpi=100)


def scripts() -> None:
    for example, name in (
        (closed_loop, "closed-loop"),
        (connectome, "connectome"),
        (neural_masses, "neural-masses"),
    ):
        example.main()
        plt.savefig(IMAGES / f"{name}.png", dpi=100)


def tutorial() -> None:
    page = (ROOT / "docs/tutorial.md").read_text()
    exec("".join(re.findall(r"^```python\n(.*?)^```$", page, re.MULTILINE | re.DOTALL)), {})
    for picture in Path().glob("tutorial-*.png"):
        shutil.copy(picture, IMAGES)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder):
        tutorial()
        gallery()
        sheets()
        scripts()
        areas()
