"""The journal's index is complete, and no page links to a file or a heading that is gone."""

import re
from collections import Counter
from pathlib import Path

ROOT = Path(__file__).parents[1]
INDEX = ROOT / "journal" / "README.md"


def headings(page):
    titles = re.findall(r"(?m)^#+ (.*)", page.read_text())
    return {re.sub(r"[^\w\- ]", "", title.lower()).replace(" ", "-") for title in titles}


def resolves(page, link):
    name, _, heading = link.partition("#")
    target = page.parent / name if name else page
    return target.exists() and (not heading or heading in headings(target))


def test_the_journals_index_lists_each_file_once():
    """An entry is a list item or a table row that begins with its link."""
    entries = Counter(re.findall(r"(?m)^[-|] \[.*?\]\((.*?)\)", INDEX.read_text()))
    files = Counter(path.name for path in INDEX.parent.glob("*.md") if path != INDEX)
    assert not files - entries, "add these to journal/README.md"
    assert not entries - files, "these are listed twice, or are gone"


def test_every_link_resolves():
    pages = [*ROOT.glob("*.md"), *ROOT.glob("docs/*.md"), *ROOT.glob("journal/*.md")]
    links = [(page, link) for page in pages for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", page.read_text())]
    assert links
    assert [f"{page.relative_to(ROOT)}: {link}" for page, link in links if not resolves(page, link)] == []
