"""A source behind an obstacle spreads its flows. tests/paths/hard_pairs_test.cpp bounds the work at size."""
import json
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "wire"))
from obstacle import Obstacle  # noqa: E402


def test_legacy_routers_carry_the_pairs_that_need_a_sweep(plantain, tmp_path):
    drawn = Obstacle(57, 100, 0)  # Searches from the egress lose their way in this draw's mesh.
    topology, scenario, report = (tmp_path / name for name in ("map.json", "run.toml", "report.json"))
    topology.write_text(json.dumps({"name": "obstacle", "routers": [{"name": name} for name in drawn.names],
                                    "links": drawn.links}))
    scenario.write_text(f"""
        topology = "map.json"
        upgraded = {json.dumps(drawn.upgraded)}
        duration_s = 8
        events = [{{ at = 0.1, do = "crash", router = "r100" }},
                  {{ at = 0.5, do = "restart", router = "r100" }}]
        traffic = {{ flows = 20000, pps = 4000, pairs = {json.dumps(drawn.busy_pairs)} }}""")
    plantain("sim", scenario, "--report", report)
    promises = json.loads(report.read_text())["promises"]
    assert promises["spreading"]["checked"] == len(drawn.busy_pairs) == 19
    assert promises["spreading"]["uncarriable"] == 0
    assert all(result["violations"] == 0 for result in promises.values())
