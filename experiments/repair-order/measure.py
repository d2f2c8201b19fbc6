#!/usr/bin/env python3
"""usage (as root): measure.py BIN DELAY_MS LOSS. TCP, then pings beside UDP, over one lossy link."""
import json
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

SECONDS = 8
PINGS = 1000


def measure(hosts: dict[str, dict[str, str]]) -> str:
    def start(host: str, command: str) -> subprocess.Popen[str]:
        return subprocess.Popen(["ip", "netns", "exec", hosts[host]["namespace"], *command.split()],
                                stdout=subprocess.PIPE, text=True)

    def ping() -> subprocess.Popen[str]:
        return start("a", f"ping -i 0.005 -c {PINGS} -W 1 {hosts['b']['ipv4']}")

    def delays(pings: subprocess.Popen[str]) -> str:
        times = sorted(map(float, re.findall(r"time=([\d.]+)", pings.communicate()[0])))
        quantiles = " ".join(f"p{part} {times[len(times) * part // 100]:.1f}" for part in (50, 90, 99))
        return f"{quantiles} ms, {100 - 100 * len(times) / PINGS:.1f}% lost"

    server = start("b", "iperf3 --server")
    try:
        time.sleep(1)
        client = f"iperf3 --client {hosts['b']['ipv4']} --json --congestion cubic --time {SECONDS}"
        end = json.loads(start("a", client + " --omit 1").communicate()[0])["end"]
        stream = start("a", client + " --udp --bitrate 20M --length 1200")
        beside_stream = delays(ping())
        stream.communicate()
        return f"TCP {end['sum_received']['bits_per_second'] / 1e6:.1f} Mbit/s; ping {beside_stream}"
    finally:
        server.terminate()


def main(programs: str, delay_ms: str, loss: str) -> None:
    with tempfile.TemporaryDirectory() as folder:
        def lab(*words: str) -> str:
            return subprocess.check_output([f"{programs}/plantain", "lab", *words, "--dir", f"{folder}/lab"],
                                           text=True)

        link = {"a": "a", "b": "b", "cost": 1, "delay_ms": float(delay_ms)}
        Path(folder, "map.json").write_text(
            json.dumps({"routers": [{"name": "a"}, {"name": "b"}], "links": [link]}))
        lab("up", f"{folder}/map.json", "--host", "a", "--host", "b")
        try:
            lab("event", "impair", "a", "b", "--set", f"loss={loss}", "--set", "rate_mbps=100")
            print(measure(json.loads(Path(folder, "lab/lab.json").read_text())["hosts"]))
        finally:
            lab("down")


main(*sys.argv[1:])
