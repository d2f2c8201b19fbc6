"""Stored files of format version 1 open whole, and replies and metrics keep their names.

released/ holds a release's output: a generated network, the state folder of a drained router, a run
folder of each kind with its report, and the names in its replies and metrics.
"""
import json
import os
import re
import shutil
import tarfile
import urllib.request
from pathlib import Path

import pytest

RELEASED = Path(__file__).parent / "released"


def leaves(value, path=""):
    if isinstance(value, dict):
        return [leaf for key, item in value.items() for leaf in leaves(item, f"{path}/{key}")]
    if isinstance(value, list):
        return [leaf for item in value for leaf in leaves(item, f"{path}[]")]
    return [(path, value)]


@pytest.fixture
def configs(network):
    """The released folder, on this network's addresses and with a key."""
    shutil.copytree(RELEASED / "configs", network.folder, dirs_exist_ok=True)
    for file in network.folder.glob("*.toml"):
        file.write_text(file.read_text().replace("127.1.0.", f"{network.subnet}."))
    (network.folder / "network.keys").touch(mode=0o600)
    (network.folder / "network.keys").write_text(f'[[key]]\nid = 1\nsecret = "{os.urandom(32).hex()}"\n')
    return network.folder


def test_its_generated_folder_only_gains_the_neighbors_ids(configs, plantain):
    before = {file: file.read_bytes() for file in configs.glob("*.*") if file.is_file()}
    generate = "config", "generate", RELEASED / "topology.json", "-o", configs
    plantain(*generate)
    after = {file: re.subn(rb"neighbor_id = \d+\n", b"", file.read_bytes()) for file in before}
    assert after == {file: (text, text.count(b"[[port]]")) for file, text in before.items()}
    plantain("config", "check", *configs.glob("*.toml"))
    assert plantain(*generate).stdout == "4 unchanged\n"


@pytest.mark.usefixtures("configs")
def test_routers_run_from_its_files_and_answer_with_every_name_that_it_had(network):
    names = json.loads((RELEASED / "names.json").read_text())
    a, *_ = (network.adopt(name) for name in "abcd")
    network.start()
    assert a.ask("status")["drained"] and [port["drained"] for port in a.ask("neighbors")] == [False, True]
    assert a.counter("control", "state_failures") == 0
    a.run("undrain")
    a.run("undrain", "--port", 2)
    network.converge()

    for command, released in names["replies"].items():
        assert set(released) <= set(dict(leaves(a.json(*command.split())))), command
    with urllib.request.urlopen(f"http://{a.config['metrics']}/metrics", timeout=30) as reply:
        metrics = reply.read().decode()
    assert [name for name in names["metrics"] if f"# TYPE {name} " not in metrics] == []


@pytest.mark.parametrize("kind", ["plain", "packed"])
def test_its_run_folders_get_the_same_verdicts_and_counts(plantain, tmp_path, kind):
    with tarfile.open(RELEASED / "runs.tar.xz") as archive:
        archive.extractall(tmp_path)
    plantain("check", tmp_path / kind, "--report", tmp_path / "now.json", "--html", tmp_path / "now.html")
    then, now = (json.loads((tmp_path / name).read_text()) for name in (f"{kind}.json", "now.json"))
    assert set(then) <= set(now)
    for key in ("verdict", "flows", "changes", "packets", "promises", "outage_ms", "router_pss_mb_max"):
        assert set(leaves(then[key])) <= set(leaves(now[key])), key
