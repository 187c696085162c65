"""A relay on loopback, through which a test's own processes make their TCP connections."""

import socket
import threading
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Literal, get_args

from known_issues.lab import output

Kind = Literal["changed", "replayed", "dropped", "reordered", "reflected"]
KINDS: tuple[Kind, ...] = get_args(Kind)


@dataclass(frozen=True)
class Fault:
    """What befalls one piece of the traffic. A piece is what one read gives, which is usually one frame."""

    kind: Kind
    is_from_caller: bool
    # How many pieces in that direction are spared.
    after: int
    # The only connection whose pieces count, by its number from 1. Without it all count, and a
    # handshake can be changed but suffers no other fault.
    connection: int | None = None


class Relay:
    """Passes all connections on, keeps a copy of their traffic, and commits at most one fault."""

    def __init__(self, folder: Path) -> None:
        self.fault: Fault | None = None
        self.traffic = bytearray()
        self.connections = 0
        # How many connections there had been when the fault was committed.
        self.connections_at_fault: int | None = None
        self._pieces = 0
        self._lock = threading.Lock()
        self._listener = socket.create_server(("127.0.0.1", 0))
        library = folder / "redirect.so"
        output("cc", "-shared", "-fPIC", Path(__file__).with_name("redirect.c"), "-o", library, "-ldl")
        # The words before a command whose connections are to pass through here.
        self.prefix = ["env", f"LD_PRELOAD={library}", f"RELAY_PORT={self._listener.getsockname()[1]}"]
        threading.Thread(target=self._accept, daemon=True).start()

    def close(self) -> None:
        with suppress(OSError):
            self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept(self) -> None:
        with suppress(OSError):
            while True:
                caller, (host, _) = self._listener.accept()
                self.connections += 1
                port = int.from_bytes(socket.inet_aton(host)[2:], "big")
                threading.Thread(
                    target=self._serve, args=[caller, port, self.connections], daemon=True
                ).start()

    def _serve(self, caller: socket.socket, port: int, number: int) -> None:
        with caller, suppress(OSError), socket.create_connection(("127.0.0.1", port)) as answerer:
            back = threading.Thread(target=self._pass_on, args=[answerer, caller, False, number], daemon=True)
            back.start()
            self._pass_on(caller, answerer, True, number)
            back.join()

    def _pass_on(
        self, source: socket.socket, target: socket.socket, is_from_caller: bool, number: int
    ) -> None:
        with suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
            is_handshake = [True] if is_from_caller else [True, True]
            while piece := source.recv(1 << 16):
                kind = self._note(
                    piece, is_from_caller, number, is_handshake=bool(is_handshake and is_handshake.pop())
                )
                if kind == "changed":
                    piece = piece[:-1] + bytes([piece[-1] ^ 1])
                elif kind == "replayed":
                    piece *= 2
                elif kind == "dropped":
                    piece = b""
                elif kind == "reordered":
                    piece = source.recv(1 << 16) + piece
                elif kind == "reflected":
                    source.sendall(piece)
                target.sendall(piece)
        with suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)

    def _note(self, piece: bytes, is_from_caller: bool, number: int, *, is_handshake: bool) -> Kind | None:
        """Keep a copy of a piece, and tell what is to befall it."""
        with self._lock:
            self.traffic += piece
            fault = self.fault
            if not fault or self.connections_at_fault is not None or fault.is_from_caller != is_from_caller:
                return None
            if fault.connection not in (None, number):
                return None
            self._pieces += 1
            is_spared = is_handshake and fault.kind != "changed" and fault.connection is None
            if self._pieces <= fault.after or is_spared:
                return None
            self.connections_at_fault = self.connections
            return fault.kind
