"""Breaks each rule about listings and removal in turn, and prints the tests that notice. Run it from the root."""

import re
import subprocess
from pathlib import Path

RECORDS = Path("src/search/records")
BREAKS = [
    ("a write may be saved in a later epoch", "publisher.cpp", ", .only_in_epoch = dht::epoch_of(*version)", ""),
    ("a removal that reads nothing writes nothing", "publisher.cpp", "  if (name) {\n    names",
     "  if (names.empty()) { co_return removal; }\n  if (name) {\n    names"),
    ("a tombstone covers nothing", "stored_record.cpp", "entry.version < tombstone", "entry.version == tombstone"),
    ("the guard ignores the fence", "guard.cpp", "entry.version < record.fence", "false"),
    ("clean-up stores no fence", "janitor.cpp", "!co_await dht_.write_as_first_holder(fence)", "false"),
    ("clean-up does not wait for its fence", "janitor.cpp", "!co_await dht_.write_as_first_holder(fence)",
     "((void)dht_.write_as_first_holder(fence), false)"),
    ("finishing takes a new version", "janitor.cpp", "index_.save(id.key, record.body_version",
     "index_.save(id.key, dht_.next_version(id.key)"),
    ("a new first holder does not sweep", "janitor.cpp", "co_await sweep(range);", ""),
    ("a search learns no clean-up version", "record_reader.cpp", "ids.size() == 1", "false"),
    ("bare descriptors overwrite keypoints", "guard.cpp", "summary->keypoint_count > 0", "true"),
    ("signatures are not checked", "guard.cpp", "!is_genuine_statement(entry)", "false"),
    ("no done marks", "publisher.cpp", "  mark_done(draft.id, slot, *version);\n", ""),
]

for rule, name, old, new in BREAKS:
    file = RECORDS / name
    text = file.read_text()
    assert old in text, rule
    try:
        file.write_text(text.replace(old, new))
        subprocess.run(["ninja", "-C", "build", "-j8", "search_tests"], check=True, stdout=subprocess.DEVNULL)
        run = subprocess.run(["build/bin/search_tests", "--gtest_filter=Listings.*:Removal*:Tidying.*"],
                             capture_output=True, text=True)
        failed = sorted(set(re.findall(r"FAILED  \] (\w+\.\w+)", run.stdout)))
        print(f"{rule}: exit {run.returncode}, {len(failed)} failed {failed[:3]}", flush=True)
    finally:
        file.write_text(text)
