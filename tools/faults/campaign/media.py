"""What holds the stores, and how it is read and damaged without Ranvier."""

import base64
import email.utils
import fcntl
import hashlib
import hmac
import os
import shutil
import struct
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Iterable
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP

from tools.simulators.activity import ROOT

from .processes import send, shell, wait_for

GATEWAYS = [f"10.88.0.{201 + member}" for member in range(3)]
EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2


class Disk:
    """An ext4 file system of its own, which can be frozen, filled, or cut from power."""

    def __init__(self, folder: Path) -> None:
        self.image, self.path = folder / "disk.img", folder / "disk"
        self.path.mkdir()
        shell(f"truncate -s 700M {self.image} && mkfs.ext4 -q -m 0 -b 4096 -N 120000 {self.image}")
        self._mount()

    def _mount(self) -> None:
        shell(f"mount -o loop,commit=60 {self.image} {self.path}")

    def location(self, name: str) -> str:
        return str(self.path / name)

    def get(self, store: str, key: str) -> bytes | None:
        try:
            return Path(store, key).read_bytes()
        except OSError:
            return None

    def put(self, store: str, key: str, data: bytes) -> None:
        Path(store, key).write_bytes(data)

    def delete(self, store: str, key: str) -> None:
        Path(store, key).unlink(missing_ok=True)

    def stall(self, on: bool) -> None:
        shell(f"fsfreeze {'-f' if on else '-u'} {self.path}", check=False)

    def hide(self, on: bool) -> None:
        """Shows an empty folder in its place, as when a shared file system is unmounted."""
        shell(f"mount -t tmpfs empty {self.path}" if on else f"umount -l {self.path}")

    def fill(self, on: bool) -> None:
        if not on:
            shell(f"rm -f {self.path}/ballast*")
            return
        for attempt in range(3):
            free, ballast = os.statvfs(self.path), self.path / f"ballast{attempt}"
            shell(f"fallocate -l {max(4096, free.f_bavail * free.f_frsize - 65536)} {ballast}", check=False)
            shell(f"dd if=/dev/zero of={ballast}-rest bs=4k count=9999", check=False)

    def cut_power(self) -> None:
        """All that was not synced is lost."""
        folder = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
        os.close(folder)

    def restore_power(self) -> None:
        is_unmounted = wait_for(lambda: shell(f"umount {self.path} && echo done", check=False), 30, 0.1)
        assert is_unmounted, "the disk stays busy"
        self._mount()

    def close(self) -> None:
        self.stall(False)
        shell(f"umount -l {self.path}", check=False)
        self.image.unlink()


class Ceph:
    """Three members of tools/ceph on the bridge, with the keys for tests that those scripts create."""

    def __init__(self, folder: Path) -> None:
        self.folder, self._gateway = folder / "ceph", 0
        for address in GATEWAYS:
            shell(f"ip address add {address}/24 dev switch")
        for starter in [self._start(member) for member in range(3)]:
            assert starter.wait(200) == 0, "Ceph did not start"
        shell(f"{ROOT}/tools/ceph/make-bucket.sh http://{GATEWAYS[0]}:7480/ranvier")
        os.environ.update(
            AWS_ENDPOINT_URL=",".join(f"http://{address}:7480" for address in GATEWAYS),
            AWS_REGION="us-east-1",
            AWS_ACCESS_KEY_ID="test",
            AWS_SECRET_ACCESS_KEY="testtest",
        )

    def _start(self, member: int) -> subprocess.Popen[bytes]:
        words = [ROOT / "tools/ceph/member.sh", ROOT / "target/ceph", self.folder / str(member), member]
        return subprocess.Popen(
            [*map(str, words), *GATEWAYS],
            env=os.environ | {"CEPH_DISK_SIZE": "1500M"},
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )

    def pids(self, members: Iterable[int] = range(3), kind: str = "") -> list[int]:
        files = [file for member in members for file in (self.folder / str(member)).glob(f"{kind}*.pid")]
        return [int(pid) for file in files if (pid := file.read_text().strip("\0\n"))]

    def location(self, name: str) -> str:
        return f"s3://ranvier/{name}"

    def _call(self, method: str, store: str, key: str, data: bytes | None = None) -> bytes | None:
        path, date = f"/{store.removeprefix('s3://')}/{key}", email.utils.formatdate(usegmt=True)
        mac = hmac.digest(b"testtest", f"{method}\n\na/b\n{date}\n{path}".encode(), hashlib.sha1)
        signature = base64.b64encode(mac).decode()
        headers = {"Date": date, "Content-Type": "a/b", "Authorization": f"AWS test:{signature}"}
        for _ in GATEWAYS:
            url = f"http://{GATEWAYS[self._gateway]}:7480{path}"
            try:
                request = urllib.request.Request(url, data, headers, method=method)
                return bytes(urllib.request.urlopen(request, timeout=1.5).read())
            except OSError as error:
                if isinstance(error, urllib.error.HTTPError) and error.code == 404:
                    return None
            self._gateway = (self._gateway + 1) % len(GATEWAYS)
        raise TimeoutError

    def get(self, store: str, key: str) -> bytes | None:
        return self._call("GET", store, key)

    def put(self, store: str, key: str, data: bytes) -> None:
        self._call("PUT", store, key, data)

    def delete(self, store: str, key: str) -> None:
        self._call("DELETE", store, key)

    def stall(self, on: bool) -> None:
        send(self.pids(kind="client"), SIGSTOP if on else SIGCONT)

    def close(self) -> None:
        send(self.pids(), SIGKILL)
        time.sleep(1)
        shutil.rmtree(self.folder, ignore_errors=True)
