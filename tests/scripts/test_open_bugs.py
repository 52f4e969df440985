"""Each expected failure in C++ names an entry of the journal, as `open_bug` requires in Python."""

import re

from local_network import REPOSITORY


def test_each_names_a_bug_of_the_journal():
    sources = "".join(file.read_text() for file in (REPOSITORY / "tests").rglob("*.cpp"))
    named = set(re.findall(r'expect_open_bug\(\s*"([^"]+)"', sources))
    assert named
    assert not named - {file.stem for file in (REPOSITORY / "journal/bugs").glob("*.md")}
