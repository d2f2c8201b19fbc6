"""bench/hosts/agree_on_start.py, with several hosts played on loopback."""
import subprocess
import time

import pytest


def agree(repository, hosts, *options):
    command = [repository / "bench" / "hosts" / "agree_on_start.py", "127.0.0.1", *options]
    started = [subprocess.Popen([*command, "--host", str(host)], stdout=subprocess.PIPE,
                                stderr=subprocess.PIPE, text=True) for host in hosts]
    return [process.communicate(timeout=30) for process in started]


def test_hosts_agree_on_a_start_only_once_all_are_there(repository):
    starts = [float(out) for out, _ in agree(repository, range(3), "--hosts", "3", "--lead", "100")]
    assert starts == pytest.approx([starts[0]] * 3, abs=0.1)
    assert 70 < starts[0] - time.time() < 101

    answers = agree(repository, range(2), "--hosts", "3", "--wait", "1")
    assert [out for out, _ in answers] == ["", ""]
    assert "[2]" in answers[0][1]
