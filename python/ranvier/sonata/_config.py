"""A circuit's JSON files. Each value knows its file and its place, and is checked when it is read."""

from __future__ import annotations

import json
import math
import os
import re
import sys
from collections.abc import Mapping
from dataclasses import dataclass, replace
from datetime import datetime
from pathlib import Path
from typing import Any, NoReturn

from ranvier._tree import Tree
from ranvier.errors import ModelError
from ranvier.sonata._places import read_text

_VARIABLE = re.compile(r"\$\{(\w+)\}|\$(\w+)")
_INCLUDES = "network", "simulation"
# Where the files of `dynamics_params` are.
MODEL_FOLDERS = {"node": "point_neuron_models_dir", "edge": "synaptic_models_dir"}
# BMTK's own variables for the time of a run.
_TIMES = {"time": "%H-%M-%S", "date": "%Y-%m-%d", "datetime": "%Y-%m-%d_%H-%M-%S"}


@dataclass(frozen=True)
class Entry:
    """A value of a JSON file. One that is missing is `None`, like `null`.

    Attributes:
        raw: The value as it is written.
        file: Where it is written. Paths are relative to that.
        keys: The way to it within the file, for messages.
        variables: Those of the file's manifest, if it can have one. They are filled in only where a value is
            read, since the places of results may use variables that only a run can fill in.
    """

    raw: Any
    file: Path
    keys: str = ""
    variables: Mapping[str, Any] | None = None

    def __str__(self) -> str:
        return f"{self.file}: {self.keys}" if self.keys else str(self.file)

    def __bool__(self) -> bool:
        return self.raw is not None

    def __getitem__(self, key: str) -> Entry:
        separator = ": " if self.keys.endswith('"') else "." * bool(self.keys)
        value = self._of_type(dict, "an object in braces", {}).get(key)
        return replace(self, raw=value, keys=f"{self.keys}{separator}{key}")

    @property
    def value(self) -> Any:
        """The value, with the variables in it if it is a string."""
        return self._expanded(self.raw, ())

    def members(self, label: str | None = None) -> dict[str, Entry]:
        """Return those of an object. With a `label`, messages call them as in `input "lgn"`."""
        members = {name: self[name] for name in self._of_type(dict, "an object in braces", {})}
        return {name: replace(it, keys=f'{label} "{name}"') if label else it for name, it in members.items()}

    def items(self) -> list[Entry]:
        """Return those of a list."""
        items = self._of_type(list, "a list in brackets", [])
        return [replace(self, raw=it, keys=f"{self.keys}[{at}]") for at, it in enumerate(items)]

    def one_or_more(self) -> list[Entry]:
        """Return the items of a list, or else the value itself."""
        return self.items() if isinstance(self.value, list) else [self]

    def text(self) -> str:
        """Return a string."""
        return str(self._of_type(str, "a string in quotes"))

    def path(self) -> Path:
        """Return the name of a file or a folder."""
        return self.file.parent / self.text()

    def existing_file(self) -> Path:
        """Return the name of a file that is there."""
        if not os.path.isfile(path := self.path()):  # noqa: PTH113, since that raises for some names.
            self.refuse(f"there is no file {path} that can be read; check the name")
        return path

    def number(self, default: float | None = None, *, least: float = -math.inf) -> float:
        """Return a finite number."""
        value = self._of_type(int | float, "a number", default)
        if isinstance(value, bool) or not abs(value) <= sys.float_info.max:
            self._expected("a finite number")
        if value < least:
            self._expected(f"{least:g} or more")
        return float(value)

    def flag(self, *, default: bool = False) -> bool:
        """Return true or false. BMTK takes 0 and 1 too."""
        return bool(self._of_type(int, "true or false", default))

    def is_enabled(self) -> bool:
        """Whether an object is to be read. BMTK takes `"enabled": null` for false."""
        return self["enabled"].flag(default="enabled" not in self.members())

    def refuse(self, problem: str) -> NoReturn:
        """Raise an error about this value."""
        raise ModelError(f"{self}: {problem}")

    def _of_type(self, kind: Any, description: str, default: object = None) -> Any:
        value = self.value
        if default is not None and value in (None, [], {}):
            return default
        if value is None:
            raise ModelError(f"{self} is missing; give {description}")
        return value if isinstance(value, kind) else self._expected(description)

    def _expected(self, description: str) -> NoReturn:
        self.refuse(f"{json.dumps(self.value, ensure_ascii=False):.60} is not allowed; give {description}")

    def _expanded(self, text: Any, using: tuple[str, ...]) -> Any:
        variables = self.variables
        if variables is None or not isinstance(text, str):
            return text

        def value_of(found: re.Match[str]) -> Any:
            name = found[1] or found[2]
            if variables.get(name) is None:
                self.refuse(f'"${name}" has no value; define it in the "manifest"')
            if name in using:
                self.refuse(f'the "manifest" defines "${name}" by itself; give it a value')
            return self._expanded(variables[name], (*using, name))

        if whole := _VARIABLE.fullmatch(text):
            return value_of(whole)
        return _VARIABLE.sub(lambda found: str(value_of(found)), text)


class Config:
    """The sections of a configuration and of the files that it includes.

    As in PointNet, a section of `simulation` replaces that of `network`, and both replace the file's own.
    """

    def __init__(self, path: Path) -> None:
        self._path, self._sections = path, _sections(path, ())
        components = self["components"]
        folders = {key: components[key] or components["models_dir"] for key in MODEL_FOLDERS.values()}
        self._folders = {key: it.path() for key, it in folders.items() if it}

    def __getitem__(self, section: str) -> Entry:
        return self._sections.get(section, Entry(None, self._path, section))

    def parameters(self, folder_key: str, file: str) -> Entry:
        """Read a file of `dynamics_params`, from one of the folders in `components`."""
        if folder_key not in self._folders:
            self["components"].refuse(f'nothing says where "{file}" is; add {folder_key}')
        return read_json(self._folders[folder_key] / file)


def read_json(path: Path) -> Entry:
    """Read a file that holds one JSON object."""
    text = read_text(path)
    try:
        tree: Tree = json.loads(text)
    except (ValueError, RecursionError) as error:
        raise ModelError(f"{path} is not valid JSON: {error}") from None
    if not isinstance(tree, dict):
        raise ModelError(f"{path} holds {text.strip():.40}; give an object in braces")
    return Entry(tree, path)


def _sections(path: Path, including: tuple[Path, ...]) -> dict[str, Entry]:
    # Links are not followed: a folder that links to a shared configuration has its own files beside the link.
    path = Path(os.path.normpath(path.absolute()))
    root, now = read_json(path), datetime.now()
    if path.resolve() in including:
        return {}
    variables = {"configdir": str(path.parent), "configfname": str(path), "workingdir": str(Path.cwd())}
    variables |= {name: now.strftime(it) for name, it in _TIMES.items()}
    variables |= {name.lstrip("$"): it.raw for name, it in root["manifest"].members().items()}
    root = replace(root, variables=variables)
    sections = root.members()
    for key in _INCLUDES:
        if root[key]:
            sections |= _sections(root[key].existing_file(), (path.resolve(), *including))
    return sections
