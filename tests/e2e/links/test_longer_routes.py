"""A link whose route becomes much longer (rule L6)."""
import json


def test_a_link_whose_delay_rises_tenfold_recovers_within_two_seconds(plantain, tmp_path):
    (tmp_path / "map.json").write_text(json.dumps({
        "name": "pair", "routers": [{"name": "a"}, {"name": "b"}],
        "links": [{"a": "a", "b": "b", "cost": 1, "delay_ms": 20}]}))
    scenario, report = tmp_path / "run.toml", tmp_path / "report.json"
    scenario.write_text("""
        topology = "map.json"
        duration_s = 8
        events = [{ at = 1, do = "impair", link = ["a", "b"], delay_ms = 270 }]
        traffic = { flows = 100, pps = 240, sizes = 1400 }""")
    for seed in range(1, 201):
        report.unlink(missing_ok=True)
        plantain("sim", scenario, "--seed", seed, "--report", report, check=False)
        assert not json.loads(report.read_text())["promises"]["recovery"]["violations"], seed
