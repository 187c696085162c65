"""A run on one page."""

from __future__ import annotations

import html
import os
from dataclasses import dataclass
from pathlib import Path

from ranvier._command import location
from ranvier._saving import save_text


@dataclass(frozen=True, repr=False)
class Report:
    """A self-contained HTML page about a run. A notebook shows it inline, and keeps it in the saved file.

    Attributes:
        html: The page.
    """

    html: str

    def save(self, path: str | os.PathLike[str]) -> None:
        """Write the page to a file."""
        save_text(self.html, Path(location(path)))

    def __repr__(self) -> str:
        return f"<Report: {len(self.html) / 1e3:,.0f} kB of HTML, for a notebook or for `save`>"

    def _repr_html_(self) -> str:
        # A frame keeps the page's styles and scripts apart from the notebook's. The page sets its own height.
        style = "width: 100%; height: 800px; border: 0"
        return f'<iframe title="Ranvier report" style="{style}" srcdoc="{html.escape(self.html)}"></iframe>'
