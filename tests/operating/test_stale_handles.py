"""Calls on a file fail for a moment, as when a client of NFS answers with ESTALE."""

from pathlib import Path

import pyarrow.parquet
import pytest
from known_issues.lab import RANVIER, Lab, output
from known_issues.models import cells, network

# It fails the OPEN-th opening of a list's copy, or the first look at the store after a `mkdir` of it.
PRELOADED = """
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int opens, looks;
static __thread int is_found;
int open64(const char *name, int flags, int mode) {
    if (strstr(name, "connection-lists/") && ++opens == atoi(getenv("OPEN") ?: "0"))
        return errno = ESTALE, -1;
    return syscall(SYS_openat, -100, name, flags, mode);
}
int mkdir(const char *name, int mode) {
    is_found = getenv("LOOK") && !strcmp(strrchr(name, '/') ?: "", "/store");
    return syscall(SYS_mkdirat, -100, name, mode);
}
int statx(int folder, const char *name, int flags, unsigned mask, void *status) {
    if (is_found && !looks++) return errno = ESTALE, -1;
    return syscall(SYS_statx, folder, name, flags, mask, status);
}
__attribute__((constructor)) static void spare_the_ranks(void) { unsetenv("LD_PRELOAD"); }
"""


@pytest.mark.parametrize("fault", ["OPEN", "LOOK"])
def test_a_launch_outlasts_one_stale_handle(lab: Lab, fault: str) -> None:
    file = lab.folder / "list.parquet"
    pyarrow.parquet.write_table(pyarrow.table({"source": [0, 1], "target": [1, 2]}), file)
    listed = {"source": "E", "target": "E", "rule": {"list": file.name}, "weight": 1, "delay": 1}
    lab.run(network([cells("E", 3)], [listed]), duration_ms=1)
    file.unlink()
    Path("stale.c").write_text(PRELOADED)
    output("cc", "-shared", "-fPIC", "-o", "stale.so", "stale.c")
    for nth in range(1, 7):
        faulty = ["env", f"{fault}={nth}", f"LD_PRELOAD={Path('stale.so').resolve()}", RANVIER]
        output(*faulty, "run", lab.store, "--out", lab.store, "--duration", 1 + nth, "--threads=1")
    assert lab.committed() == 70


@pytest.mark.parametrize("error", ["EIO", "ESTALE"])
@pytest.mark.parametrize("call", ["openat", "statx", "pread64"])
def test_a_launch_outlasts_failed_calls_on_its_list(lab: Lab, call: str, error: str) -> None:
    """Each thread's calls fail three times in a row, from its first, its second or its third on."""
    file = lab.folder / "list.parquet"
    pyarrow.parquet.write_table(pyarrow.table({"source": [0, 1], "target": [1, 2]}), file)
    listed = {"source": "E", "target": "E", "rule": {"list": file.name}, "weight": 1, "delay": 1}
    model = lab.file_of(network([cells("E", 3)], [listed]))
    for nth in range(1, 4):
        fault = f"inject={call}:error={error}:when={nth}..{nth + 2}"
        tracer = ["strace", "-f", "-o", "calls", "-P", file, "-e", f"trace={call}", "-e", fault]
        output(*tracer, RANVIER, "run", model, f"--out=store{nth}", "--duration=1", "--threads=1")
        assert "INJECTED" in Path("calls").read_text()
