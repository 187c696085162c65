"""Remake the pictures in docs/images: the README's, from a real run, and those that the tutorial draws."""

import contextlib
import re
import shutil
import tempfile
from pathlib import Path

import matplotlib.pyplot as plt

import ranvier as rv

ROOT = Path(__file__).resolve().parents[1]
IMAGES = ROOT / "docs/images"


def front_page() -> None:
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


def tutorial() -> None:
    text = (ROOT / "docs/tutorial.md").read_text()
    exec("".join(re.findall(r"^```python\n(.*?)^```$", text, re.MULTILINE | re.DOTALL)), {})
    for picture in Path().glob("tutorial-*.png"):
        shutil.copy(picture, IMAGES)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder):
        tutorial()
        front_page()
