"""As much of S3 as a store needs, in memory and on loopback. A test decides how it misbehaves."""

import re
import threading
from collections.abc import Callable
from contextlib import suppress
from email.utils import formatdate
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit
from xml.sax.saxutils import escape

from .lab import Lab
from .models import Tree

URL = "s3://bucket/run"

Answer = tuple[int, bytes, dict[str, str]]


def error(status: int, code: str) -> Answer:
    return status, f"<Error><Code>{code}</Code></Error>".encode(), {}


class Bucket(ThreadingHTTPServer):
    """`intercept` sees the method and the key of each request first, and may delay or answer it."""

    request_queue_size = 128

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), _Handler)
        self.intercept: Callable[[str, str], Answer | None] = lambda _method, _key: None
        self.put_headers: dict[str, str] = {}
        self.end_of_listing = ""
        # HTTP lets a service answer the request for a range with the whole object.
        self.honours_ranges = True
        self.objects: dict[str, bytes] = {}
        self.lock = threading.Lock()

    def count(self, words: str) -> int:
        """How many objects have these in their key."""
        with self.lock:
            return sum(words in key for key in self.objects)

    def put(self, key: str, body: bytes, must_be_new: bool) -> Answer:
        if must_be_new and key in self.objects:
            return error(412, "PreconditionFailed")
        self.objects[key] = body
        return 200, b"", self.put_headers

    def get(self, key: str, byte_range: str) -> Answer:
        if (found := self.objects.get(key)) is None:
            return error(404, "NoSuchKey")
        if not (wanted := re.fullmatch(r"bytes=(\d+)-(\d+)", byte_range)) or not self.honours_ranges:
            return 200, found, {}
        first, last = int(wanted[1]), min(int(wanted[2]), len(found) - 1)
        if first > last:
            return error(416, "InvalidRange")
        return 206, found[first : last + 1], {"Content-Range": f"bytes {first}-{last}/{len(found)}"}

    def listing(self, prefix: str, start_after: str) -> Answer:
        entries = {}
        for key in sorted(it for it in self.objects if it.startswith(prefix) and it > start_after):
            name, slash, _ = key.removeprefix(prefix).partition("/")
            entries[name + slash] = (
                f"<CommonPrefixes><Prefix>{escape(prefix + name)}/</Prefix></CommonPrefixes>"
                if slash
                else f"<Contents><Key>{escape(key)}</Key><Size>{len(self.objects[key])}</Size>"
                "<LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
            )
        body = f"<ListBucketResult>{''.join(entries.values())}{self.end_of_listing}</ListBucketResult>"
        return 200, body.encode(), {}


class _Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: Bucket

    def handle(self) -> None:
        with suppress(ConnectionError):
            super().handle()

    def do_GET(self) -> None:
        url, length = urlsplit(self.path), int(self.headers.get("Content-Length", 0))
        key, sent = unquote(url.path)[1:].partition("/")[2], self.rfile.read(length)
        if len(sent) < length:
            return
        intercepted = self.server.intercept(self.command, key)
        status, body, headers = intercepted or self._answer(key, dict(parse_qsl(url.query)), sent)
        self.send_response(status)
        usual = {"Content-Length": str(len(body)), "ETag": '"0"', "Last-Modified": formatdate(usegmt=True)}
        for name, value in (usual | headers).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else body)

    do_PUT = do_HEAD = do_DELETE = do_GET

    def _answer(self, key: str, query: dict[str, str], body: bytes) -> Answer:
        with self.server.lock:
            if self.command == "PUT":
                return self.server.put(key, body, "If-None-Match" in self.headers)
            if self.command == "DELETE":
                self.server.objects.pop(key, None)
                return 204, b"", {}
            if "list-type" in query:
                return self.server.listing(query.get("prefix", ""), query.get("start-after", ""))
            return self.server.get(key, self.headers.get("Range", ""))

    def log_message(self, format: str, *arguments: object) -> None:
        pass


def on_s3(lab: Lab, model: Tree, duration_ms: float) -> list[object]:
    """A launch that takes no rank for lost, however busy the host is."""
    return [
        "run",
        lab.file_of(model),
        "--out",
        URL,
        "--duration",
        duration_ms,
        "--threads=1",
        "--timeout=600",
    ]
