"""Shows the events of `ranvier run --progress json`: in a notebook, on a terminal, or as lines for a log."""

import html
import sys
import textwrap
import time
from collections import deque
from itertools import zip_longest
from typing import Any, NoReturn

from tqdm import tqdm

from ranvier import _text


class Display:
    """Shows only what went wrong, and what the run has to wait for."""

    every_s = 0.1

    def __init__(self) -> None:
        self._latest: dict[str, Any] | None = None
        self._drawn_at = time.monotonic()
        self._said: deque[str] = deque(maxlen=8)

    def show(self, event: dict[str, Any]) -> None:
        """Take in an event. Each of the run's machines may tell of the same one."""
        if self.is_news(event) and event["text"] not in self._said:
            self._said.append(event["text"])
            self.say(event["text"])

    def stand(self, progress: dict[str, Any] | None) -> None:
        """Take in the latest progress, and draw it if it is time to."""
        self._latest = progress
        if time.monotonic() - self._drawn_at >= self.every_s:
            self._draw_latest()

    def is_news(self, event: dict[str, Any]) -> bool:
        """Tell whether an event deserves a line of its own."""
        return event["event"] in ("waiting", "warning")

    def say(self, text: str) -> None:
        """Leave a line."""
        _text.say(text)

    def draw(self, share: float, text: str) -> None:
        """Show where the run stands."""

    def close(self) -> None:
        """Leave the last state standing."""
        self._draw_latest()

    def _draw_latest(self) -> None:
        if self._latest:
            share = self._latest["simulated_ms"] / self._latest["until_ms"]
            self.draw(share, _text.printable(self._latest["text"]))
            self._drawn_at = time.monotonic()


class Lines(Display):
    """A plain line now and then."""

    every_s = 10

    def is_news(self, event: dict[str, Any]) -> bool:
        return event["event"] in ("epoch", "waiting", "notice", "warning")

    def draw(self, share: float, text: str) -> None:
        self.say(text)


class Bar(Display):
    """A bar on a terminal, with the figures on as many lines below as they need."""

    def __init__(self) -> None:
        super().__init__()
        self._bar = tqdm(total=1.0, bar_format="{elapsed} {bar} {percentage:3.0f}%", dynamic_ncols=True)
        self._lines: list[tqdm[NoReturn]] = []
        self.draw(0, "starting")

    def is_news(self, event: dict[str, Any]) -> bool:
        return event["event"] in ("notice", "warning")

    def say(self, text: str) -> None:
        tqdm.write(_text.printable(text), sys.stderr)

    def draw(self, share: float, text: str) -> None:
        self._bar.n = min(share, 1.0)
        self._bar.refresh()
        parts = textwrap.wrap(text, self._bar.format_dict["ncols"] or 80, max_lines=4)
        self._lines += [tqdm(bar_format="{desc}", dynamic_ncols=True) for _ in parts[len(self._lines) :]]
        for line, part in zip_longest(self._lines, parts):
            line.set_description_str(part or " ")

    def close(self) -> None:
        super().close()
        for line in self._bar, *self._lines:
            line.close()


class Cell(Display):
    """A bar in a notebook. It is plain HTML, so it needs no widgets, and is still there in the saved file."""

    def __init__(self) -> None:
        super().__init__()
        self._handle = sys.modules["IPython.display"].display(
            _bundle(0, "starting"), raw=True, display_id=True
        )

    def is_news(self, event: dict[str, Any]) -> bool:
        return event["event"] in ("notice", "warning")

    def draw(self, share: float, text: str) -> None:
        self._handle.update(_bundle(share, text), raw=True)


def display(wanted: bool) -> Display:
    """Return the display that suits where we run."""
    if not wanted:
        return Display()
    shell = sys.modules["IPython"].get_ipython() if "IPython" in sys.modules else None
    if hasattr(shell, "kernel"):
        return Cell()
    return Bar() if sys.stderr.isatty() else Lines()


def _bundle(share: float, text: str) -> dict[str, str]:
    bar = f'<progress value="{share:.4f}" style="width: 20em; vertical-align: middle"></progress>'
    return {"text/html": f"{bar} {html.escape(text)}", "text/plain": text}
