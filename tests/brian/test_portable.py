"""What the device itself computes does not depend on the CPU."""

from pathlib import Path

import pytest

from .comparing import assert_as_in_brian
from .processes import answer_of

CALLS = [
    *(f"{it}(w)" for it in ("exp", "expm1", "exprel", "log", "log1p", "log10", "sin", "cos", "tan")),
    *(f"{it}(w)" for it in ("sinh", "cosh", "tanh", "arcsin", "arccos", "arctan")),
    *("exprel(w*i)", "w**1.7", "i**2", "2.0**(-i)"),
]
SCRIPT = f"""
calls = {CALLS}
P = NeuronGroup(60, "", threshold="timestep(t, dt) % 60 == i or i == 0", name="P")
G = NeuronGroup(60, "\\n".join(f"x{{nth}} : 1" for nth in range(len(calls) + 1)), name="G",
    threshold="timestep(t, dt) % 61 == i")
S = Synapses(P, G, "w : 1", on_pre="\\n".join(f"x{{nth}} += {{it}}" for nth, it in enumerate(calls)))
S.connect(); S.w = "(1 + i*N_post + j)/3601"
L = Synapses(P, G, "da/dt = -a/(3.3*ms) : 1 (event-driven)\\ndb/dt = -b/(1.7*ms) : 1 (event-driven)\\nw : 1",
    on_pre=f"a += 1; w += b; x{{len(calls)}} += w", on_post="b += 1; w -= a", name="L")
L.connect()
drawn_cells = NeuronGroup(9, "x : 1", name="drawn_cells"); drawn_cells.run_regularly("x += poisson(47.3)")
drawn_input = PoissonInput(drawn_cells, "x", 400, 110*Hz, 1)
run(7*ms); run(3*ms)
"""


def test_its_functions_are_brians() -> None:
    assert_as_in_brian(SCRIPT)


def test_a_script_finds_its_store_on_another_cpu(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """On one that has neither FMA nor AVX-512, this compares the CPU with itself."""
    text = f"{SCRIPT}print(json.dumps([L.a[:].tolist(), G.x0[:].tolist(), drawn_cells.x[:].tolist()]))"
    first = answer_of(tmp_path, text, "--out", "out", "--seed", "1")
    monkeypatch.setenv("GLIBC_TUNABLES", "glibc.cpu.hwcaps=-FMA,-AVX2")
    monkeypatch.setenv(
        "NPY_DISABLE_CPU_FEATURES", "AVX2 FMA3 AVX512F AVX512CD AVX512_SKX AVX512_CLX AVX512_CNL AVX512_ICL"
    )
    assert answer_of(tmp_path, text, "--out", "out", "--seed", "1") == first
