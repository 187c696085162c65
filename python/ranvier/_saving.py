"""Saving a run or a file, in a folder that colleagues may be able to write."""

import errno
import os
import stat
import tempfile
from pathlib import Path

from ranvier._native import Log, follow_links_to
from ranvier.errors import StoreError, UsageError

# As many as Linux follows.
MOST_LINKS = 40


def save_copy(log: Log, target: Path) -> None:
    """Copy a run to a new or empty directory. It appears whole or not at all, and is durable on return."""
    try:
        named_anew = [target, *(folder for folder in target.parents if not folder.exists())]
        # Only a new or empty directory is replaced, so the name that counts is that of the draft.
        follow_links_to(named_anew[-1].parent, ".ranvier-")
        target.parent.mkdir(parents=True, exist_ok=True)
        if target.exists() and any(target.iterdir()):
            raise StoreError(f"{target} is not empty; choose a new place")
        with tempfile.TemporaryDirectory(prefix=".ranvier-", dir=target.parent) as drafts:
            # A temporary directory is closed to other users, but a saved run need not be.
            draft = Path(drafts, "store")
            draft.mkdir()
            if not log.copy_to(str(draft)):
                raise UsageError("the run replaces its parts faster than they can be copied; stop it first")
            if target.exists():
                # The empty directory that the copy replaces may have been closed to others.
                draft.chmod(draft.stat().st_mode & (target.stat().st_mode | ~0o077))
            draft.rename(target)
        for folder in named_anew:
            _sync(folder.parent)
    except OSError as error:
        raise StoreError(f"cannot save the run in {target}: {error}") from None


def save_text(text: str, path: Path) -> None:
    """Write a file, but not through another user's link."""
    with open(path, "w", encoding="utf-8", opener=own_links_only) as file:
        file.write(text)


def own_links_only(path: str | Path, flags: int) -> int:
    """An `opener` for `open` that follows no link of another user's, which could lead to any file of ours."""
    name = Path(path)
    for _ in range(MOST_LINKS):
        place = follow_links_to(name.parent, name.name)
        try:
            return os.open(place, flags | os.O_NOFOLLOW, 0o666)
        except OSError as error:
            if error.errno != errno.ELOOP:
                raise
        link = place.lstat()
        if not stat.S_ISLNK(link.st_mode) or link.st_uid not in (0, os.geteuid()):
            raise UsageError(f"{path} is a link that another user has made; choose another name")
        # The links of /proc, to which /dev/stdout leads, are the kernel's own.
        if place.is_relative_to("/proc"):
            return os.open(place, flags, 0o666)
        name = place.parent / place.readlink()
    raise OSError(errno.ELOOP, os.strerror(errno.ELOOP), str(path))


def _sync(folder: Path) -> None:
    try:
        descriptor = os.open(folder, os.O_RDONLY)
    except PermissionError:
        # A folder that may be written but not read cannot be synced by itself.
        return os.sync()
    try:
        os.fsync(descriptor)
    except OSError as error:
        # Some file systems have folders that need no sync.
        if error.errno != errno.EINVAL:
            raise
    finally:
        os.close(descriptor)
