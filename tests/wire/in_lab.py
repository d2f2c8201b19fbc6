"""Runs an ordeal in `plantain lab`, so that both checkers can judge one run.

The lab owns the processes, so it sends the signals. Links are cut behind its back, and it is told afterwards.
"""
import json
import secrets
import subprocess

from outside import FILTERED, play, write_toml
from truth import Network

LAG_S = 0.03  # the longest link's 10.5 ms, and lateness


def write_inputs(ordeal, folder, options, events):
    topology = {"routers": [{"name": name} for name in ordeal.names], "links": ordeal.links}
    (folder / "topology.json").write_text(json.dumps(topology))
    (folder / "hosts.txt").write_text("127.0.0.1\n")
    write_toml(folder / "network.keys", {"key": [{"id": 1, "secret": secrets.token_hex(32)}]})
    pairs = [list(pair) for pair in zip(ordeal.upgraded, ordeal.upgraded[1:])]
    write_toml(folder / "scenario.toml", {
        "topology": "topology.json", "seed": options.seed, "upgraded": ordeal.upgraded,
        "duration_s": ordeal.duration, "trail_rule": not options.no_trail_rule, "events": events,
        "traffic": {"flows": 20_000, "pps": options.pps, "probes": {"pairs": pairs, "pps": 100}}})


def run_in_lab(ordeal, witness, zero, folder, options):
    """Returns the network that the lab made. The lab's verdict goes to lab-report.json."""
    write_inputs(ordeal, folder, options, [event for event in ordeal.events if event["do"] not in FILTERED])
    plantain = options.programs / "plantain"
    command = [plantain, "lab", "run", "scenario.toml", "--hosts", "hosts.txt", "--host", "0", "--keys",
               "network.keys", "--start", str(zero), "--out", "out", "--state", "routers"]
    with open(folder / "lab.log", "w") as log:
        with subprocess.Popen(command, cwd=folder, stdout=log, stderr=log):
            witness.clock.sleep_until(-1)
            network = Network.read(sorted(folder.glob("routers/*.toml")))
            network.sending_lag_s, network.is_in_lab = LAG_S, True
            played = play(ordeal.events, network, witness, lambda state: None, lambda event, state: None)
        write_toml(folder / "faults.toml", {"events": [event for event in played if event["do"] in FILTERED]})
        subprocess.run([plantain, "check", "out", "--faults", "faults.toml", "--report", "lab-report.json"],
                       cwd=folder, stdout=log, stderr=log)
    return network
