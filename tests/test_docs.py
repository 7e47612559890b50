"""Every link in the manual leads to a file, and to a heading if it names one."""

import re
from pathlib import Path

TOP = Path(__file__).parents[1]
PAGES = [*TOP.glob("*.md"), TOP / "examples/README.md", *TOP.glob("docs/**/*.md")]


def prose(page):
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(), flags=re.DOTALL | re.MULTILINE)


def anchors(page):
    headings = re.findall(r"^#+ (.*)", prose(page), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def links():
    for page in PAGES:
        for path, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", prose(page)):
            yield page, (page.parent / path).resolve() if path else page, anchor


def test_no_link_is_dead():
    assert not [f"{page}: {target}#{anchor}" for page, target, anchor in links()
                if not target.exists() or anchor and anchor not in anchors(target)]


def test_every_page_is_linked_to():
    linked = {target for page, target, _ in links() if target != page}
    assert not set(TOP.glob("docs/**/*.md")) - linked
