"""What a store says of its launches."""

import json
import shutil
from pathlib import Path

from .expecting import fails_with, require
from .lab import Lab, ranvier
from .models import pair


@fails_with("is_copied_late", True, control=False)
def test_a_resumed_backup_lists_only_its_own_launches(lab: Lab, is_copied_late: bool) -> None:
    lab.run(pair(20), duration_ms=10)
    shutil.copytree("store", "backup")
    lab.run(pair(20), "--window=7", duration_ms=20)
    if is_copied_late:
        shutil.copytree("store/provenance", "backup/provenance", dirs_exist_ok=True)
    lab.store = Path("backup")
    lab.run(pair(20), duration_ms=30)
    launches = json.loads(ranvier("status", "backup", "--json"))["launches"]
    require(not any("--window=7" in launch["command"] for launch in launches), launches)
