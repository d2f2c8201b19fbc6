"""A mended link is used in time where traffic needs it, in the simulator."""
import json


def test_traffic_that_needs_a_mended_lossy_link_is_back_on_it_within_two_seconds(plantain, tmp_path):
    (tmp_path / "map.json").write_text(json.dumps({
        "routers": [{"name": name} for name in "abc"],
        "links": [{"a": a, "b": b, "delay_ms": 1} for a, b in ("ab", "ac", "cb")]}))
    (tmp_path / "run.toml").write_text("""topology = "map.json"
        upgraded = 0
        duration_s = 10
        traffic = { flows = 100, pps = 500, sizes = 1000, pairs = [["a", "b"]] }
        events = [{ at = 0.1, do = "impair", link = ["a", "c"], rate_mbps = 2 },
                  { at = 1, do = "impair", link = ["a", "b"], loss = 0.4 },
                  { at = 2.5, do = "link_up", link = ["a", "b"] }]""")
    result = plantain("sim", tmp_path / "run.toml", "--report", tmp_path / "r.json", check=False)
    promises = json.loads((tmp_path / "r.json").read_text())["promises"]
    assert promises["recovery"]["violations"] == 0, result.stdout
