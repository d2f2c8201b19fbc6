#!/usr/bin/python3
"""Plays corvel.toml at each rate, and prints a JSON line of what Corvel's 420 routers delivered."""
import argparse
import json
import re
import subprocess
import tempfile
from pathlib import Path

from routers import Json
from run import BUILD, describe_processor

SCENARIO = Path(__file__).resolve().with_name("corvel.toml")
# Losses that no change of topology explains. Only traced packets, a random sample, have a known cause.
OWN_CAUSES = ("healthy_link", "before_ingress", "after_egress", "late", "misdelivered")


def play(plantain: Path, mpps: float) -> Json:
    text = re.sub(r"(?m)^pps = .*", f"pps = {round(mpps * 1e6)}", SCENARIO.read_text())
    with tempfile.TemporaryDirectory(prefix="plantain-bench-") as folder:
        scenario, report = Path(folder, "corvel.toml"), Path(folder, "report.json")
        scenario.write_text(text.replace('topology = "', f'topology = "{SCENARIO.parent}/'))
        # Too high a rate breaks recovery, which is a result here, and leaves its traces in TMPDIR.
        command = ["env", f"TMPDIR={folder}", str(plantain), "lab", "run", str(scenario)]
        run = subprocess.run([*command, "--report", str(report)], capture_output=True, text=True)
        if not report.exists():
            raise RuntimeError(run.stderr)
        figures = json.loads(report.read_text())
    packets = figures["packets"]
    own_losses = sum(figures["drops"].get(cause, {}).get("total", 0) for cause in OWN_CAUSES)
    return {"asked_mpps": mpps,
            "delivered_mpps": round(packets["delivered"] / figures["duration_s"] / 1e6, 2),
            "lost_percent": round(100 - 100 * packets["delivered"] / packets["sent"], 3),
            "lost_outside_outages_percent": round(100 * own_losses / packets["traced"], 4),
            **{key: figures[key] for key in ("socket_overflows", "router_cores", "verdict")}}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rates", nargs="*", type=float, default=[2, 2.5, 3, 3.5, 4], metavar="MPPS")
    parser.add_argument("--build", type=Path, default=BUILD)
    arguments = parser.parse_args()
    print(describe_processor(), flush=True)
    for mpps in arguments.rates:
        print(json.dumps(play(arguments.build / "bin" / "plantain", mpps)), flush=True)


if __name__ == "__main__":
    main()
