"""The tables that a weight function gets. What it computes from them has the same bits everywhere."""

from __future__ import annotations

from functools import cache, partial
from typing import TYPE_CHECKING, Any

import numpy as np

from ranvier._fronts.portable_arrays import INEXACT, call, unwrapped, wrapped
from ranvier.activity import _optional

if TYPE_CHECKING:
    from pandas import DataFrame


def portable_frame(table: DataFrame) -> DataFrame:
    """Return the same table, with columns that compute as portable arrays do."""
    frame: DataFrame = _classes()[1](table)
    return frame


class _Portable:
    """What such a table and its columns have in common."""

    @property
    def values(self) -> Any:
        return wrapped(super().values)  # type: ignore[misc]

    def to_numpy(self, *arguments: Any, **keywords: Any) -> Any:
        return wrapped(super().to_numpy(*arguments, **keywords))  # type: ignore[misc]

    def __array_ufunc__(self, ufunc: Any, method: str, *inputs: Any, **keywords: Any) -> Any:
        if method == "__call__" and ufunc.__name__ in INEXACT:
            ufunc = _Ufunc(ufunc)
        return super().__array_ufunc__(ufunc, method, *unwrapped(inputs), **keywords)  # type: ignore[misc]

    def __array_function__(self, function: Any, types: Any, arguments: Any, keywords: Any) -> Any:
        return wrapped(np.empty(0)).__array_function__(function, types, arguments, keywords)

    def __pow__(self, other: Any) -> Any:
        return self.__array_ufunc__(np.power, "__call__", self, other)

    def __rpow__(self, other: Any) -> Any:
        return self.__array_ufunc__(np.power, "__call__", other, self)


class _Ufunc:
    """Stands for one of NumPy's functions, so that pandas aligns its arguments and labels its result."""

    def __init__(self, ufunc: np.ufunc) -> None:
        self._ufunc, self.nin, self.nout = ufunc, ufunc.nin, ufunc.nout
        # By the name `power`, pandas would go to its operator.
        self.__name__ = f"portable {ufunc.__name__}"

    def __call__(self, *arrays: Any, **keywords: Any) -> Any:
        return call(partial(self._ufunc, **keywords), *arrays)


@cache
def _classes() -> tuple[Any, Any]:
    """Return those of a column and of a table. They are made late, since pandas may be missing."""
    pd = _optional("pandas")
    to_series, to_frame = property(lambda _: series), property(lambda _: frame)
    series: Any = type(
        "Series", (_Portable, pd.Series), {"_constructor": to_series, "_constructor_expanddim": to_frame}
    )
    frame: Any = type(
        "DataFrame", (_Portable, pd.DataFrame), {"_constructor": to_frame, "_constructor_sliced": to_series}
    )
    return series, frame
