"""A lighter run of a scenario gives that scenario's verdict, or says that it cannot."""
import os

import pytest

TRAFFIC = "traffic = { flows = 500, pps = 1200, sizes = 1000, pairs = [['a', 'z']], sweep_pps = 0 }\n"


def on_one_core():
    os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})


@pytest.mark.parametrize("limit, cause", [
    ("capacity = {}", "links keep the map's rates"),
    ("events = [{ at = 0, do = 'impair', link = ['a', 'z'], rate_mbps = 5 }]", "rate_mbps stays")])
def test_less_traffic_may_not_hide_an_overload(simulate, plantain, tmp_path, limit, cause):
    links = [{"a": "a", "b": name, "capacity_mbps": 5} for name in ["z", *(f"s{n}" for n in range(28))]]
    packets = simulate(links, f"upgraded = 0\nduration_s = 6\n{TRAFFIC}{limit}")["packets"]
    assert packets["delivered"] < 0.6 * packets["sent"]
    for command in (["sim", "--thin", 3], ["lab", "run", "--fit"]):
        result = plantain(*command, tmp_path / "run.toml", check=False, preexec_fn=on_one_core)
        assert result.returncode == 2 and cause in result.stderr
