"""The files of a store, in a directory or in a bucket."""

import os
import re
import subprocess
import uuid
from pathlib import Path


class Folder:
    def __init__(self, path: Path) -> None:
        self._path, self.location = path, str(path)
        path.mkdir(parents=True)

    def listing(self) -> list[str]:
        return sorted(str(it.relative_to(self._path)) for it in self._path.rglob("*") if it.is_file())

    def get(self, key: str) -> bytes:
        return (self._path / key).read_bytes()

    def put(self, key: str, data: bytes) -> None:
        (self._path / key).parent.mkdir(parents=True, exist_ok=True)
        (self._path / key).write_bytes(data)

    def delete(self, key: str) -> None:
        (self._path / key).unlink()


class Prefix:
    """A new place in the Ceph of `tools/ceph/with-ceph.sh`."""

    def __init__(self) -> None:
        bucket, self._prefix = os.environ["RANVIER_TEST_S3"], str(uuid.uuid4())
        self._url = f"{os.environ['AWS_ENDPOINT_URL'].split(',')[0]}/{bucket.removeprefix('s3://')}"
        self.location = f"{bucket}/{self._prefix}"

    def _ask(self, method: str, path: str, data: bytes | None = None) -> bytes:
        user = f"{os.environ['AWS_ACCESS_KEY_ID']}:{os.environ['AWS_SECRET_ACCESS_KEY']}"
        words = ["curl", "-fsS", "--retry", "5", "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", user]
        words += ["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "-X", method]
        words += ["-H", "Content-Type: application/octet-stream"]
        words += [] if data is None else ["--data-binary", "@-"]
        return subprocess.check_output([*words, self._url + path], input=data)

    def listing(self) -> list[str]:
        listing = self._ask("GET", f"?prefix={self._prefix}").decode()
        assert "<IsTruncated>false" in listing
        return re.findall(f"<Key>{self._prefix}/(.*?)</Key>", listing)

    def get(self, key: str) -> bytes:
        return self._ask("GET", f"/{self._prefix}/{key}")

    def put(self, key: str, data: bytes) -> None:
        self._ask("PUT", f"/{self._prefix}/{key}", data)

    def delete(self, key: str) -> None:
        self._ask("DELETE", f"/{self._prefix}/{key}")
