"""Under a launcher a script writes its models into the store, and waits for room there as a run does."""

import errno
import time
from collections.abc import Callable
from typing import TypeVar

from ranvier._text import say
from ranvier.errors import StoreError

_Result = TypeVar("_Result")

_RETRY_S = 0.5


def once_there_is_room(write: Callable[[], _Result], *, is_in_store: bool) -> _Result:
    """Repeat a `write` for as long as it finds a store full."""
    has_said = False
    while True:
        try:
            return write()
        except (OSError, StoreError) as error:
            cause = error if isinstance(error, OSError) else error.__context__
            if not (
                is_in_store and isinstance(cause, OSError) and cause.errno in (errno.ENOSPC, errno.EDQUOT)
            ):
                raise
            if not has_said:
                say(f"waiting for room in the store: {cause.strerror}")
            has_said = True
        time.sleep(_RETRY_S)
