"""A hook for MkDocs. Pages link to source files, which the site does not hold: there, only the text stays.

A link with a title names a test in its file, so the site shows both the file and that name.
"""

import logging
import re
from pathlib import Path
from typing import Any

LINK_UPWARDS = re.compile(r'\[([^\]]+)\]\((\.\./[^)# ]*)(?: "(\w+)")?[^)]*\)')


def on_page_markdown(markdown: str, *, page: Any, config: Any, **_: object) -> str:
    def resolve(link: re.Match[str]) -> str:
        target = Path(page.file.abs_src_path).parent.joinpath(link[2]).resolve()
        if not target.exists():
            logging.getLogger("mkdocs.hooks").warning(
                "%s links to the missing %s", page.file.src_uri, link[2]
            )
        if target.is_relative_to(config.docs_dir):
            return link[0]
        return f"`{link[2].removeprefix('../')}::{link[3]}`" if link[3] else link[1]

    return LINK_UPWARDS.sub(resolve, markdown)
