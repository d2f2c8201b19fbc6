"""Known faults of the links' verdicts, in the simulator."""
import json

import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a link that has flapped is held down for 3 s")
def test_traffic_that_needs_a_flapping_link_is_back_on_it_within_two_seconds(plantain, tmp_path):
    (tmp_path / "map.json").write_text(json.dumps({
        "routers": [{"name": name} for name in "abc"],
        "links": [{"a": a, "b": b, "cost": 10, "delay_ms": 1} for a, b in ("ab", "ac", "cb")]}))
    flaps = "".join(f'{{ at = {at}, do = "link_down", link = ["a", "b"] }},'
                    f'{{ at = {at + 0.1}, do = "link_up", link = ["a", "b"] }},' for at in (1, 2, 3, 4))
    (tmp_path / "run.toml").write_text(f"""topology = "map.json"
upgraded = 0
duration_s = 10
events = [{{ at = 0.1, do = "impair", link = ["a", "c"], rate_mbps = 2 }}, {flaps}]
[traffic]
flows = 100
pps = 500
sizes = 1000
pairs = [["a", "b"]]
""")
    result = plantain("sim", tmp_path / "run.toml", check=False)
    if result.returncode not in (0, 1):
        raise RuntimeError(result.stderr)
    assert result.returncode == 0, result.stdout
