"""Each open bug has an expected failure and a line in the known issues, and each expected failure is an open bug."""

import re
import unittest
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
PAGES = ("README.md", "frozen/rule4/README.md")  # The first sums up the frozen rule's, and links to them.


def bugs_that_are(*statuses):
    status_of = {
        path.stem: re.search(r"(?m)^Status: (.*)", path.read_text())[1] for path in ROOT.glob("journal/bugs/*.md")
    }
    return {name for name, status in status_of.items() if status in statuses}


class KnownIssuesTest(unittest.TestCase):
    def test_the_tests_and_the_manual_name_the_open_bugs(self):
        sources = "".join(path.read_text() for kind in ("cc", "py") for path in ROOT.glob(f"tests/**/*_test.{kind}"))
        expected = set(re.findall(r'(?i)known_bug\(\s*"([a-z0-9-]+)"', sources))
        issues = "".join((ROOT / page).read_text() for page in PAGES)
        listed = set(re.findall(r"journal/bugs/([a-z0-9-]+)\.md", issues))
        self.assertEqual(listed, bugs_that_are("open"))
        self.assertEqual(expected - bugs_that_are("limit"), listed)


if __name__ == "__main__":
    unittest.main()
