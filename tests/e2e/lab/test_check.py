"""`plantain check` and its verdicts, on the traces of real routers."""
import json
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from routers import wait_for

CHURN = '[[churn]]\nfrom = 0.2\nto = 6\nper_second = 20\nkinds = ["link_down", "cost"]\n'
# That churn leaves the ring in pieces, where few packets turn back. This fails one link of the whole ring.
ONE_FAILURE = '[[churn]]\nfrom = 9.1\nto = 10.7\nper_second = 0.7\nkinds = ["link_down"]\nisolated = true\n'


def run_lab(plantain, folder, settings, churn="", duration=None):
    """Runs a ring of ten routers with long links, on which news of a change is slow to go round."""
    names = [f"r{number}" for number in range(10)]
    (folder / "ring.json").write_text(json.dumps({
        "routers": [{"name": name} for name in names],
        "links": [{"a": a, "b": b, "cost": 10, "delay_ms": 5} for a, b in zip(names, names[1:] + names)]}))
    (folder / "ring.toml").write_text(f'topology = "ring.json"\n'
                                      f"duration_s = {duration or (9 if churn else 6)}\n"
                                      f"{settings}\n"
                                      f"traffic = {{ flows = 5000, pps = 10000, zipf = 0 }}\n{churn}")
    result = plantain("lab", "run", folder / "ring.toml", "--out", folder / "run",
                      "--report", folder / "report.json", check=False)
    return result, json.loads((folder / "report.json").read_text())


@pytest.fixture(scope="module")
def stable(plantain, tmp_path_factory):
    folder = tmp_path_factory.mktemp("stable")
    return folder, *run_lab(plantain, folder, "upgraded = 0.5")


def test_stock_routers_loop_under_churn_and_check_prints_the_journeys(plantain, tmp_path):
    result, report = run_lab(plantain, tmp_path, "upgraded = 0\ntrail_rule = false", CHURN)
    assert result.returncode == 1
    assert report["promises"]["no_revisit"]["violations"] > 0

    again = plantain("check", tmp_path / "run", "--report", tmp_path / "again.json", check=False)
    assert again.returncode == 1
    assert json.loads((tmp_path / "again.json").read_text())["promises"] == report["promises"]
    heading, _, *visits = again.stdout.split("\n\n")[0].splitlines()
    router = heading.removeprefix("no_revisit: ").removesuffix(" accepted a packet twice")
    assert sum(f" {router} (legacy): in from" in visit for visit in visits) >= 2


def test_the_trail_rule_drops_those_packets_instead(plantain, tmp_path):
    result, report = run_lab(plantain, tmp_path, "upgraded = 0", CHURN + ONE_FAILURE, duration=13.5)
    assert result.returncode == 0
    assert report["drops"]["trail"]["total"] > 0


def test_stock_routers_do_not_loop_in_a_stable_network(plantain, tmp_path):
    """They rightly loop at a false alarm, so no late host may raise one."""
    patient = "timers = { suspect_ms = 2000, dead_ms = 4000 }"
    result, report = run_lab(plantain, tmp_path, "upgraded = 0\ntrail_rule = false\n" + patient)
    assert result.returncode == 0
    assert report["promises"]["no_revisit"]["checked"] > 50_000


def test_a_stable_mixed_network_neither_downgrades_nor_drops(stable):
    _, result, report = stable
    assert result.returncode == 0
    assert report["packets"]["stamped"] > 5000
    assert (report["downgrades"], report["drops"]) == ({}, {})


def test_a_missing_trace_is_not_judged(plantain, stable, tmp_path):
    shutil.copytree(stable[0] / "run", tmp_path / "run",
                    ignore=shutil.ignore_patterns("visits-3-*", "routers"))
    result = plantain("check", tmp_path / "run", check=False)
    assert result.returncode == 2
    assert "trace records were lost" in result.stdout


def test_a_report_may_lie_in_a_run_s_folder_but_replaces_none_of_its_files(plantain, stable, tmp_path):
    run = shutil.copytree(stable[0] / "run", tmp_path / "run", ignore=shutil.ignore_patterns("routers"))
    for file in filter(lambda path: path.is_file(), run.rglob("*")):
        result = plantain("check", tmp_path, "--report", file, check=False)
        assert result.returncode == 2 and "part of a saved run" in result.stderr, file
    for _ in range(2):
        plantain("check", run, "--report", run / "report.json")


def test_an_outside_fault_is_held_against_the_traces(plantain, stable, tmp_path):
    faults = tmp_path / "faults.toml"
    faults.write_text('events = [{ at = 1, do = "link_cut", link = ["r1", "r2"] }]')
    result = plantain("check", stable[0] / "run", "--faults", faults, check=False)
    assert result.returncode == 1
    assert "sent on the failed link r1 - r2" in result.stdout

    faults.write_text('host_count = 2\nhost_events = [{ at = 1, do = "crash", hosts = [2] }]')
    result = plantain("check", stable[0] / "run", "--faults", faults, check=False)
    assert result.returncode == 2
    assert "faults.toml:2" in result.stderr


def test_a_router_that_dies_unasked_breaks_the_run(plantain, bin_dir, repository, tmp_path):
    (tmp_path / "s.toml").write_text(f'topology = "{repository}/topologies/compass.json"\nduration_s = 3')
    command = [bin_dir / "plantain", "lab", "run", tmp_path / "s.toml", "--out", tmp_path / "run"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as lab:
        wait_for((tmp_path / "run" / "host.json").exists, "time 0")
        children = [child for file in Path(f"/proc/{lab.pid}/task").glob("*/children")
                    for child in file.read_text().split()]
        [victim] = [child for child in children if "north-e1" in Path(f"/proc/{child}/cmdline").read_text()]
        os.kill(int(victim), signal.SIGKILL)
        output = lab.communicate(timeout=60)[0]
    assert lab.returncode == 1
    assert 'Died: router "north-e1"' in output
    again = plantain("check", tmp_path / "run", check=False)
    assert again.returncode == 1 and "FAILED: a router died." in again.stdout


def simulate(plantain, repository, folder, settings):
    (folder / "s.toml").write_text(f"""
        topology = "{repository}/topologies/compass.json"
        upgraded = ["north-e1", "east-e1", "south-e1", "west-e1", "north-c1", "south-c2"]
        {settings}""")
    result = plantain("sim", folder / "s.toml", "--report", folder / "r.json", check=False)
    return result, json.loads((folder / "r.json").read_text())


@pytest.mark.parametrize("duration, spreads", [(22, False), (29, True)])
def test_routers_that_are_set_to_spread_late_fail(plantain, repository, tmp_path, duration, spreads):
    """The link returns after its failure has settled. Before then, paths may still count on it."""
    result, report = simulate(plantain, repository, tmp_path, f"""
        duration_s = {duration}
        events = [{{ at = 0.5, do = "link_down", link = ["east-e1", "east-c1"] }},
                  {{ at = 13.0, do = "link_up", link = ["east-e1", "east-c1"] }}]
        timers.ordering_ms = 9000
        traffic.probes = {{ pairs = 60, pps = 50 }}""")
    assert result.returncode == 1 and report["promises"]["spreading"]["violations"] > 0
    assert report["until_spreading_ms"] > 5000 if spreads else report["until_spreading_ms"] is None


def test_a_run_that_is_never_quiet_is_not_judged_and_its_last_line_says_what_was_not_tested(
        plantain, repository, tmp_path):
    result, _ = simulate(plantain, repository, tmp_path, """
        duration_s = 3
        events = [{ at = 1.5, do = "link_cut", link = ["north-c1", "east-c1"] }]""")
    assert result.returncode == 2
    assert result.stdout.endswith("Not tested: recovery, spreading, restart.\n")


def test_a_folder_with_no_run_is_named(plantain, tmp_path):
    for folder, cause in [(tmp_path, "holds no traces"), (tmp_path / "absent", "no such folder")]:
        result = plantain("check", folder, check=False)
        assert result.returncode == 2
        assert str(folder) in result.stderr and cause in result.stderr
