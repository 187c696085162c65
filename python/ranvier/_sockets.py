"""A child that a script forks must not keep the sockets of its controller.

A machine that has joined by hand learns of the script's death only from the end of its connections.
"""

import contextlib
import json
import os
import socket
from collections.abc import Iterator
from pathlib import Path

# The addresses at which each controller of this process listens.
_listening: list[set[tuple[str, int]]] = []


@contextlib.contextmanager
def kept_from_children(invitation: str) -> Iterator[None]:
    """Within this, a forked child drops the sockets of the controller that has given this invitation."""
    places = [it.rpartition(":") for it in json.loads(invitation)["addresses"]]
    addresses = {(ip, int(port)) for host, _, port in places for ip in (host.strip("[]"), "0.0.0.0", "::")}
    _listening.append(addresses)
    try:
        yield
    finally:
        with contextlib.suppress(ValueError):
            _listening.remove(addresses)


def _drop_sockets() -> None:
    addresses = set[tuple[str, int]]().union(*_listening)
    _listening.clear()
    for path in list(Path("/proc/self/fd").iterdir()) if addresses else ():
        with contextlib.suppress(OSError):
            if path.is_socket() and _address_of(int(path.name)) in addresses:
                # The number stays taken, since the child's copy of the controller still has it.
                with open(os.devnull, "rb") as nothing:  # noqa: PTH123
                    os.dup2(nothing.fileno(), int(path.name), inheritable=False)


def _address_of(descriptor: int) -> tuple[str, int] | None:
    # With any other type, a default timeout would make Python change the mode of the parent's socket.
    with socket.socket(type=socket.SOCK_NONBLOCK, fileno=os.dup(descriptor)) as copy:
        is_stream = copy.getsockopt(socket.SOL_SOCKET, socket.SO_TYPE) == socket.SOCK_STREAM
        if copy.family not in (socket.AF_INET, socket.AF_INET6) or not is_stream:
            return None
        ip, port = copy.getsockname()[:2]
        return ip.removeprefix("::ffff:"), port


os.register_at_fork(after_in_child=_drop_sockets)
