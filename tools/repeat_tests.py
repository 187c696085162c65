"""Run the new and changed tests of real processes many times on a loaded host, and fail if any fails once.

A test counts as changed if its function differs from that of an earlier commit, or if it uses a function or a
constant of its file that does. `make repeat` builds what the tests need, and calls this.
"""

import argparse
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

RUST_TESTS = "crates/cli/tests/processes"
NAME = re.compile(r"^(?:(?:pub )?(?:def|class|fn|const) (\w+)|(\w+)(?::[^=\n]+)? = )", re.MULTILINE)


def git(*words: str) -> str:
    return subprocess.run(["git", *words], stdout=subprocess.PIPE, text=True, check=True).stdout


def definitions(source: str) -> dict[str, str]:
    """Return the text of each definition at the top level of a file, with its decorators or attributes."""
    paragraphs = re.split(r"\n\n+(?=\S)", source)
    return {"".join(name): text for text in paragraphs for name in NAME.findall(text)}


def changed_tests(base: str, file: str) -> list[str]:
    now = definitions(Path(file).read_text())
    before = definitions(git("show", f"{base}:{file}")) if git("ls-tree", base, file) else {}
    changed = {name for name, text in now.items() if text.strip() != before.get(name, "").strip()}
    while users := {it for it in now.keys() - changed if changed & set(re.findall(r"\w+", now[it]))}:
        changed |= users
    return sorted(it for it in changed if it.startswith("test_") or "#[test]" in now[it])


def commands(base: str, paths: list[str], brian_python: str) -> list[list[str]]:
    """Return a command for each file that has changed tests."""
    found = []
    for file in git("diff", "--name-only", "--diff-filter=d", base, "--", *paths).splitlines():
        path = Path(file)
        if path.match(f"{RUST_TESTS}/*.rs") and (tests := changed_tests(base, file)):
            names = [f"{path.stem}::{it}" for it in tests]
            runner = ["cargo", "test", "--locked", "-p", "ranvier-cli", "--test", "processes"]
            found.append([*runner, "--", "--exact", "--test-threads=2", *names])
        elif path.match("test_*.py") and (tests := changed_tests(base, file)):
            python = brian_python if path.is_relative_to("tests/brian") else sys.executable
            found.append(
                [python, "-m", "pytest", "-qp", "no:cacheprovider", *(f"{file}::{it}" for it in tests)]
            )
    return found


def passes(command: list[str]) -> bool:
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if done.returncode:
        print(f"FAILED: {' '.join(command)}\n{done.stdout}", flush=True)
    return done.returncode == 0


def main() -> None:
    cores = len(os.sched_getaffinity(0))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("base", help="the commit to compare with")
    parser.add_argument("paths", nargs="*", default=["tests", RUST_TESTS], help="only the tests below these")
    parser.add_argument("--brian-python", required=True, help="the interpreter for tests/brian")
    parser.add_argument("--rounds", type=int, default=20)
    parser.add_argument("--jobs", type=int, default=cores, help="so many files are tested side by side")
    parser.add_argument("--load", type=int, default=cores // 2, help="so many other processes spin meanwhile")
    arguments = parser.parse_intermixed_args()
    each = commands(arguments.base, arguments.paths, arguments.brian_python)
    with ExitStack() as spinners, ThreadPoolExecutor(arguments.jobs) as pool:
        for _ in range(arguments.load):
            spinner = spinners.enter_context(subprocess.Popen([sys.executable, "-c", "while True: pass"]))
            spinners.callback(spinner.kill)
        outcomes = list(pool.map(passes, each * arguments.rounds))
    print(f"{sum(outcomes)} of {len(outcomes)} runs passed: {len(each)} files, {arguments.rounds} times each")
    sys.exit(not all(outcomes))


if __name__ == "__main__":
    main()
