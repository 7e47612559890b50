"""The links between Markdown pages."""

import re
from collections.abc import Iterable, Iterator
from pathlib import Path


def prose(page: Path) -> str:
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(), flags=re.DOTALL | re.MULTILINE)


def anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", prose(page), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def links(pages: Iterable[Path]) -> Iterator[tuple[Path, Path, str]]:
    """Each one's page, target and heading."""
    for page in pages:
        for path, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", prose(page)):
            yield page, (page.parent / path).resolve() if path else page, anchor


def dead_links(pages: Iterable[Path]) -> list[str]:
    return [f"{page}: {target}#{anchor}" for page, target, anchor in links(pages)
            if not target.exists() or anchor and anchor not in anchors(target)]
