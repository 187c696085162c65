"""Running a script for Brian 2 in a process of its own."""

import json
import os
import subprocess
import sys
import tempfile
import textwrap
from pathlib import Path
from typing import Any

HEAD = "import json, os, sys\nfrom brian2 import *\n"


def launch(
    folder: Path, text: str, *options: str, hash_seed: int | None = None
) -> subprocess.CompletedProcess[str]:
    """Run a script by `python -m ranvier.brian2` with some options, with `folder/tmp` for TMPDIR."""
    (folder / "script.py").write_text(HEAD + textwrap.dedent(text))
    (folder / "tmp").mkdir(exist_ok=True)
    environment = os.environ | {"OMP_NUM_THREADS": "1"}
    environment |= {} if hash_seed is None else {"PYTHONHASHSEED": str(hash_seed)}
    command = [sys.executable, "-m", "ranvier.brian2", "--threads", "1", *options, "script.py"]
    # A fork server has a socket in TMPDIR, whose path must be shorter than a test's folder allows.
    with tempfile.TemporaryDirectory() as short:
        Path(short, "tmp").symlink_to(folder / "tmp")
        environment["TMPDIR"] = f"{short}/tmp"
        return subprocess.run(
            command, cwd=folder, env=environment, capture_output=True, text=True, check=False
        )


def answer_of(folder: Path, text: str, *options: str, hash_seed: int | None = None) -> Any:
    """Return the JSON that such a script prints last."""
    process = launch(folder, text, *options, hash_seed=hash_seed)
    assert process.returncode == 0, process.stderr
    return json.loads(process.stdout.splitlines()[-1])


def stores_in(folder: Path) -> list[str]:
    return sorted(it.name for it in folder.iterdir())
