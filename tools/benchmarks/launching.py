"""Trace the launch of many machines, and the end of their run, call by call.

    export PYTHONPATH=tests
    python -m tools.benchmarks.launching --machines 32 --repeats 5 OLD/ranvier target/release/ranvier
    python -m tools.benchmarks.launching --calls target/release/ranvier

The machines run on this host, against an S3 in memory that is as slow as a small Ceph: a read takes 4 to
8 ms, a write 25 to 50 ms, and one write in a hundred a second. It makes 300 listings a second, and leaves
Nagle's algorithm on. The default model is tiny, so that the times are those of the store's rounds. `--calls`
prints the calls of the machines that create the run, lead it and upload last.
journal/a-quicker-launch.md has the results.
"""

import argparse
import asyncio
import json
import os
import random
import re
import socket
import tempfile
import time
from dataclasses import dataclass
from email.utils import formatdate
from pathlib import Path
from statistics import median
from urllib.parse import parse_qsl, unquote, urlsplit

from known_issues.bucket import Answer, Bucket

from tools.benchmarks.many_machines import one_area_each

HOST = "127.0.0.1"
READ_S, WRITE_S, LISTING_S = (0.004, 0.008), (0.025, 0.050), (0.006, 0.014)
SLOW_WRITE_S = 1.0
LISTINGS_A_SECOND = 300
PHASES = [
    "run",
    "leader",
    "plan",
    "commit after upload",
    "half exit after commit",
    "all exit",
    "calls until plan",
    "listings among them",
]


@dataclass
class Call:
    """One request and its outcome."""

    machine: int
    method: str
    key: str
    status: int
    began_s: float
    ended_s: float


class SlowBucket:
    """Serves the objects of a `Bucket` from one thread, for thousands of calls a second."""

    def __init__(self, slow_share: float, has_no_nagle: bool, seed: int) -> None:
        self.has_no_nagle = has_no_nagle
        self.bucket, self.slow_share, self.rng = Bucket(), slow_share, random.Random(seed)
        self.bucket.server_close()
        self.calls: list[Call] = []
        self.began, self.listed_s = time.monotonic(), 0.0

    def now_s(self) -> float:
        return time.monotonic() - self.began

    def latency_s(self, method: str) -> float:
        if method in ("PUT", "DELETE"):
            return SLOW_WRITE_S if self.rng.random() < self.slow_share else self.rng.uniform(*WRITE_S)
        if method == "LIST":
            self.listed_s = max(self.listed_s, self.now_s()) + 1 / LISTINGS_A_SECOND
            return self.listed_s - self.now_s() + self.rng.uniform(*LISTING_S)
        return self.rng.uniform(*READ_S)

    def answer(
        self, method: str, key: str, query: dict[str, str], headers: dict[str, str], body: bytes
    ) -> Answer:
        if method == "PUT":
            return self.bucket.put(key, body, "if-none-match" in headers)
        if method == "DELETE":
            self.bucket.objects.pop(key, None)
            return 204, b"", {}
        if method == "LIST":
            return self.bucket.listing(key, query.get("start-after", ""))
        return self.bucket.get(key, headers.get("range", ""))

    async def serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        writer.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, self.has_no_nagle)
        try:
            while True:
                first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
                headers = {name.lower(): value for name, value in (it.split(": ", 1) for it in lines)}
                body = await reader.readexactly(int(headers.get("content-length", 0)))
                method, url = first.split()[0], urlsplit(first.split()[1])
                key, query = unquote(url.path)[1:].partition("/")[2], dict(parse_qsl(url.query))
                if "list-type" in query:
                    method, key = "LIST", query.get("prefix", "")
                began_s = self.now_s()
                await asyncio.sleep(self.latency_s(method))
                status, found, more = self.answer(method, key, query, headers, body)
                machine = int(re.findall(r"Credential=(\d+)/", headers["authorization"])[0])
                self.calls.append(Call(machine, method, key, status, began_s, self.now_s()))
                usual = {
                    "Content-Length": len(found),
                    "ETag": '"0"',
                    "Last-Modified": formatdate(usegmt=True),
                }
                head = "".join(f"{name}: {value}\r\n" for name, value in (usual | more).items())
                writer.write(f"HTTP/1.1 {status} -\r\n{head}\r\n".encode())
                writer.write(b"" if method == "HEAD" else found)
        except (asyncio.IncompleteReadError, asyncio.CancelledError, ConnectionError):
            writer.close()


async def launch(ranvier: str, model: Path, options: argparse.Namespace, seed: int) -> dict[str, float]:
    """The moments of one launch, in seconds."""
    store = SlowBucket(options.slow_share, options.no_nagle, seed)
    server = await asyncio.start_server(store.serve, HOST, backlog=4096, limit=1 << 24)
    endpoint = f"http://{HOST}:{server.sockets[0].getsockname()[1]}"
    plain = {name: value for name, value in os.environ.items() if not name.startswith("AWS_")}
    plain |= {"AWS_ENDPOINT_URL": endpoint, "AWS_SECRET_ACCESS_KEY": "none", "NO_PROXY": HOST}

    async def run_machine(machine: int) -> float:
        command = f"""{ranvier} run {model} --out s3://bucket/run --duration {options.duration} \
            --machines {options.machines} --threads 1 --memory 8GiB --address {HOST} --progress none"""
        environment = plain | {"AWS_ACCESS_KEY_ID": str(machine)}
        process = await asyncio.create_subprocess_shell(
            command, env=environment, stdout=asyncio.subprocess.DEVNULL
        )
        assert await process.wait() == 0
        return store.now_s()

    exits_s = await asyncio.gather(*map(run_machine, range(options.machines)))
    server.close()
    written = [it for it in store.calls if it.method == "PUT" and it.status == 200]
    run = next(it for it in written if "/run-log/" in it.key)
    claim, plan, *_, commit = (it for it in written if "/log/" in it.key)
    upload = next(it for it in reversed(written) if "/state/" in it.key)
    if options.calls:
        for it in sorted(store.calls, key=lambda it: it.began_s):
            if it.machine in (run.machine, claim.machine, upload.machine) or options.calls > 1:
                print(
                    f"{it.began_s:7.3f} {it.ended_s:7.3f} {it.machine:3} {it.method:6} {it.status} {it.key}"
                )
    moments = [run.ended_s, claim.ended_s, plan.ended_s, commit.ended_s - upload.ended_s]
    moments += [median(exits_s) - commit.ended_s, max(exits_s) - commit.ended_s]
    early = [it.method for it in store.calls if it.ended_s <= plan.ended_s]
    return dict(zip(PHASES, [*moments, len(early), early.count("LIST")], strict=True))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("builds", nargs="+", help="the programs to time in turn")
    parser.add_argument("--machines", type=int, default=32)
    parser.add_argument("--model", type=Path)
    parser.add_argument("--duration", type=float, default=200)
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--slow-share", type=float, default=0.01, help="of the writes that take a second")
    parser.add_argument("--no-nagle", action="store_true", help="as Ceph's gateway with tcp_nodelay=1")
    parser.add_argument(
        "--calls", action="count", default=0, help="given twice, it prints those of all machines"
    )
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        model = options.model or Path(folder, "model.json")
        if not options.model:
            model.write_text(json.dumps(one_area_each(options.machines, 1)))
        results: dict[str, list[dict[str, float]]] = {build: [] for build in options.builds}
        for _ in range(options.repeats):
            for build, found in results.items():
                found.append(asyncio.run(launch(build, model, options, random.getrandbits(32))))
    for build, found in results.items():
        print(build)
        for phase in PHASES:
            times = sorted(it[phase] for it in found)
            print(f"  {phase:24} {median(times):8.2f}  ({times[0]:.2f} to {times[-1]:.2f})")


if __name__ == "__main__":
    main()
