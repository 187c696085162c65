"""Holds what readers were given to the undisturbed run, and to the log at the time."""

import json
from pathlib import Path

import h5py
import numpy as np
import pyarrow.parquet

from tools.faults.record import Entry

from .judge import Judge
from .oracle import Columns, begins, same, table


def is_during(judge: Judge, began: float, ended: float, fact: str) -> bool:
    faults = [fault for fault in judge.lab.faults if fault.get(fact)]
    return any(fault["t"] <= ended and began <= fault.get("end", ended) + 2 for fault in faults)


def answer(judge: Judge, it: Entry) -> None:
    kind, store, asked, answered = it["kind"], it["store"], it["asked"], it["answered"]
    if it["code"] != 0:
        was_away = is_during(judge, asked, answered, "store") and it["said"] != "HUNG"
        if was_away or (is_during(judge, asked, answered, "damage") and "spikes/" in it["said"]):
            judge.counts["reads refused while the store was away or damaged"] += 1
        else:
            judge.complain("V7", f"{kind} exits with {it['code']}: {it['said'][-300:]}", asked)
        return
    # The steps that may have been committed when it was answered. A power cut takes back what only we saw.
    cuts = [fault for fault in judge.lab.faults if fault["name"] == "power_cut_of_all"]
    lost_power = any(cut["t"] <= answered + 1 and asked <= cut["end"] for cut in cuts)
    least = 0 if it["before"] is None or lost_power else it["before"]
    is_unbounded = it["after"] is None or lost_power or store != judge.lab.store
    most = judge.ends[store][-1] if is_unbounded else it["after"]
    judge.counts[f"{kind} answers"] += 1
    if kind in ("status", "verify"):
        said = json.loads(it["path"].read_bytes())
        judge.statement(answered, store, said, kind)
        if store == judge.lab.store and not least <= judge.run.step(said["committed_ms"]) <= most:
            judge.complain("T2", f"{kind} says {said['committed_ms']} ms, not {least} to {most} steps", asked)
        if kind == "status":
            state(judge, it, said)
    elif kind == "weights":
        weights(judge, it, least)
    elif kind in ("range", "python", "export", "replay") and min(most, it["end"]) <= judge.reach[store]:
        got = exported(it, judge.logs[store][0]) if kind == "export" else table(it["path"].read_bytes())
        judge.counts[f"compared: {kind} of {it['output'].split()[0]}"] += 1
        judge.counts.update({"reads compared": 1, "rows compared": len(got[0])})
        judge.told += [(answered, store, int(step)) for step in got[0][-1:]]
        ends = {min(end, it["end"]) for end in judge.ends[store] if least <= end <= most}
        wanted = (
            judge.oracles[store].rows(it["output"], it["start"], end, it.get("neurons")) for end in ends
        )
        if not any(same(got, rows) for rows in wanted):
            judge.complain(
                "B5", f"{kind} of {it['output']} ({it['start']}, {it['end']}] has other rows", asked
            )


def weights(judge: Judge, it: Entry, least: int) -> None:
    step = judge.step_of_weights(it)
    if step < least:
        judge.complain("B5", f"weights of step {step}, when {least} was committed", it["asked"])
    if digests := judge.digests.get((it["store"], step)):
        judge.counts["weights compared"] += 1
        if it["path"].read_bytes() != digests[it["output"]]:
            judge.complain("R2", f"another `{it['output']}` at step {step}", it["asked"])


def state(judge: Judge, status: Entry, said: Entry) -> None:
    run, began, ended = judge.run, status["asked"], status["answered"] + 1
    if said["state"] in ("running", "waiting"):
        return
    alive = [
        launch
        for launch in run.lab.launches
        if launch.option("--out") == status["store"] and launch.is_awake(began - 3, ended)
    ]
    if alive and run.step(said["committed_ms"]) < judge.reach[status["store"]]:
        cause = [fault["name"] for fault in run.lab.faults if fault["t"] < status["answered"]][-1:]
        judge.complain(
            "T1", f"status says {said['state']} of {len(alive)} live machines after {cause}", began
        )


def follower(judge: Judge, it: Entry) -> None:
    store, output, got = it["store"], it["output"], table(it["path"].read_bytes())
    got = [column[: np.searchsorted(got[0], np.uint32(judge.reach[store]), "right")] for column in got]
    wanted = judge.oracles[store].rows(output, 0, judge.reach[store])
    judge.counts.update({"followers": 1, "rows compared": len(got[0])})
    if not begins(got, wanted):
        judge.complain("B5", f"the follower of {output} got other rows", it["began"])
    met_damage = it["code"] == 1 and "the part spikes/" in it["said"]
    is_excused = it.get("killed") or (met_damage and is_during(judge, it["ended"], it["ended"], "damage"))
    if not is_excused and (it["code"] != 0 or len(got[0]) != len(wanted[0])):
        end = "does not end" if it["code"] is None else f"ends with {it['code']} ({it['said'][-300:]})"
        judge.complain("V3", f"the follower of {output} {end} after {len(got[0])} of {len(wanted[0])} rows")
    for time_s, step, committed in it["seen"]:
        judge.told.append((time_s, store, step))
        if committed is not None and step > committed and store == judge.lab.store:
            judge.complain("B5", f"a follower printed step {step} when {committed} was committed", time_s)


def exported(it: Entry, header: Entry) -> Columns:
    """The columns that the command of the same output would have printed."""
    if it["output"] == "spikes":
        return exported_spikes(it["file"], header)
    return exported_signal(it["file"], it["output"].split()[1], header)


def exported_signal(file: Path, signal: str, header: Entry) -> Columns:
    names = [it["name"] for it in header["populations"]]
    if file.suffix == ".parquet":
        found = pyarrow.parquet.read_table(file).to_pandas()
        each = [rows for name in names if len(rows := found[found["population"] == name])]
        return [it.to_numpy() for it in (each[0]["step"], each[0]["time_ms"], *(it["value"] for it in each))]
    with h5py.File(file) as nwb:
        keys = [f"acquisition/{signal}.{name.replace('/', '_')}" for name in names]
        series = [nwb[key] for key in keys if key in nwb]
        start, bins = series[0]["starting_time"], np.arange(len(series[0]["data"]))
        times_ms = np.round(1000 * (start[()] + bins / start.attrs["rate"]), 3)
        return [np.rint(times_ms / header["dt_ms"]), times_ms, *(it["data"][:].ravel() for it in series)]


def exported_spikes(file: Path, header: Entry) -> Columns:
    if file.suffix == ".parquet":
        found = pyarrow.parquet.read_table(file)
        return [found["step"].to_numpy(), found["neuron"].to_numpy()]
    first = {it["name"]: it["neurons"]["start"] for it in header["populations"]}
    first |= {name.encode(): start for name, start in first.items()}
    with h5py.File(file) as sonata:
        groups = list(sonata["spikes"].values())
        steps = np.concatenate([np.rint(group["timestamps"][:] / header["dt_ms"]) for group in groups])
        neurons = np.concatenate([group["node_ids"][:] + first[group.attrs["name"]] for group in groups])
    order = np.lexsort((neurons, steps))
    return [steps[order], neurons[order]]
