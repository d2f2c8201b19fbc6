"""The benchmark that times a cold start until all pairs deliver."""
import json
import subprocess


def start_cold(bin_dir, folder, topology, *options):
    (folder / "map.json").write_text(json.dumps(topology))
    scenario = folder / "scenario.toml"
    scenario.write_text('topology = "map.json"\nupgraded = 0.5\nduration_s = 1\n')
    return subprocess.run([bin_dir / "cold_start_bench", scenario, *options], capture_output=True,
                          encoding="utf-8", timeout=120)


def compass(repository):
    return json.loads((repository / "topologies" / "compass.json").read_text())


def test_every_ordered_pair_delivers(bin_dir, repository, tmp_path):
    run = start_cold(bin_dir, tmp_path, compass(repository))
    assert run.returncode == 0, run.stderr
    times = json.loads(run.stdout)
    assert times["pairs"] == 12 * 11
    assert 0 < times["each_pair_delivered_s"] <= times["cold_start_s"]


def test_no_time_is_given_while_a_router_is_cut_off(bin_dir, repository, tmp_path):
    topology = compass(repository)
    topology["routers"].append({"name": "island"})
    run = start_cold(bin_dir, tmp_path, topology, "--limit", "5")
    assert (run.returncode, run.stdout) == (1, "")
    assert "24 of 156 pairs do not deliver" in run.stderr
