"""The known issues, in the README and in docs/known-issues.md, and the expected failures name each other."""

import re
from importlib import import_module
from os.path import normpath
from pathlib import Path

from .lab import ROOT

LINK = r'\[test\]\((\S+) "(\w+)"\)'
# These Rust tests expect a panic because it is right.
GUARDS = {
    "a_missing_thousandth_is_noticed",
    "a_spike_heard_too_late_is_never_ignored",
    "an_engine_never_advances_without_its_state",
}


def entries() -> list[tuple[Path, str]]:
    """Each listed bug, with the folder to which its links are relative."""
    in_readme = (ROOT / "README.md").read_text().split("\n## Known issues\n")[1].split("\n## ")[0]
    lists = {ROOT: in_readme, ROOT / "docs": (ROOT / "docs/known-issues.md").read_text()}
    return [
        (folder, line)
        for folder, text in lists.items()
        for line in text.splitlines()
        if line.startswith("- ")
    ]


def is_expected_to_fail(test: object) -> bool:
    marks = getattr(test, "pytestmark", [])
    cases = [case for mark in marks if mark.name == "parametrize" for case in mark.args[1]]
    of_cases = [mark for case in cases for mark in getattr(case, "marks", [])]
    return any(mark.name == "xfail" for mark in [*marks, *of_cases])


def expected_in_python() -> list[tuple[Path, str]]:
    return [
        (file, name)
        for file in Path(__file__).parent.glob("test_*.py")
        for name, test in vars(import_module(f".{file.stem}", __package__)).items()
        if name.startswith("test_") and is_expected_to_fail(test)
    ]


def expected_with_brian() -> list[tuple[Path, str]]:
    """These need Brian's environment, so they lie beside its other tests, and cannot be imported here."""
    return [
        (file, re.findall(r"def (test_\w+)", function)[0])
        for file in ROOT.glob("tests/brian/test_*.py")
        for function in file.read_text().split("\n\n\n")
        if "xfail" in function
    ]


def expected_in_rust() -> list[tuple[Path, str]]:
    return [
        (file, name)
        for file in ROOT.glob("crates/**/*.rs")
        for name in re.findall(r"#\[should_panic.*?\bfn (\w+)", file.read_text(), re.DOTALL)
        if name not in GUARDS
    ]


def test_each_entry_links_to_its_tests_or_says_that_it_has_none() -> None:
    ending = rf" \((no test|{LINK}(, {LINK})*)\)$"
    assert [entry for _, entry in entries() if not re.search(ending, entry)] == []


def test_each_expected_failure_has_one_entry_and_each_link_an_expected_failure() -> None:
    linked = [
        (Path(normpath(folder / file)), name)
        for folder, entry in entries()
        for file, name in re.findall(LINK, entry)
    ]
    assert set(linked) == {*expected_in_python(), *expected_with_brian(), *expected_in_rust()}
    assert len(set(linked)) == len(linked)


def test_no_other_suite_expects_a_failure() -> None:
    """PyNN's scenarios are its own, and two need features that Ranvier does not have."""
    listed = {file for file, _ in expected_with_brian()}
    others = {file for file in ROOT.glob("tests/**/*.py") if file.parent != Path(__file__).parent} - listed
    assert [file for file in others if "xfail" in file.read_text()] == [ROOT / "tests/pynn/scenarios.py"]
