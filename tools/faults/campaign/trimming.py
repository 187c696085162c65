"""Trims retired runs as the first release of format 4 did, since its stores must still be restored."""

import json
import os
import zlib
from collections.abc import Iterator
from itertools import count
from pathlib import Path

from .lab import Lab
from .media import Disk

KEPT_WHOLE = 2


def trim(lab: Lab) -> None:
    """Deletes the spikes and states of all retired runs but the latest. Nobody else may write the run log."""
    origin, number = "", 1
    while data := lab.medium.get(lab.store, key := f"run-log/{origin}{number:010}.json"):
        last = json.loads(data)
        origin, number = origin or f"{last['crc32']}-", number + 1
    older = [it for it in last["body"]["runs"]["retired"][KEPT_WHOLE:] if it["kept"] != "trimmed"]
    if not older:
        return
    for run in older:
        run["kept"] = "trimmed"
    body = json.dumps(last["body"] | {"number": number, "follows": int(last["crc32"], 16)}).encode()
    _put_at_once(lab, key, b'{"crc32":"%08x","body":%s}\n' % (zlib.crc32(body), body))
    for run in older:
        for part in _parts(lab, run["id"]):
            lab.medium.delete(lab.store, part)


def _put_at_once(lab: Lab, key: str, data: bytes) -> None:
    if isinstance(lab.medium, Disk):
        lab.medium.put(lab.store, f"{key}~", data)
        with Path(lab.store, f"{key}~").open() as file:
            os.fsync(file)
            Path(file.name).rename(Path(lab.store, key))
        # The disk's power may be cut next.
        folder = os.open(Path(lab.store, key).parent, os.O_RDONLY)
        os.fsync(folder)
        os.close(folder)
    else:
        lab.medium.put(lab.store, key, data)


def _parts(lab: Lab, run: str) -> Iterator[str]:
    for number in count(1):
        if not (data := lab.medium.get(lab.store, f"log/{run}-{number:010}.json")):
            return
        (record,) = json.loads(data)["body"]["record"].values()
        for folder in "spikes", "state":
            parts = record.get(folder) or {"shares": []}
            for part in (part for share in parts["shares"] for part in share):
                author = f"epoch-{part['epoch']}" if "epoch" in part else parts["author"]
                yield f"{folder}/{author}/{part['name']}"
