"""Dependencies run one way: no modules import each other, directly or by way of others."""

import re
from collections import defaultdict
from collections.abc import Iterator
from graphlib import TopologicalSorter
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]


@pytest.mark.parametrize("source", sorted(ROOT.glob("crates/*/src")), ids=lambda path: path.parent.name)
def test_sibling_modules_of_a_crate_form_no_circle(source: Path) -> None:
    files = {module_of(file.relative_to(source)): file for file in source.rglob("*.rs")}
    imports = defaultdict(set)
    for module, file in files.items():
        for path in paths_in(module, "" if "tests" in module else file.read_text()):
            # The siblings are where the two paths part.
            depth = next((at for at in range(1, len(module) + 1) if module[:at] != path[:at]), None)
            if depth and len(path) >= depth and path[:depth] in files:
                imports[module[:depth]].add(path[:depth])
    TopologicalSorter(imports).prepare()


def test_the_modules_of_the_package_form_no_circle() -> None:
    package, imports = ROOT / "python", {}
    files = {".".join(module_of(file.relative_to(package))): file for file in package.rglob("*.py")}
    for module, file in files.items():
        found = re.findall(r"^ *from (ranvier\S*) import (\w*)", file.read_text(), re.MULTILINE)
        imports[module] = {f"{it}.{name}" if f"{it}.{name}" in files else it for it, name in found}
    # The root only gathers the public names.
    del imports["ranvier"]
    TopologicalSorter(imports).prepare()


def module_of(file: Path) -> tuple[str, ...]:
    return tuple(part for part in file.with_suffix("").parts if part not in ("lib", "mod", "__init__"))


def paths_in(module: tuple[str, ...], text: str) -> Iterator[tuple[str, ...]]:
    """Yield the full form of each path that begins with `crate` or `super`, outside comments and tests."""
    code = re.sub(r"//.*", "", text).partition("mod tests {")[0]
    for start, rest in re.findall(r"\b(crate::|(?:super::)+)([\w:]+)", code):
        base = () if start == "crate::" else module[: -start.count("super")]
        yield (*base, *rest.split("::"))
