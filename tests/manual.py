"""The code blocks of the manual, for tests that run them."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[1]


def read_page(page):
    return (ROOT / "docs" / page).read_text()


def read_snippets(page, language):
    return re.findall(rf"```{language}\n(.*?)```", read_page(page), re.DOTALL)
