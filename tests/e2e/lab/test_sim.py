"""`plantain sim`, as a user runs it."""
import json
import re
import subprocess

import pytest


def fingerprint(result):
    return re.search(r"^fingerprint (\w+)$", result.stdout, re.M).group(1)


def test_a_lab_scenario_gives_the_lab_s_report(plantain, repository, tmp_path):
    report, page = tmp_path / "report.json", tmp_path / "report.html"
    plantain("sim", repository / "scenarios" / "small.toml", "--report", report, "--html", page)
    promises = json.loads(report.read_text())["promises"]
    assert len(promises) == 5
    assert all(result["checked"] > 0 and result["violations"] == 0 for result in promises.values())
    assert "north-c1" in page.read_text()


def test_the_seed_alone_decides_the_run(plantain, repository):
    scenario = repository / "scenarios" / "small.toml"
    first, again, other = (fingerprint(plantain("sim", scenario, "--seed", seed)) for seed in (5, 5, 6))
    assert first == again != other


def test_a_saved_schedule_replays_with_a_log(plantain, tmp_path):
    drawn = plantain("sim", "--random", 1, "--seed", 7, "--routers", 9, "--save", tmp_path / "saved")
    replayed = plantain("sim", "--rough", "--log", tmp_path / "saved" / "seed-7.toml")
    assert fingerprint(drawn) == fingerprint(replayed)
    assert " EVENT " in replayed.stdout and "9 routers" in replayed.stdout


def test_a_broken_promise_exits_1(plantain, repository, tmp_path):
    scenario = tmp_path / "slow.toml"
    scenario.write_text(f"""
        topology = "{repository}/topologies/compass.json"
        upgraded = 0
        duration_s = 4
        timers = {{ suspect_ms = 5000, dead_ms = 6000 }}
        events = [{{ at = 0.5, do = "link_cut", link = ["north-c1", "east-c1"] }}]
        traffic = {{ flows = 1000, pps = 1000 }}""")
    result = plantain("sim", scenario, check=False)
    assert result.returncode == 1
    assert "on the failed link" in result.stdout


@pytest.mark.parametrize("arguments, cause", [
    ([], "--random"),
    (["missing.toml"], "missing.toml"),
    (["--random", "0"], "--random"),
    (["--random", "1", "--routers", "1"], "--routers"),
    (["--random", "1", "--report", "r.json"], "--report"),
])
def test_bad_arguments_exit_2_and_name_the_cause(plantain, arguments, cause):
    result = plantain("sim", *arguments, check=False)
    assert result.returncode == 2
    assert cause in result.stderr


def test_every_planted_bug_still_fits_the_code(repository):
    subprocess.run([repository / "tests" / "planted" / "plant.py", "--dry-run"], check=True)
