"""`plantain lab` as a program: its verdicts, its files, and what it leaves behind."""
import json
import os
import select
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

PROMISES = ["no_revisit", "exact_path", "recovery", "spreading", "restart"]


def write_scenario(folder, repository, text):
    path = folder / "scenario.toml"
    path.write_text(f"topology = {json.dumps(str(repository / 'topologies' / 'compass.json'))}\n{text}")
    return path


def children_of(pid):
    return [int(child) for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]


def is_stopped(pid):
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] == "T"


def wait_for(condition):
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.05)


def assert_all_end(handles):
    for handle in handles:
        assert select.select([handle], [], [], 30)[0], "a process is left"
        os.close(handle)


def assert_all_judged_and_held(report):
    for name in PROMISES:
        assert report["promises"][name]["checked"] > 0, name
        assert report["promises"][name]["violations"] == 0, name


@pytest.mark.sanitized
def test_two_labs_at_once_judge_every_promise(bin_dir, repository, tmp_path):
    reports = [tmp_path / f"{seed}.json" for seed in (1, 2)]
    labs = [subprocess.Popen([bin_dir / "plantain", "lab", "run", repository / "scenarios" / "small.toml",
                              "--seed", report.stem, "--report", report],
                             env={**os.environ, "TMPDIR": str(tmp_path)}) for report in reports]
    assert [lab.wait(120) for lab in labs] == [0, 0]
    assert sorted(tmp_path.iterdir()) == reports
    for path in reports:
        report = json.loads(path.read_text())
        assert_all_judged_and_held(report)
        assert (report["routers"], report["upgraded"], report["flows"]) == (12, 6, 20000)
        assert report["packets"]["traced"] == report["packets"]["sent"]
        assert report["disruption_ms"]["link_cut"]["max"] > 0


def test_every_other_event_reaches_the_routers(plantain, repository, tmp_path):
    scenario = write_scenario(tmp_path, repository, """
        upgraded = 0.5
        duration_s = 12
        traffic = { flows = 20000, pps = 10000, probes = { pairs = 30, pps = 200 } }
        events = [
          { at = 0.2, do = "partition", routers = ["north-c1", "north-c2", "north-e1"] },
          { at = 0.4, do = "restart", router = "north-c1", disk = "old", mode = "legacy" },
          { at = 0.6, do = "impair", link = ["east-c1", "south-c1"], loss = 0.3, duplicate = 0.1 },
          { at = 0.8, do = "link_cut", link = ["west-c1", "south-c1"], one_way = true },
          { at = 3.4, do = "heal" },
          { at = 3.6, do = "drain", router = "south-c1" },
          { at = 3.8, do = "overload", factor = 3 },
          { at = 4.8, do = "overload", factor = 1 },
          { at = 4.8, do = "stop", router = "east-c1" },
          { at = 5.8, do = "restart", router = "east-c1", mode = "multipath" },
          { at = 5.8, do = "undrain", router = "south-c1" },
        ]""")
    plantain("lab", "run", scenario, "--report", tmp_path / "report.json")
    report = json.loads((tmp_path / "report.json").read_text())
    assert_all_judged_and_held(report)
    assert report["packets"]["unreachable"] > 1000
    assert report["packets"]["sent"] > 12 * 16000 + 20000


def test_a_lab_that_is_told_to_stop_launches_no_more_routers(bin_dir, repository, tmp_path):
    def with_sigterm_pending():
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
        os.kill(os.getpid(), signal.SIGTERM)

    scenario = write_scenario(tmp_path, repository, "duration_s = 100")
    lab = subprocess.run([bin_dir / "plantain", "lab", "run", scenario, "--out", tmp_path / "run"],
                         preexec_fn=with_sigterm_pending, timeout=30)
    assert lab.returncode == 2
    assert list(tmp_path.glob("run/routers/*.toml")) and not list(tmp_path.glob("run/routers/*.log"))


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGKILL])
def test_no_process_outlives_the_lab_even_if_paused(bin_dir, repository, tmp_path, number):
    scenario = write_scenario(tmp_path, repository,
                              'duration_s = 100\nevents = [{ at = 0, do = "pause", router = "east-c1" }]')
    lab = subprocess.Popen([bin_dir / "plantain", "lab", "run", scenario, "--out", tmp_path / "run"],
                           preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
    try:
        wait_for(lambda: any(map(is_stopped, children_of(lab.pid))))
        handles = [os.pidfd_open(child) for child in children_of(lab.pid)]
        assert len(handles) > 12
    finally:
        lab.send_signal(number)
    assert lab.wait(30) == (2 if number == signal.SIGINT else -number)
    assert_all_end(handles)


@pytest.mark.root
def test_it_needs_no_privileges(bin_dir, repository):
    folder = Path(subprocess.check_output(["mktemp", "-d"], user="nobody", text=True).strip())
    try:
        for source in (bin_dir / "plantain", bin_dir / "plantaind-lab",
                       repository / "topologies/compass.json"):
            shutil.copy(source, folder)
        (folder / "s.toml").write_text('topology = "compass.json"\nduration_s = 3\n')
        subprocess.run(["./plantain", "lab", "run", "s.toml"], cwd=folder, user="nobody", check=True)
    finally:
        shutil.rmtree(folder)


def test_a_load_that_cannot_be_generated_is_not_judged(plantain, repository, tmp_path):
    scenario = write_scenario(tmp_path, repository, """
        duration_s = 1
        traffic = { flows = 1, pps = 2e7, sizes = 1500, traced = 0, pairs = [["east-e1", "west-e1"]] }""")
    result = plantain("lab", "run", scenario, "--out", tmp_path / "run", check=False)
    assert result.returncode == 2
    assert "fell" in result.stdout and "behind" in result.stdout


@pytest.mark.parametrize("pps, overflows", [(100, False), (20_000, True)])
def test_the_report_counts_what_a_paused_router_had_no_room_for(plantain, repository, tmp_path, pps,
                                                                overflows):
    scenario = write_scenario(tmp_path, repository, f"""
        duration_s = 4
        traffic = {{ flows = 1, pps = {pps}, sizes = 1400, traced = 0, pairs = [["east-e1", "west-e1"]] }}
        events = [{{ at = 0.5, do = "pause", router = "east-e1" }},
                  {{ at = 3.0, do = "resume", router = "east-e1" }}]""")
    plantain("lab", "run", scenario, "--report", tmp_path / "report.json")
    report = json.loads((tmp_path / "report.json").read_text())
    assert (report["socket_overflows"] > 0) == overflows
    assert report["socket_overflows"] < report["packets"]["sent"]


def test_a_mistake_in_the_scenario_starts_nothing(plantain, repository, tmp_path):
    scenario = write_scenario(tmp_path, repository, "duration_s = 1\nupgrade = 0.5")
    result = plantain("lab", "run", scenario, "--out", tmp_path / "run", check=False)
    assert result.returncode == 2
    assert "scenario.toml:3" in result.stderr and "upgraded" in result.stderr
    assert not (tmp_path / "run").exists()


def test_a_standing_lab_takes_events_and_goes_down(plantain, repository, tmp_path):
    def lab(*words, **options):
        return plantain("lab", *words, "--dir", tmp_path, **options)

    def links_up():
        status = plantain("show", "status", "--json", "-s", tmp_path / "north-c1.sock")
        return json.loads(status.stdout)["links_up"]

    lab("up", repository / "topologies" / "compass.json", "--upgraded", 0.5)
    try:
        keeper = json.loads((tmp_path / "lab.json").read_text())["pid"]
        handles = [os.pidfd_open(pid) for pid in [keeper, *children_of(keeper)]]
        assert len(handles) == 13
        assert "already up" in lab("up", repository / "scenarios" / "small.toml", check=False).stderr
        assert "nowhere" in lab("event", "crash", "nowhere", check=False).stderr
        assert links_up() == 4
        lab("event", "link_down", "north-c1", "east-c1")
        wait_for(lambda: links_up() == 3)
    finally:
        lab("down")
    assert_all_end(handles)
