"""What the tests of stores of earlier releases share."""

import json
import re
import zlib
from collections.abc import Iterator
from contextlib import contextmanager, redirect_stderr
from io import StringIO
from pathlib import Path

FOLDERS = {"headers", "log", "run-log", "spikes", "state", "inputs"}


def stored_files(place: str | Path) -> dict[Path, bytes]:
    """Return the records and the results of all stores in a place, without heartbeats, marks and copies."""
    files = (it for it in Path(place).rglob("*") if it.is_file() and it.suffix != ".copy")
    return {it: it.read_bytes() for it in files if FOLDERS.intersection(it.relative_to(place).parts)}


def make_irreproducible(store: str | Path) -> None:
    """Give the models in its headers another current than the 900 pA with which they were computed."""
    for header in Path(store).glob("headers/*.json"):
        body = json.dumps(json.loads(header.read_text())["body"]).replace('"I_e": 900', '"I_e": 1100')
        header.write_text(f'{{"crc32":"{zlib.crc32(body.encode()):08x}","body":{body}}}\n')


@contextmanager
def says(pattern: str) -> Iterator[None]:
    """Expect a line on stderr, where a launch prints its warnings."""
    with redirect_stderr(printed := StringIO()):
        yield
    assert re.search(pattern, printed.getvalue()), printed.getvalue()
