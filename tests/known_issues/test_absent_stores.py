"""A file system that is unmounted, and a store that only seems to be on one. A link stands for the mount."""

import shutil
from collections.abc import Iterator
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest

import ranvier as rv

from .expecting import fails, mostly_fails, require
from .lab import Lab
from .models import pair


@pytest.fixture
def link(lab: Lab) -> Iterator[Path]:
    """It leads to another file system, and the lab's store is below it."""
    with TemporaryDirectory(dir="/dev/shm") as disk:
        if Path(disk).stat().st_dev == lab.folder.stat().st_dev:
            pytest.skip("there is no second file system")
        link = lab.folder / "scratch"
        link.symlink_to(disk)
        lab.store = link / "store"
        yield link


@pytest.mark.parametrize("unmounts", [pytest.param(False, id="control"), pytest.param(True, marks=fails)])
def test_a_follower_in_python_waits_for_a_file_system_that_is_unmounted(
    lab: Lab, link: Path, unmounts: bool
) -> None:
    """`Log` opens the store anew for each call, so it does not remember the device that the store was on."""
    assert lab.launch(pair(20), duration_ms=100).wait() == 0

    def looks() -> Iterator[bool]:
        away = link.rename(lab.folder / "away") if unmounts else link
        yield False
        away.rename(link)
        yield True

    try:
        assert list(rv.Run(lab.store).follow(until=looks().__next__))
    except rv.RanvierError as error:
        require(False, error)


@mostly_fails
def test_a_launch_ends_if_its_store_is_deleted_with_the_link_that_led_to_it(lab: Lab, link: Path) -> None:
    """What is left of the path is on another device than the store was, just as after an unmount."""
    machine = lab.launch(pair(20))
    lab.wait_for(lab.committed)
    disk = link.readlink()
    link.unlink()
    shutil.rmtree(disk / "store", ignore_errors=True)
    require(machine.exit_code(12) == 1, machine.last_words())
