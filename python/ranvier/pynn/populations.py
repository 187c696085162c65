"""Populations, views and assemblies. Their parameters are arrays in the script's process until a run."""

from __future__ import annotations

from collections.abc import Callable
from copy import deepcopy
from itertools import accumulate
from typing import Any

import numpy as np
from numpy.typing import NDArray
from pyNN import common, errors
from pyNN.parameters import LazyArray, ParameterSpace, simplify

from ranvier._fronts.spelling import by_neuron, part
from ranvier._time_grid import on_grid
from ranvier._tree import Tree
from ranvier.pynn import blocks, differences, files, simulator
from ranvier.pynn.recording import Recorder
from ranvier.pynn.units import in_pynn_units, in_unit, units_of
from ranvier.pynn.unsupported import refuse
from ranvier.values import reusable


class ID(int, common.IDMixin):
    """A cell. They count from 0 through all populations."""

    local = True


class Assembly(common.Assembly):
    """Populations and views, taken together."""

    _simulator = simulator

    @property
    def receptor_types(self) -> list[str]:
        """Those that all members have. PyNN takes the first for excitation, so they keep their order."""
        first, *others = (it.receptor_types for it in self.populations)
        return [name for name in first if all(name in types for types in others)]

    @property
    def position_generator(self) -> Callable[[Any], NDArray[np.float64]]:
        """Gives a row for each cell, as a population's does. PyNN's gives columns, which spoils distances."""
        rows = np.asarray(self.positions, np.float64).T
        return lambda indices: rows[indices]

    def record(self, variables: Any, *arguments: Any, **keywords: Any) -> None:
        """Record variables of all members."""
        super().record(reusable(variables), *arguments, **keywords)

    def get_data(
        self, variables: Any = "all", gather: bool = True, clear: bool = False, annotations: Any = None
    ) -> Any:
        """Return the data of all members as one block. Views share a recorder, so clearing comes last."""
        variables = reusable(variables)
        offsets = accumulate((it.size for it in self.populations), initial=0)
        block = blocks.joined(
            [blocks.shifted(it.get_data(variables), next(offsets)) for it in self.populations]
        )
        block.name, block.description = self.label, self.describe()
        block.annotate(**annotations or {})
        if clear:
            self._clear()
        return block

    def write_data(
        self,
        io: Any,
        variables: Any = "all",
        gather: bool = True,
        clear: bool = False,
        annotations: Any = None,
    ) -> None:
        """Write the data of all members. They are cleared only once that has succeeded."""
        files.write(self.get_data(variables, annotations=annotations), io)
        if clear:
            self._clear()

    def _clear(self) -> None:
        for member in self.populations:
            member.recorder.clear()


class Cells:
    """What a population and a view of it have in common."""

    _simulator = simulator
    _assembly_class = Assembly
    # The population that holds their values, and their indices there.
    whole: Population
    indices: NDArray[np.int64]
    all_cells: NDArray[Any]
    celltype: Any
    size: int

    def set(self, **parameters: Any) -> None:
        """Set parameters: to a number, an array, a `RandomDistribution` or a function of the index."""
        schema = self.celltype.get_schema()
        for name in parameters.keys() - schema.keys():
            raise errors.NonExistentParameterError(name, type(self.celltype).__name__, schema)
        parameters = in_pynn_units(parameters, units_of(self.celltype))
        values = _evaluated(ParameterSpace(parameters, schema, (self.size,), type(self.celltype)), self.size)
        for name, array in values.items():
            self.whole.parameters[name][self.indices] = array
        simulator.state.note_values()
        differences.check_parameters(self, values, is_new=False, has_run=simulator.state.step > 0)

    def initialize(self, **initial_values: Any) -> None:
        """Set variables now, and for the start of each later segment."""
        for variable, value in in_pynn_units(initial_values, units_of(self.celltype)).items():
            lazy = simulator.state.streams.drawing(LazyArray(value, (self.size,), float))
            self.whole.set_variable(variable, self.indices, lazy.evaluate())

    def record(
        self, variables: Any, to_file: Any = None, sampling_interval: Any = None, locations: Any = None
    ) -> None:
        """Record variables, or with `None` no more. `end()` writes them `to_file`, if that is given."""
        variables = reusable(variables)
        super().record(variables, None, sampling_interval, locations)  # type: ignore[misc]
        if to_file and to_file is not True and variables is not None:
            self.whole.recorder.file = to_file
            self.whole.state.files.add(
                to_file,
                self.whole,
                self.all_cells,
                [variables] if isinstance(variables, str) else list(variables),
            )

    def _set_cell_initial_value(self, cell: ID, variable: str, value: float) -> None:
        cell.as_view().initialize(**{variable: value})
        differences.Difference.CELL_VALUE.report()

    def _set_cell_position(self, cell: ID, position: Any) -> None:
        super()._set_cell_position(cell, in_unit("a position", position, None))  # type: ignore[misc]

    def _get_parameters(self, *names: str) -> ParameterSpace:
        known = self.whole.parameters
        # A script may edit what it gets, and an array of `Sequence`s only points at them.
        values = {name: deepcopy(simplify(known[name][self.indices])) for name in names if name in known}
        return ParameterSpace(values, self.celltype.get_schema(), (self.size,))

    def _get_view(self, selector: object, label: str | None = None) -> PopulationView:
        return PopulationView(self, selector, label)


class PopulationView(Cells, common.PopulationView):
    """Some cells of a population."""

    def __init__(self, parent: Cells, selector: object, label: str | None = None) -> None:
        super().__init__(parent, selector, label)
        self.whole, self.indices = parent.whole, parent.indices[self.mask]


class Population(Cells, common.Population):
    """Cells of one type.

    Attributes:
        state: The simulation that it belongs to.
        name: That of the native population. It is the label, with a number if that is taken.
        parameters: An array by neuron for each, with PyNN's names and units.
        first_values: The same for the variables at time 0 of this segment.
        assignments: What `initialize` has done since the last run, as a model file spells it.
    """

    _recorder_class = Recorder
    name: str

    def __init__(self, *arguments: Any, **keywords: Any) -> None:
        self.state = state = simulator.state
        state.change_structure("a new population")
        self.first_values: dict[str, NDArray[np.float64]] = {}
        self.assignments: list[Tree] = []
        try:
            super().__init__(*arguments, **keywords)
        except BaseException:
            state.recorders.discard(getattr(self, "recorder", None))
            raise
        self._structure: Any = state.streams.drawing(self._structure)
        is_taken = any(it.name == self.label for it in state.populations)
        self.name = f"{self.label} ({len(state.populations)})" if is_taken else str(self.label)
        state.populations.append(self)
        differences.check_parameters(self, self.parameters, is_new=True, has_run=False)

    def _set_positions(self, positions: Any) -> None:
        super()._set_positions(in_unit("a position", positions, None))

    positions = common.Population.positions.setter(_set_positions)

    def set_variable(self, variable: str, indices: NDArray[np.int64], values: NDArray[np.float64]) -> None:
        """Give a variable new values at these indices."""
        state, known = simulator.state, self.celltype.default_initial_values
        if variable not in known:
            raise errors.NonExistentParameterError(variable, type(self.celltype).__name__, known)
        if variable in self.celltype.derived_variables and np.any(values != known[variable]):
            at_rest = self.parameters.get(self.celltype.derived_variables[variable])
            if state.step > 0 or at_rest is None or np.any(values != at_rest[indices]):
                refuse(f"setting {variable}", "It follows from the cell's parameters and its earlier spikes.")
        differences.check_variable(variable, values)
        merged = np.zeros(self.size)
        if variable in self.initial_values:
            merged[:] = self.initial_values[variable].evaluate()
        merged[indices] = values
        self.initial_values[variable] = LazyArray(simplify(merged), (self.size,), float)
        if state.step == 0:
            self.first_values[variable] = merged
        elif variable not in self.celltype.derived_variables:
            name, factor = self.celltype.native_variable(variable)
            chosen = np.sort(indices)
            value = by_neuron(merged[chosen] * factor)
            self.assignments = [it for it in self.assignments if it["time"] == state.t]
            self.assignments.append(
                {"time": state.t, "variable": name, "value": value, "neurons": part(chosen)}
            )
        state.note_values()

    def rewind(self) -> None:
        """Go back to time 0."""
        self.assignments = []
        self.first_values = {
            name: np.full(self.size, it.evaluate()) for name, it in self.initial_values.items()
        }

    def _create_cells(self) -> None:
        if not hasattr(self.celltype, "native_entry"):
            refuse(f"the cell type {type(self.celltype).__name__}", "Take one from ranvier.pynn.")
        self.whole, self.indices = self, np.arange(self.size)
        self.parameters = _evaluated(self.celltype.parameter_space, self.size)
        first = sum(it.size for it in simulator.state.populations)
        self.all_cells = np.fromiter(map(ID, range(first, first + self.size)), object, self.size)
        self._mask_local = np.ones(self.size, bool)
        for cell in self.all_cells:
            object.__setattr__(cell, "parent", self)


def _evaluated(space: ParameterSpace, size: int) -> dict[str, NDArray[Any]]:
    """Return an array by neuron for each parameter. Those of a receptor are `AMPA.tau_syn` and so on."""
    # PyNN's other backends draw from a copy of each generator too, so all give a script the same values.
    space, arrays = deepcopy(space), {}
    space.shape = (size,)
    space.flatten()
    for name, lazy in space.items():
        if isinstance(lazy, ParameterSpace) or name.endswith(".locations"):
            continue
        # A script may have written into a cell type's `parameter_space`.
        in_unit(name, lazy, None)
        is_number = lazy.dtype in (int, float)
        arrays[name] = np.empty(size, float if is_number else object)
        drawn = simulator.state.streams.drawing(lazy)
        arrays[name][:] = drawn.evaluate(simplify=True) if is_number else _sequences(name, drawn, size)
    return arrays


def _sequences(name: str, lazy: LazyArray, size: int) -> NDArray[Any]:
    """Return a `Sequence` for each neuron. It is a copy, since the script may reuse its arrays."""
    values = lazy.evaluate(simplify=True)
    copies = np.empty(size, object)
    for index in range(size):
        value = np.atleast_1d(values)[index] if isinstance(values, np.ndarray) else values
        numbers = on_grid(lazy.dtype(value).value, simulator.state.dt)
        copies[index] = lazy.dtype(np.array(numbers, float, ndmin=1))
        if name == "spike_times" and np.any(np.diff(copies[index].value) < 0):
            raise errors.InvalidParameterValueError(
                f"the spike_times of cell {index} are not in rising order"
            )
    return copies
