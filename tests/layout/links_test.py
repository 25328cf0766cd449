"""Each link in the manual leads to a file of the project, and to a heading that is there."""

import re
import unittest
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
PAGES = [*ROOT.glob("*.md"), *ROOT.glob("docs/*.md"), *ROOT.glob("frozen/*/README.md"), ROOT / "journal/README.md"]


def prose_of(page):
    return re.sub(r"(?s)```.*?```", "", page.read_text())


def anchors_in(page):
    headings = re.findall(r"(?m)^#+ (.*)", prose_of(page))
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


def leads_somewhere(page, link):
    name, _, anchor = link.partition("#")
    target = page.parent / name if name else page
    return target.exists() and (not anchor or anchor in anchors_in(target))


class LinksTest(unittest.TestCase):
    def test_every_link_leads_somewhere(self):
        links = [(page, link) for page in PAGES for link in re.findall(r"\]\(([^): ]+)\)", prose_of(page))]
        self.assertGreater(len(links), 100)
        self.assertEqual([f"{page.name}: {link}" for page, link in links if not leads_somewhere(page, link)], [])

    def test_every_other_page_links_to_what_the_manual_still_has(self):
        folders = ("journal", "frozen", "lab", "spec", "tests")
        pages = [page for folder in folders for page in (ROOT / folder).rglob("*.md")]
        links = [(page, link) for page in pages for link in re.findall(r"\]\((\.[./]*/docs/[^)]+)\)", prose_of(page))]
        self.assertGreater(len(links), 20)
        self.assertEqual([f"{page.name}: {link}" for page, link in links if not leads_somewhere(page, link)], [])


if __name__ == "__main__":
    unittest.main()
