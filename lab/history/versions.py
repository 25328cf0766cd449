"""The versions of the rules in the last release and in this tree."""

import re
from pathlib import Path

HEADER = Path(__file__).resolve().parents[2] / "src/roster/upgrade.h"
RELEASED_RULES = 5
HAS_NEW_RULES = int(re.findall(r"kNewestRules\{(\d+)", HEADER.read_text())[0]) > RELEASED_RULES
