"""Test hosts on this one, whose packets are delayed as they were between 16 machines of a cloud.

`delays.xz` has a minute of one-way delays: a byte for each sender, receiver and 4 ms, in quarters of a
millisecond. It repeats. A harshness of 1 plays the recording, and 0 adds no delay. Above 1, whatever exceeds
the median of 1.25 ms is multiplied by the harshness, and about 4 stands for a noisy cluster.

Neither stolen cores nor a limit on bandwidth are played back. It needs root, `cc` and `ip`.
"""

import lzma
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).parent
RECORDED_S = 60


@dataclass
class Cloud:
    """The compiled `network.c` and the unpacked recording, in a folder."""

    folder: Path

    def command(self, machines: int, harshness: float, start_s: float, script: str) -> list[str]:
        """Runs a shell `script` on each test host, with its `$MACHINE` from 0 and its `$ADDRESS`."""
        words = [self.folder / "network", machines, harshness, start_s, self.folder / "delays"]
        return [*map(str, words), "bash", "-c", script]


@contextmanager
def prepared_cloud() -> Iterator[Cloud]:
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        subprocess.run(["cc", "-O2", "-pthread", HERE / "network.c", "-o", folder / "network"], check=True)
        (folder / "delays").write_bytes(lzma.decompress((HERE / "delays.xz").read_bytes()))
        yield Cloud(folder)
