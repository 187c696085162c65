"""Ways to put a machine on another host, or to give it a wrong clock or failing calls."""

import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from .lab import Machine, output


def on_host(name: str) -> list[str]:
    """What to put before a command, so that it seems to run on another machine."""
    prefix = ["unshare", "--map-root-user", "--uts", "sh", "-c", 'hostname "$0" && exec "$@"', name]
    if subprocess.run([*prefix, "true"]).returncode:
        pytest.skip("there are no user namespaces here")
    return prefix


def with_library(source: str) -> list[str]:
    """What to put before a command, so that these functions in C replace the system's."""
    Path("library.c").write_text(source)
    output("cc", "-shared", "-fPIC", "library.c", "-o", "library.so", "-ldl")
    return ["env", f"LD_PRELOAD={Path('library.so').resolve()}"]


def with_clock(offset: str) -> list[str]:
    """What to put before a command, so that its wall clock is off. The dates of files stay as they are."""
    return [*_with_faketime(offset), "FAKETIME_DONT_FAKE_MONOTONIC=1"]


def with_patience() -> list[str]:
    """What to put before a command, so that its timeouts last ten times as long."""
    return _with_faketime("+0 x0.1")


def _with_faketime(time: str) -> list[str]:
    (library,) = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
    return ["env", f"LD_PRELOAD={library}", f"FAKETIME={time}", "NO_FAKE_STAT=1"]


@contextmanager
def calls_fail(machine: Machine, calls: str) -> Iterator[None]:
    """Meanwhile these system calls of the command fail with EIO. Those of its ranks do not."""
    errors = ["strace", "-fq", "-o", os.devnull, "-e", f"trace={calls}", "-e", f"inject={calls}:error=EIO"]
    with subprocess.Popen([*errors, "-p", str(machine.pid)]) as tracer:
        try:
            yield
            if tracer.poll():
                pytest.skip("strace may not attach to a process here")
        finally:
            tracer.kill()


def with_a_lost_answer(folder: str, name: str) -> list[str]:
    """What to put before commands, so that one gets EIO for creating a file of this `name` in this `folder`.

    The file is there all the same. That command also leaves the file `struck` in the working directory.
    """
    return with_library(f"""
        #define _GNU_SOURCE
        #include <dlfcn.h>
        #include <errno.h>
        #include <fcntl.h>
        #include <stdio.h>
        #include <string.h>
        #include <unistd.h>
        int linkat(int from, const char *old, int to, const char *new, int flags) {{
            if (((__typeof__(&linkat))dlsym(RTLD_NEXT, "linkat"))(from, old, to, new, flags)) return -1;
            char link[40], path[4096] = "/";
            snprintf(link, sizeof link, "/proc/self/fd/%d", to);
            if (readlink(link, path, sizeof path - 1) < 0) return 0;
            if (strcmp(strrchr(path, '/') + 1, "{folder}") || !strstr(new, "{name}")) return 0;
            if (open("{Path("struck").resolve()}", O_CREAT | O_EXCL, 0600) < 0) return 0;
            errno = EIO;
            return -1;
        }}
    """)
