"""The folders that each release stored can be restored into a new network."""

import json
import shutil
import tarfile
from pathlib import Path

import pytest
from test_released_data import assert_whole

from local_network import running_network


@pytest.mark.parametrize("archive", sorted(Path(__file__).parent.glob("*.tar.xz")), ids=lambda path: path.name)
def test_released_folders_are_restored_whole_and_left_unchanged(archive, tmp_path):
    with tarfile.open(archive) as packed:
        packed.extractall(tmp_path)
    folders = [path for path in tmp_path.iterdir() if path.is_dir()]

    def contents():
        return {file: file.read_bytes() for folder in folders for file in folder.iterdir()}

    before = contents()
    (tmp_path / "new").mkdir()
    shutil.copy(tmp_path / "publisher.key", tmp_path / "new")
    with running_network(3, folder=tmp_path / "new") as network:
        network.peers[0].run("restore", *folders)
        assert_whole(network, json.loads((tmp_path / "facts.json").read_text())["ids"])
    assert contents() == before
