"""A circuit's configuration files as one dictionary, with the manifest's variables filled in."""

import contextlib
import json
import os
import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from ranvier._tree import Tree
from ranvier.errors import ModelError

_VARIABLE = re.compile(r"\$\{(\w+)\}|\$(\w+)")
_INCLUDES = "network", "simulation"


def read_config(path: Path, including: tuple[Path, ...] = ()) -> Tree:
    """Read a file and those that it includes. Paths of files and folders become absolute.

    As in PointNet, a section of `simulation` replaces that of `network`, and both replace the file's own.
    """
    # Links are not followed: a folder that links to a shared configuration has its own files beside the link.
    path = Path(os.path.normpath(path.absolute()))
    tree = read_json(path)
    manifest = {name.lstrip("$"): value for name, value in tree.pop("manifest", {}).items()}
    variables = {"configdir": str(path.parent), "workingdir": str(Path.cwd()), **manifest}
    # Where results go is no part of the model, and may use variables that only a run can fill in.
    tree.pop("output", None)
    config: Tree = _resolved(tree, "", variables, path)
    including = path.resolve(), *including
    for included in [Path(config.pop(key)) for key in _INCLUDES if key in config]:
        if included.resolve() not in including:
            config |= read_config(included, including)
    return config


def read_json(path: Path) -> Tree:
    """Read a file that holds one JSON object."""
    try:
        tree: Tree = json.loads(path.read_text(encoding="utf-8"))
    except OSError as error:
        raise ModelError(f"cannot read {path}: {error.strerror}") from None
    except ValueError as error:
        raise ModelError(f"{path} is not valid JSON: {error}") from None
    return tree


def dynamics_params(config: Tree, folder_key: str, file: object) -> Tree:
    """Read the parameters of a type of node or edge from one of the folders in `components`."""
    if not isinstance(file, str):
        return {}
    components = config.get("components", {})
    if (folder := components.get(folder_key, components.get("models_dir"))) is None:
        raise ModelError(f'nothing says where "{file}" is; add components.{folder_key} to the configuration')
    return read_json(Path(folder, file))


@contextlib.contextmanager
def within(place: str) -> Iterator[None]:
    """Say in an error which part of the circuit it is about."""
    try:
        yield
    except ModelError as error:
        error.message = f"{place}: {error.message}"
        error.args = (error.message,)
        raise


def required(entry: Tree, key: str) -> Any:
    """Return a value that has to be there."""
    if entry.get(key) is None:
        raise ModelError(f'"{key}" is missing; add it')
    return entry[key]


def _resolved(value: Any, key: str, variables: Tree, file: Path) -> Any:
    if isinstance(value, dict):
        return {name: _resolved(it, name, variables, file) for name, it in value.items()}
    if isinstance(value, list):
        return [_resolved(it, key, variables, file) for it in value]
    if not isinstance(value, str):
        return value
    value = _expanded(value, variables, file)
    return str(file.parent / value) if key in _INCLUDES or key.endswith(("file", "_dir")) else value


def _expanded(text: object, variables: Tree, file: Path) -> Any:
    def value_of(found: re.Match[str]) -> Any:
        name = found[1] or found[2]
        if name not in variables:
            raise ModelError(f'{file} uses "${name}", which has no value; define it in the "manifest"')
        return _expanded(variables[name], {key: it for key, it in variables.items() if key != name}, file)

    if not isinstance(text, str):
        return text
    if whole := _VARIABLE.fullmatch(text):
        return value_of(whole)
    return _VARIABLE.sub(lambda found: str(value_of(found)), text)
