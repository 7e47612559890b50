"""Every link in the manual leads to a file, and to a heading if it names one."""

from pathlib import Path

from links import dead_links, links

TOP = Path(__file__).parents[1]
PAGES = [*TOP.glob("*.md"), TOP / "examples/README.md", *TOP.glob("docs/**/*.md"),
         TOP / "journal/README.md"]


def test_no_link_is_dead():
    assert not dead_links(PAGES)


def test_every_page_is_linked_to():
    linked = {target for page, target, _ in links(PAGES) if target != page}
    assert not set(TOP.glob("docs/**/*.md")) - linked


def test_the_journals_index_lists_every_decision():
    index = TOP / "journal/README.md"
    assert not set(TOP.glob("journal/*.md")) - {index, *(page for _, page, _ in links([index]))}
