"""Fails if a file in src/ includes one from a layer that its own is not built on.

The layers are those that the CMake files declare with mosaic_layer(NAME LOWER...).
"""

import re
import sys
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
DECLARATION = re.compile(r"^mosaic_layer\((.+)\)", re.MULTILINE)
INCLUDE = re.compile(r'\s*(?:#\s*include|import)\s*"([^/"]+)/')


def visible_layers() -> dict[str, set[str]]:
    """For each layer, itself and all that lie below it."""
    visible: dict[str, set[str]] = {}
    for file in [REPOSITORY / "CMakeLists.txt", *sorted(REPOSITORY.glob("cmake/targets/*.cmake"))]:
        for declaration in DECLARATION.findall(file.read_text()):
            name, *lower = declaration.split()
            visible[name] = {name}.union(*(visible[layer] for layer in lower))
    return visible


def upward_includes() -> list[str]:
    found = []
    for layer, allowed in visible_layers().items():
        for file in sorted((REPOSITORY / "src" / layer).rglob("*")):
            if file.suffix not in {".h", ".cpp", ".proto"}:
                continue
            for number, line in enumerate(file.read_text().splitlines(), 1):
                if (include := INCLUDE.match(line)) and include[1] not in allowed:
                    found.append(f"{file.relative_to(REPOSITORY)}:{number}: {include[1]} is not below {layer}")
    return found


if __name__ == "__main__":
    sys.exit("\n".join(upward_includes()) or 0)
