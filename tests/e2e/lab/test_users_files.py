"""The lab and the simulator leave alone the files that they did not make, and keep a failed run's."""
import json
import os
import signal
import subprocess
from pathlib import Path

import pytest

SCENARIO = 'topology = "map.json"\nduration_s = 0.2\n'


@pytest.fixture
def run(plantain, tmp_path):
    links = [{"a": a, "b": b} for a, b in ("ab", "bc", "ca")]
    (tmp_path / "map.json").write_text(json.dumps({"routers": [{"name": n} for n in "abc"], "links": links}))
    (tmp_path / "s.toml").write_text(SCENARIO)
    yield lambda command, **options: plantain(*command.split(), cwd=tmp_path, check=False, **options)
    plantain("lab", "down", "--dir", "mine", cwd=tmp_path, check=False)


def contents(folder):
    return {file: file.read_bytes() for file in folder.rglob("*") if file.is_file()}


@pytest.mark.parametrize("command, file", [
    ("lab up map.json --dir mine", "b.toml"), ("lab run s.toml --state mine --out out", "b.toml"),
    ("lab run s.toml --state mine", "c.state/drained"), ("lab run s.toml --out mine", "routers/a.toml"),
    ("lab run s.toml --out mine", "scenario.toml"), ("lab run s.toml --out mine", "topology.json"),
    ("lab run s.toml --out mine", "logs/yesterday")])
def test_a_lab_refuses_a_folder_in_which_it_would_replace_a_file(run, tmp_path, command, file):
    mine = tmp_path / "mine" / file
    mine.parent.mkdir(parents=True)
    mine.write_text("# edited by hand\n")
    before = contents(tmp_path)
    result = run(command)
    assert result.returncode == 2 and "would write over it" in result.stderr
    assert contents(tmp_path) == before


@pytest.mark.parametrize("command", ["sim s.toml --report", "lab run s.toml --html"])
def test_a_report_does_not_replace_the_demands(run, tmp_path, command):
    (tmp_path / "peak").write_text("DEMANDS 1\nlabel src dest bw\nd0 0 1 1500\n")
    (tmp_path / "s.toml").write_text(SCENARIO + '[traffic]\nflows = 10\npps = 100\ndemands = "peak"\n')
    assert "would write over it" in run(command + " peak").stderr
    assert (tmp_path / "peak").read_text().startswith("DEMANDS")


def test_a_saved_schedule_that_was_edited_stays(run, tmp_path):
    run("sim --random 1 --routers 6 --save .")
    (tmp_path / "seed-1.toml").write_text("# edited by hand\n")
    run("sim --random 1 --routers 6 --save .")
    assert (tmp_path / "seed-1.toml").read_text() == "# edited by hand\n"
    assert (tmp_path / "seed-1.2.toml").exists()


def test_traces_stay_when_the_report_cannot_be_written(run, tmp_path):
    result = run("lab run s.toml --report /proc/report.json", env={**os.environ, "TMPDIR": str(tmp_path)})
    assert result.returncode == 2 and "cannot write" in result.stderr
    assert list(tmp_path.glob("plantain-lab-*/logs/*.trace"))


def test_a_lab_has_its_folder_to_itself_and_leaves_the_next_no_drain(run, tmp_path):
    assert run("lab up map.json --dir mine").returncode == 0
    assert "in use by another lab" in run("lab run s.toml --state mine --out out").stderr
    assert run("drain -s mine/a.sock").returncode == 0
    assert run("lab down --dir mine").returncode == 0
    assert (tmp_path / "mine/a.state/drained").exists()
    assert run("lab up map.json --dir mine").returncode == 0
    assert not (tmp_path / "mine/a.state/drained").exists()


def test_a_lab_whose_socket_was_deleted_can_be_taken_down(run, tmp_path):
    assert run("lab up map.json --dir mine").returncode == 0
    keeper = json.loads((tmp_path / "mine/lab.json").read_text())["pid"]
    routers = Path(f"/proc/{keeper}/task/{keeper}/children").read_text().split()
    (tmp_path / "mine/lab.keeper").unlink()
    try:
        assert run("lab down --dir mine", timeout=30).returncode == 0
    except subprocess.TimeoutExpired:
        os.kill(keeper, signal.SIGTERM)
        raise
    assert len(routers) == 3 and not any(Path(f"/proc/{router}").exists() for router in routers)


@pytest.mark.parametrize("away, back", [("crash", "restart"), ("pause", "resume")])
def test_an_undrain_reaches_a_router_that_was_away(run, away, back):
    assert run("lab up map.json --dir mine").returncode == 0
    assert run("drain -s mine/a.sock").returncode == 0
    for event in ("drain a b", f"{away} a", "undrain a", "undrain a b", f"{back} a"):
        assert run(f"lab event {event} --dir mine").returncode == 0
    assert not json.loads(run("show status --json -s mine/a.sock").stdout)["drained"]
    assert not json.loads(run("show neighbors --json -s mine/a.sock").stdout)[0]["drained"]


def test_an_event_takes_effect_whatever_an_operator_did_before(run):
    assert run("lab up map.json --dir mine").returncode == 0
    for command, drained in [("drain -s mine/a.sock", True), ("lab event undrain a --dir mine", False)]:
        assert run(command).returncode == 0
        assert json.loads(run("show status --json -s mine/a.sock").stdout)["drained"] == drained
    assert run("cost --port 1 7 -s mine/a.sock").returncode == 0
    assert run("lab event cost a b --set cost=1 --dir mine").returncode == 0
    assert json.loads(run("show neighbors --json -s mine/a.sock").stdout)[0]["cost"] == 1
