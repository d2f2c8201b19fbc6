"""Queues and stalls between real routers."""
import json
import subprocess

from test_lab import children_of, is_stopped, wait_for


def start_two_routers(bin_dir, folder, text):
    (folder / "two.json").write_text(json.dumps({"routers": [{"name": "a"}, {"name": "b"}],
                                                 "links": [{"a": "a", "b": "b"}]}))
    (folder / "scenario.toml").write_text(f"""
        topology = "two.json"
        duration_s = 3
        traffic = {{ flows = 100, pps = 1000, sizes = 1000, pairs = [["a", "b"]], sweep_pps = 0 }}
        {text}""")
    return subprocess.Popen([bin_dir / "plantain", "lab", "run", folder / "scenario.toml",
                             "--out", folder / "out", "--report", folder / "report.json"],
                            stdout=subprocess.DEVNULL)


def report_of(lab, folder):
    lab.wait(120)
    return json.loads((folder / "report.json").read_text())


def test_a_slow_link_carries_no_more_than_its_rate(bin_dir, tmp_path):
    lab = start_two_routers(bin_dir, tmp_path,
                            'events = [{ at = 0, do = "impair", link = ["a", "b"], rate_mbps = 2 }]')
    report = report_of(lab, tmp_path)
    assert 0 < report["packets"]["delivered"] <= 4 * 2e6 / 8000  # The run's 3 s, and 1 s for stragglers.
    assert 0.5 < report["capacity"]["fullest_link"] <= 1


def test_a_stalled_router_stands_still_and_carries_on_and_that_is_no_change(bin_dir, tmp_path):
    stalls = [f'{{ at = {turn / 4}, do = "stall", router = "a", ms = 200 }}' for turn in range(4)]
    lab = start_two_routers(bin_dir, tmp_path, f"events = [{', '.join(stalls)}]")
    wait_for(lambda: any(is_stopped(pid) for pid in children_of(lab.pid)))
    report = report_of(lab, tmp_path)
    assert report["changes"] == 0
    assert report["verdict"] == "held"
    assert report["packets"]["delivered"] == report["packets"]["sent"] == 3000
