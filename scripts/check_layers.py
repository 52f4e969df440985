"""Fails if a file in src/ includes one from a layer, or a folder of its layer, that its own is not built on.

The layers are those that the CMake files declare with mosaic_layer(NAME LOWER...).
"""

import re
import sys
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
DECLARATION = re.compile(r"^mosaic_layer\((.+)\)", re.MULTILINE)
INCLUDE = re.compile(r'\s*(?:#\s*include|import)\s*"([^"]+/[^"]+)"')

# The folders of a layer, lowest first. The files directly in a layer are its shared types and its facade, and have no
# place in the order.
FOLDERS = {
    "dht": [
        "flow",
        "gossip",
        "directory",
        "upgrade",
        "juries",
        "reads",
        "liveness",
        "consensus",
        "replication",
        "regions",
        "placement",
        "recovery",
    ],
    "index": ["vocabulary", "postings", "upkeep"],
    "search": ["records", "notes", "archive", "query", "forks", "guests"],
    "tools": ["cluster", "load"],
}


def visible_layers() -> dict[str, set[str]]:
    """For each layer, itself and all that lie below it."""
    visible: dict[str, set[str]] = {}
    for file in [REPOSITORY / "CMakeLists.txt", *sorted(REPOSITORY.glob("cmake/targets/*.cmake"))]:
        for declaration in DECLARATION.findall(file.read_text()):
            name, *lower = declaration.split()
            visible[name] = {name}.union(*(visible[layer] for layer in lower))
    return visible


def objection(file: Path, included: Path, allowed_layers: set[str]) -> str | None:
    """Why `file` may not include `included`. Both are relative to src/."""
    layer, *folders = file.parent.parts
    other_layer, *other_folders = included.parent.parts
    if other_layer not in allowed_layers:
        return f"{other_layer} is not below {layer}"
    if other_layer != layer or layer not in FOLDERS:
        return None
    order = FOLDERS[layer]
    if folders and folders[0] not in order:
        return f"{layer}/{folders[0]} needs a place in FOLDERS of scripts/check_layers.py"
    if folders and other_folders and other_folders[0] in order[order.index(folders[0]) + 1 :]:
        return f"{layer}/{other_folders[0]} is not below {layer}/{folders[0]}"
    return None


def upward_includes() -> list[str]:
    sources = REPOSITORY / "src"
    found = []
    for layer, allowed in visible_layers().items():
        for file in sorted((sources / layer).rglob("*")):
            if file.suffix not in {".h", ".cpp", ".proto"}:
                continue
            for number, line in enumerate(file.read_text().splitlines(), 1):
                include = INCLUDE.match(line)
                if include and (reason := objection(file.relative_to(sources), Path(include[1]), allowed)):
                    found.append(f"{file.relative_to(REPOSITORY)}:{number}: {reason}")
    return found


if __name__ == "__main__":
    sys.exit("\n".join(upward_includes()) or 0)
