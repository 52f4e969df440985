"""Describes the formats that peers share, a line for each. As a program, it records them for the highest level."""

import re
import subprocess
from pathlib import Path

from local_network import PROGRAM, REPOSITORY

SOURCES = REPOSITORY / "src"
METHOD = re.compile(r"Method k\w+\{(?:\.id = )?(\d+), [\w.= :]*Priority::(\w+)\}")
SERVICE = re.compile(r"ServiceId k\w+\{(\d+)\}")
SCHEMA_PART = re.compile(r"(message|enum|oneof) (\w+) \{|(\})|(?:\b([\w.<>, ]+) )?\w+ = (\d+)[^;]*;")


def record_of(level):
    return Path(__file__).with_name(f"{level}.txt")


def fields_of(schema):
    """Without their names, which do not travel."""
    text = re.sub(r"//.*", "", schema)
    scopes = [re.search(r"package ([\w.]+);", text)[1]]
    for _, opened, closed, kind, number in SCHEMA_PART.findall(text):
        if opened:
            scopes.append(opened)
        elif closed:
            scopes.pop()
        else:
            yield f"field {'.'.join(scopes)} {number} {kind or 'value'}"


def describe():
    """The levels that the sources speak, and the lines."""
    levels, *lines = subprocess.check_output(PROGRAM.with_name("level-samples"), text=True).splitlines()
    for file in sorted(SOURCES.rglob("*.*")):
        if file.suffix == ".proto":
            lines += fields_of(file.read_text())
        elif file.suffix in (".h", ".cpp"):
            layer = file.relative_to(SOURCES).parts[0]
            lines += [f"method {layer} {number} {priority}" for number, priority in METHOD.findall(file.read_text())]
            lines += [f"service {layer} {number}" for number in SERVICE.findall(file.read_text())]
    lowest, highest = map(int, levels.split())
    return range(lowest, highest + 1), lines


if __name__ == "__main__":
    levels, lines = describe()
    record_of(levels[-1]).write_text("".join(f"{line}\n" for line in lines))
