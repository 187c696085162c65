"""Remake the tables and figures of docs/validation.md.

    python -m tools.validation.validate                   the examples, beside NEST
    python -m tools.validation.validate --published RATES.json --macaque macaque-ground.json STORE

NEST's spikes are kept in the cache, so only the first call waits for it. The exit code says whether every
rate is within its limit.
"""

import argparse
import json
import os
import re
import sys
import tempfile
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from itertools import combinations, product
from pathlib import Path

import numpy as np
from scipy.stats import ks_2samp

from tools.simulators.activity import ROOT, Floats, Json, Spikes, load_model, populations
from tools.simulators.commands import (
    RANVIER,
    columns_in,
    columns_of,
    run_nest,
    run_ranvier,
    simulate,
    summary_of,
)
from tools.validation import figures

PAGE = ROOT / "docs/validation.md"
DISTANCES = ROOT / "journal/measurements/distances-from-nest.md"
FIGURES = ROOT / "docs/validation"
WARMUP_MS = 500
STATISTICS = {"rate (Hz)": Spikes.rates_hz, "CV of ISI": Spikes.cv_isi, "correlation": Spikes.correlations}


@dataclass(frozen=True)
class Study:
    """An example to run in both simulators."""

    name: str
    duration_ms: int
    seeds: int
    # How far a group's mean rate may be from NEST's, where that is not 3%.
    limits: dict[str, float] = field(default_factory=dict)
    # Populations to pool, as a pattern for their names. By default each stands alone.
    groups: dict[str, str] = field(default_factory=dict)

    @property
    def path(self) -> Path:
        return next((ROOT / "examples").glob(f"{self.name}.*"))


STUDIES = [
    Study("microcircuit", 5000, seeds=3, limits={"L5E": 0.06}),
    Study(
        "halvard-small",
        3000,
        seeds=2,
        groups={"A07/E": "A07/E", "A07/I": "A07/I", "other E": "(?!A07).*/E", "other I": "(?!A07).*/I"},
    ),
    # These two are so small that their rates differ by several percent from seed to seed.
    Study("coba", 1500, seeds=16, limits={"E": 0.08, "I": 0.08}),
    Study("cobahh", 1500, seeds=12, limits={"E": 0.08, "I": 0.08}),
    Study("adex", 2000, seeds=9),
]


def table(header: Sequence[str], rows: Iterable[Sequence[str]]) -> str:
    rule = ["---"] + ["--:"] * (len(header) - 1)
    return "\n".join(f"| {' | '.join(row)} |" for row in [header, rule, *rows])


def write_section(name: str, *paragraphs: str, page: Path = PAGE) -> None:
    """Replaces what stands between the page's two marks of this name."""
    text, (opening, closing) = (
        "\n\n".join(paragraphs),
        (f"<!-- {edge} {name} -->" for edge in ("begin", "end")),
    )
    before, rest = page.read_text().split(opening)
    page.write_text(f"{before}{opening}\n{text}\n{closing}{rest.split(closing)[1]}")
    print(f"\n{name}\n\n{text}")


def run_both(study: Study, seed: int, args: argparse.Namespace) -> list[Spikes]:
    """Ranvier's spikes and NEST's, after the warm-up."""
    path, end_ms = study.path, WARMUP_MS + study.duration_ms
    print(f"{study.name}, seed {seed}", file=sys.stderr)
    options = ["--seed", seed, "--threads", args.threads]
    cached = args.cache / f"nest-{study.name}-{study.duration_ms}ms-seed{seed}.npz"
    if not cached.exists():
        run_nest(path, end_ms, *options, "--spikes", cached)
    theirs = Spikes.of_run(load_model(path), end_ms, *columns_in(cached))
    with tempfile.TemporaryDirectory(dir=args.cache) as folder:
        ours = simulate(path, Path(folder) / "store", end_ms, *options).spikes
    return [spikes.between(WARMUP_MS, end_ms) for spikes in (ours, theirs)]


def sample(spikes: Spikes, groups: dict[str, list[range]]) -> figures.Samples:
    """Each statistic of each group."""
    parts = {group: [spikes.of(neurons) for neurons in members] for group, members in groups.items()}
    return {
        (group, name): np.concatenate([statistic(part) for part in parts[group]])
        for group, (name, statistic) in product(groups, STATISTICS.items())
    }


def compare_with_nest(study: Study, args: argparse.Namespace) -> bool:
    neurons = populations(load_model(study.path))
    patterns = study.groups or {name: name for name in neurons}
    groups = {
        group: [neurons[name] for name in neurons if re.fullmatch(pattern, name)]
        for group, pattern in patterns.items()
    }
    runs = [
        [sample(spikes, groups) for spikes in run_both(study, seed + 1, args)] for seed in range(study.seeds)
    ]
    ours, theirs = ([run[side] for run in runs] for side in (0, 1))

    def distance(pairs: Iterable[tuple[figures.Samples, figures.Samples]], key: tuple[str, str]) -> str:
        return f"{np.mean([ks_2samp(a[key], b[key], method='asymp').statistic for a, b in pairs]):.3f}"

    rate_rows, distance_rows, passed = [], [], True
    for group in groups:
        means = [np.array([run[group, "rate (Hz)"].mean() for run in side]) for side in (ours, theirs)]
        off, limit = means[0].mean() / means[1].mean() - 1, study.limits.get(group, 0.03)
        passed &= abs(off) <= limit
        spreads = [f"{each.mean():.3f} ({each.min():.3f} to {each.max():.3f})" for each in means]
        rate_rows.append(
            [group, *spreads, f"{off:+.1%}", f"{limit:.0%}" + ("" if abs(off) <= limit else ", **missed**")]
        )
        keys = [(group, name) for name in STATISTICS]
        apart = [
            f"{distance(product(ours, theirs), key)} ({distance(combinations(theirs, 2), key)})"
            for key in keys
        ]
        distance_rows.append([group, *apart])

    figures.distributions(FIGURES / f"{study.name}.png", ours, theirs)
    write_section(
        study.name,
        f"Mean rates in Hz over {study.duration_ms / 1000:g} s, with the range of {study.seeds} seeds:",
        table(["", "Ranvier", "NEST", "difference", "limit"], rate_rows),
        f"![Distributions in Ranvier and in NEST](validation/{study.name}.png)",
    )
    write_section(study.name, table(["", *STATISTICS], distance_rows), page=DISTANCES)
    return passed


def settled_rates_hz(model: Json, store: Path, status: Json) -> Floats:
    """By population. The log counts all spikes, so only those of the warm-up have to be read."""
    neurons = populations(model)
    counts = np.zeros(status["neurons"])
    for start_ms in range(0, WARMUP_MS, 100):
        _, fired = columns_of("spikes", store, "--from", start_ms, "--to", start_ms + 100)
        counts += np.bincount(fired, minlength=len(counts))
    early = np.array([counts[each.start : each.stop].mean() for each in neurons.values()])
    total = np.array([status["rates_hz"][name] for name in neurons]) * status["committed_ms"] / 1000
    return np.asarray((total - early) / (status["committed_ms"] - WARMUP_MS) * 1000)


def compare_with_paper(path: Path, store: Path, args: argparse.Namespace) -> bool:
    model, name = load_model(path), path.stem
    published = json.loads(args.published.read_text())[name]["published"]
    if not store.exists():
        run_ranvier(path, store, WARMUP_MS + args.macaque_duration, "--threads", args.threads)
    status = summary_of(RANVIER, "status", store, "--json")
    if status["committed_ms"] <= WARMUP_MS:
        sys.exit(f"{store} has not come past the warm-up of {WARMUP_MS} ms")
    neurons = populations(model)
    ours, theirs = (
        settled_rates_hz(model, store, status),
        np.array([published["populations"][each] for each in neurons]),
    )
    mean_hz = np.average(ours, weights=[len(each) for each in neurons.values()])
    off, correlation = mean_hz / published["mean"] - 1, np.corrcoef(ours, theirs)[0, 1]
    typical = np.median(abs(ours[theirs > 0] / theirs[theirs > 0] - 1))

    figures.rates_beside_published(FIGURES / f"{name}.png", neurons, ours, theirs)
    seconds = (status["committed_ms"] - WARMUP_MS) / 1000
    row = [
        f"{seconds:g} s",
        f"{mean_hz:.2f} Hz",
        f"{published['mean']} Hz",
        f"{off:+.1%}",
        f"{correlation:.3f}",
        f"{typical:.1%}",
    ]
    write_section(
        name,
        f"{status['neurons']:,} neurons and {status['synapses']:,} synapses, seed {status['seed']}:",
        table(
            [
                "measured",
                "Ranvier's mean",
                "the paper's",
                "difference",
                "correlation",
                "median population off by",
            ],
            [row],
        ),
        f"![Rates in Ranvier and in the paper](validation/{name}.png)",
    )
    # The metastable state bursts for seconds at a time, so a short run of it has no limit to keep.
    return name != "macaque-ground" or bool(abs(off) <= 0.05 and correlation > 0.95)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("--only", choices=[study.name for study in STUDIES])
    add("--threads", type=int, default=len(os.sched_getaffinity(0)))
    add("--cache", type=Path, default=ROOT / "scratch/validation", metavar="DIR")
    add(
        "--macaque",
        type=Path,
        nargs=2,
        action="append",
        metavar=("MODEL", "STORE"),
        help="run if STORE is missing",
    )
    add("--macaque-duration", type=float, default=10_000, metavar="MS", help="after the warm-up (10000)")
    add(
        "--published",
        type=Path,
        metavar="RATES.json",
        help="the paper's rates; tools/README.md has the form",
    )
    args = parser.parse_args()
    if args.macaque and not args.published:
        parser.error("--macaque needs --published")
    for folder in (args.cache, FIGURES):
        folder.mkdir(parents=True, exist_ok=True)
    if args.macaque:
        passed = [compare_with_paper(model, store, args) for model, store in args.macaque]
    else:
        passed = [compare_with_nest(study, args) for study in STUDIES if args.only in (None, study.name)]
    sys.exit(0 if all(passed) else "a rate is outside its limit")


if __name__ == "__main__":
    main()
