"""Labs that find each other, choose time 0 and gather their traces. Each host is a range of ports here."""
import json
import os
import socket
import subprocess
import time

import pytest

HOSTS = 3
PORTS_EACH = 100
ADDRESS = f"127.{1 + (os.getpid() >> 16)}.{os.getpid() >> 8 & 255}.{os.getpid() & 255}"


def write_keys(path):
    path.write_text(f'[[key]]\nid = 1\nsecret = "{os.urandom(32).hex()}"\n')
    path.chmod(0o600)


@pytest.fixture
def start(bin_dir, repository, tmp_path):
    (tmp_path / "hosts").write_text("".join(f"{ADDRESS}:{7000 + PORTS_EACH * i}\n" for i in range(HOSTS)))
    write_keys(tmp_path / "keys")
    (tmp_path / "scenario.toml").write_text(f"""
        topology = {json.dumps(str(repository / "topologies" / "compass.json"))}
        duration_s = 4
        traffic = {{ flows = 2000, pps = 2000 }}""")
    labs = []

    def start_one(host, *options, out=None, keys="keys"):
        labs.append(subprocess.Popen(
            [bin_dir / "plantain", "lab", "run", "scenario.toml", "--hosts", "hosts", "--host", str(host),
             "--keys", keys, "--out", out or f"out{host}", "--report", "report.json", *options],
            cwd=tmp_path, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True))
        return labs[-1]

    yield start_one
    for lab in labs:
        lab.kill()
        lab.communicate()


def ending(lab):
    output = lab.communicate(timeout=120)[0]
    return lab.returncode, output


def read_until(lab, words):
    assert any(words in line for line in lab.stdout)


def assert_all_held(labs, tmp_path):
    for code, output in map(ending, labs):
        assert code == 0, output
    report = json.loads((tmp_path / "report.json").read_text())
    assert (len(report["by_host"]), report["flows"]) == (HOSTS, 2000)
    assert report["clock_skew_ms"] < 100


@pytest.mark.parametrize("late, out", [(0, None), (2, "shared")])
def test_the_others_wait_for_a_late_host(start, tmp_path, late, out):
    labs = [start(host, out=out) for host in range(HOSTS) if host != late]
    for lab in labs:
        read_until(lab, "Waiting for the other hosts")
    time.sleep(1)
    assert_all_held([*labs, start(late, out=out)], tmp_path)

    code, output = ending(start(1, out=out))
    assert code == 2 and "already holds a run" in output


def test_hosts_that_are_killed_after_the_end_offer_their_traces_again(start, tmp_path):
    labs = [start(host) for host in range(HOSTS)]
    read_until(labs[0], "Time 0 is at")
    # Lost in the run, it keeps host 0 gathering.
    read_until(labs[2], "Time 0 is at")
    time.sleep(3)
    labs[2].kill()
    read_until(labs[0], "Gathering")
    read_until(labs[1], "Waiting for host 0")
    labs[0].kill()
    labs[0].wait()
    again = [start(0), start(2)]
    read_until(again[0], "never judged")
    codes = {ending(lab)[0] for lab in [labs[1], *again]}
    report = json.loads((tmp_path / "report.json").read_text())
    assert codes == {["held", "broken", "not_judged"].index(report["verdict"])}
    assert [host["host"] for host in report["by_host"]] == [0, 1]
    assert any(note.startswith("host 2 was lost") for note in report["notes"])


def test_a_host_with_other_keys_is_not_heard_and_strangers_get_no_answer(start, tmp_path):
    write_keys(tmp_path / "other")
    labs = [start(0, "--wait", "10"), start(1, "--wait", "2"), start(2, "--wait", "2", keys="other")]
    read_until(labs[0], "Waiting for the other hosts")
    for request in (b"\n", b"GET /run.json HTTP/1.0\r\n\r\n", b"00" * 72 + b"\n", b"0" * 4000 + b"\n"):
        with socket.create_connection((ADDRESS, 7000), timeout=5) as stranger:
            stranger.sendall(request)
            assert stranger.recv(100) == b""
    endings = [ending(lab) for lab in labs]
    assert [code for code, _ in endings] == [2] * HOSTS
    assert "no word from hosts [" in endings[0][1] and "2]" in endings[0][1]
    assert "no word from host 0" in endings[2][1]
