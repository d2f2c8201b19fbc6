"""What the lab says of real routers is what happened to them."""
import json
import os
import resource
import signal
import subprocess
from contextlib import suppress

import pytest

from routers import wait_for
from test_lab import children_of, is_stopped


def start(bin_dir, folder, text):
    links = [{"a": "a", "b": "b"}, {"a": "b", "b": "c"}]
    (folder / "map.json").write_text(json.dumps({"routers": [{"name": n} for n in "abc"], "links": links}))
    (folder / "s.toml").write_text('topology = "map.json"\n' + text)
    command = [bin_dir / "plantain", "lab", "run", "s.toml", "--out", "out", "--report", "r.json"]
    return subprocess.Popen(command, cwd=folder, stdout=subprocess.DEVNULL)


def report_of(lab, folder):
    lab.wait(120)
    return json.loads((folder / "r.json").read_text())


def paused_child(lab):
    with suppress(OSError):  # another may have just ended
        return next(filter(is_stopped, children_of(lab.pid)), None)


def test_a_router_that_dies_while_it_stops_breaks_the_run(bin_dir, tmp_path):
    """The signal waits in the paused router, and ends it when the `stop` lets it run again."""
    lab = start(bin_dir, tmp_path, """duration_s = 5
        events = [{ at = 0, do = "pause", router = "b" }, { at = 0, do = "stop", router = "c" },
                  { at = 4, do = "stop", router = "b" }]""")
    wait_for((tmp_path / "out/host.json").exists, "time 0")
    b = wait_for(lambda: paused_child(lab), "b to pause")
    resource.prlimit(b, resource.RLIMIT_CORE, (0, 0))
    os.kill(b, signal.SIGABRT)
    report = report_of(lab, tmp_path)
    assert report["verdict"] == "broken"
    assert [death.split(";")[0] for death in report["deaths"]] == ['router "b" died of SIGABRT']


@pytest.mark.big  # Routers that wait for a core bundle packets.
@pytest.mark.usefixtures("calm_host")
@pytest.mark.parametrize("pps", [2000, 20_000, 400_000])
def test_load_is_the_fullest_links_share_with_small_packets_too(bin_dir, tmp_path, pps):
    lab = start(bin_dir, tmp_path, f"""duration_s = 4
        upgraded = 0
        capacity.load = 0.8
        traffic = {{ flows = 1000, pps = {pps}, sizes = 64, weights = [1, 0, 1] }}""")
    assert report_of(lab, tmp_path)["capacity"]["fullest_link"] == pytest.approx(0.8, abs=0.08)


def test_starving_stops_and_confines_only_its_routers_and_then_ends(bin_dir, tmp_path):
    lab = start(bin_dir, tmp_path, """duration_s = 9
        events = [{ at = 0, do = "starve", routers = ["b"], share = 0.8, cores = 1 },
                  { at = 4, do = "starve", routers = ["b"], share = 0 }]""")
    wait_for((tmp_path / "out/host.json").exists, "time 0")
    b = wait_for(lambda: paused_child(lab), "b to be stopped")
    assert len(os.sched_getaffinity(b)) == 1
    assert all(os.sched_getaffinity(other) == os.sched_getaffinity(0)
               for other in children_of(lab.pid) if other != b)
    wait_for(lambda: not is_stopped(b), "b to run")
    wait_for(lambda: is_stopped(b), "b to be stopped again")
    wait_for(lambda: os.sched_getaffinity(b) == os.sched_getaffinity(0), "b to get its cores back", 30)

    packets = report_of(lab, tmp_path)["packets"]
    assert packets["starved_ends"] == pytest.approx(2 * packets["starved_ways"], rel=0.1)
    assert 0.3 < (packets["starved_ends"] + packets["starved_ways"]) / packets["sent"] < 0.6
