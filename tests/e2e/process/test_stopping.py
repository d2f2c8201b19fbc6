"""Whatever is queued or stuck, a router answers, and stops when it is told to."""
import errno
import os
import time

import pytest

from routers import SECRET, toml_text, wait_for


def ask_without_waiting(router, line):
    client = router.network.own(router.connect())
    client.sendall(line + b"\n")
    return client


def hold_up_a_reload(router):
    """Returns the writing end of a key file that the router has begun to read."""
    os.mkfifo(router.network.folder / "keys", 0o600)
    del router.config["key"]
    router.config["key_file"] = "keys"
    router.write()
    router.hang_up()

    def writer():
        try:
            return os.fdopen(os.open(router.network.folder / "keys", os.O_WRONLY | os.O_NONBLOCK), "w")
        except OSError as error:
            assert error.errno == errno.ENXIO
            return None

    return router.network.own(wait_for(writer, "the router to open its key file"))


@pytest.mark.sanitized
def test_a_stuck_reload_and_those_behind_it_stop_neither_answers_nor_the_exit(network):
    a = network.add("a")
    a.start()
    hold_up_a_reload(a)
    for _ in range(40):
        a.hang_up()
        ask_without_waiting(a, b'{"command": "reload"}')
    assert a.ask("status")["name"] == "a"
    a.process.terminate()
    assert a.process.wait(10) == 0
    a.process = None
    assert not a.socket.exists()


def test_reloads_that_pile_up_are_served_by_one(network):
    a = network.add("a")
    a.start()
    stuck = hold_up_a_reload(a)
    keys = toml_text({"key": [{"id": 1, "secret": SECRET}]})
    (network.folder / "keys").unlink()
    (network.folder / "keys").write_text(keys)
    for _ in range(10):
        a.hang_up()
        a.ask("status")
    with stuck:
        stuck.write(keys)
    a.run("reload")
    a.stop()
    assert a.log().count("reloaded") in (2, 3)


def test_a_probe_that_waits_for_its_answer_is_told_of_the_stop(network):
    a = network.add("a")
    a.start()
    client = ask_without_waiting(
        a, b'{"command": "probe", "router_id": 99, "path_id": "", "hop_limit": 9, "timeout_ms": 5000}')
    a.ask("status")
    started = time.monotonic()
    a.stop()
    assert time.monotonic() - started < 4
    assert b"answered" not in client.recv(4096)


def test_a_reload_needs_no_new_thread(network):
    """A limit on tasks might refuse one."""
    a = network.add("a")
    a.launch()
    a.wait_for_log("started")
    threads = set(os.listdir(f"/proc/{a.process.pid}/task"))
    a.hang_up()
    a.wait_for_log("reloaded")
    assert set(os.listdir(f"/proc/{a.process.pid}/task")) <= threads
