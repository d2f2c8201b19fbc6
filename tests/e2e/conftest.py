"""Fixtures for tests that drive the built programs. PLANTAIN_BIN names the folder that holds them."""
import fcntl
import json
import os
import subprocess
from contextlib import contextmanager
from pathlib import Path

import pytest

from calm_host import Patience
from routers import Network

REPOSITORY = Path(__file__).resolve().parents[2]
# These take over a minute each. Started late, one would be left running alone.
LONGEST_FILES = {"test_bgp_example", "test_shrunken_links", "test_memory", "test_wrong_exits", "test_lab",
                 "test_operator_commands", "test_stock_upgrades", "test_prefix_groups", "test_daemon",
                 "test_wire"}


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    for item in items:
        if "simulate" in item.fixturenames and "network" not in item.fixturenames:
            item.add_marker("simulated")
    items.sort(key=lambda item: item.path.stem not in LONGEST_FILES)


def pytest_runtest_setup(item):
    if item.get_closest_marker("root") and os.geteuid() != 0:
        pytest.skip("needs root, for network namespaces, TUN devices or packet capture")


@pytest.fixture(scope="session")
def alone_on_calm_host(bin_dir):
    """Entered while real routers are judged by deadlines. Meanwhile other workers only judge records."""
    patience = Patience(seconds=20 * 60)

    @contextmanager
    def alone():
        folder = os.open(bin_dir, os.O_RDONLY)
        try:
            fcntl.flock(folder, fcntl.LOCK_EX)
            patience.await_calm()
            yield
        finally:
            os.close(folder)

    return alone


@pytest.fixture
def calm_host(alone_on_calm_host):
    with alone_on_calm_host():
        yield


@pytest.fixture(scope="session")
def repository():
    return REPOSITORY


@pytest.fixture(scope="session")
def bin_dir():
    return Path(os.environ.get("PLANTAIN_BIN", REPOSITORY / "build" / "bin")).resolve()


@pytest.fixture(scope="session")
def released(bin_dir):
    """Gives the folder that holds a release's plantaind."""

    def folder_of(version):
        folder = bin_dir.parent / "releases" / version / "bin"
        if (folder.parent / "no-history").exists():
            pytest.skip(f"this copy lacks the history from which {version} is built")
        assert (folder / "plantaind").exists(), f"run tests/build-releases {folder.parents[1]} JOBS"
        return folder

    return folder_of


@pytest.fixture(scope="session")
def plantain(bin_dir):
    """Runs `plantain ARGS` and returns the finished process. Unless check=False, it must exit 0."""

    def run(*args, check=True, timeout=600, **options):
        result = subprocess.run([bin_dir / "plantain", *map(str, args)], capture_output=True,
                                encoding="utf-8", timeout=timeout, **options)
        if check:
            assert result.returncode == 0, f"exit {result.returncode}\n{result.stdout}\n{result.stderr}"
        return result

    return run


@pytest.fixture
def network(tmp_path, bin_dir, plantain):
    """An empty network on loopback; see routers.py. Its routers end with the test."""
    network = Network(tmp_path, bin_dir, plantain)
    yield network
    network.close()


@pytest.fixture
def simulate(plantain, tmp_path):
    def run(links, scenario, seed=1):
        names = sorted({link[end] for link in links for end in "ab"})
        routers = [{"name": name} for name in names]
        (tmp_path / "map.json").write_text(json.dumps({"routers": routers, "links": links}))
        (tmp_path / "run.toml").write_text(f"topology = 'map.json'\n{scenario}")
        plantain("sim", tmp_path / "run.toml", "--seed", str(seed), "--report", tmp_path / "report.json",
                 check=False)
        return json.loads((tmp_path / "report.json").read_text())

    return run
