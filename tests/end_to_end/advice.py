"""A command that fails in doubt, and a user who pastes its advice."""

import json
import os
import subprocess

from local_network import PROGRAM, mosaic


def listings_of(peer):
    return json.loads(mosaic("list", "--json", "--peer", peer.url).stdout)["listings"]


def in_doubt(peer, *arguments, command="publish"):
    """It must fail, and lose neither a text nor a picture that it says it keeps. Returns the failed files' entries."""
    before = listings_of(peer)
    done = mosaic(command, *arguments, "--json", "--peer", peer.url, token=peer.token, check=False)
    failed = {file["file"]: file for file in json.loads(done.stdout)["files"] if file["status"] == "failed"}
    assert done.returncode == 1 and failed, done
    assert all(file["advice"] and all(one["run"] in done.stderr for one in file["advice"]) for file in failed.values())
    if command == "publish":
        after = listings_of(peer)
        for key in ("title", "url", "rights"):
            assert {one[key] for one in before} - {""} <= {one[key] for one in after}
        for kept in (one for file in failed.values() for one in file.get("keeps", [])):
            assert (kept["id"], kept["name"]) in [(one["id"], one["name"]) for one in after]
    return failed


def follow(peer, file, words=""):
    """Pastes the first of a failed file's commands that has these words."""
    command = next(one["run"] for one in file["advice"] if words in one["run"])
    environment = os.environ | {"PATH": f"{PROGRAM.parent}:{os.environ['PATH']}", "MOSAIC_TOKEN": peer.token}
    subprocess.run(["bash", "-c", command], env=environment, check=True)


def settle(peer, answers, *arguments, command="publish"):
    """Just the files of `answers` must be in doubt. Each has the words of the advice to follow."""
    failed = in_doubt(peer, *arguments, command=command)
    assert failed.keys() == answers.keys()
    for file, words in answers.items():
        if words is not None:
            follow(peer, failed[file], words)
    return failed


YES, NO, UNANSWERED = "mosaic publish", "mosaic remove", None
