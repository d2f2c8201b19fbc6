"""However many clients are stuck, the operator and the metrics' scraper get their answers."""
import json
import resource
import socket
import time
from pathlib import Path

import pytest

from routers import PORT, wait_for
from test_metrics import get

STUCK = 300
# A router gives up on a client after 10 s, so an answer within this did not wait for that.
PROMPTLY_S = 5

pytestmark = pytest.mark.sanitized


def descriptors(router):
    return len(list(Path(f"/proc/{router.process.pid}/fd").iterdir()))


@pytest.fixture
def router(network):
    a = network.add("a")
    a.start()
    return a


@pytest.mark.parametrize("sent", [b"", b'{"command": "sta'], ids=["silent", "half a request"])
def test_the_control_socket_answers_past_clients_that_do_not_ask(network, router, sent):
    before = descriptors(router)
    for _ in range(STUCK):
        network.own(router.connect()).sendall(sent)
    started = time.monotonic()
    router.run("drain")
    assert router.json("show", "status")["drained"]
    assert descriptors(router) - before < 70
    router.stop()
    assert time.monotonic() - started < PROMPTLY_S


def test_the_control_socket_answers_past_clients_that_do_not_read(network):
    a = network.add("a")
    a.config["prefixes"] += [f"fd01:1111:2222:3333:4444:5555:6666:{n:x}/128" for n in range(8000)]
    a.start()
    reply_bytes = len(json.dumps(a.ask("database")))
    for _ in range(80):
        client = network.own(a.connect())
        assert reply_bytes > client.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF)
        client.sendall(b'{"command": "database"}\n')
        assert client.recv(1) == b"{"
    assert len(a.ask("database")[0]["prefixes"]) == 8002
    a.stop()


@pytest.mark.parametrize("sent", [b"", b"GET /metrics HTTP/1.1\r\nHo"], ids=["silent", "half a request"])
def test_metrics_are_served_past_stuck_clients(network, router, sent):
    for _ in range(STUCK):
        network.own(socket.create_connection((router.host, PORT))).sendall(sent)
    started = time.monotonic()
    assert "plantain_router_info" in get(router.address, "/metrics")[1]
    assert time.monotonic() - started < PROMPTLY_S


def test_stuck_scrapers_do_not_use_up_a_low_limit_on_descriptors(network, router):
    resource.prlimit(router.process.pid, resource.RLIMIT_NOFILE, (64, 64))
    scrapers = [network.own(socket.create_connection((router.host, PORT), PROMPTLY_S)) for _ in range(60)]
    assert scrapers[40].recv(1) == b""
    router.reload()


def test_a_crowd_of_working_clients_is_answered_to_the_last(network, router):
    before = descriptors(router)
    clients = []
    for _ in range(STUCK):
        clients.append(network.own(router.connect()))
        clients[-1].sendall(b'{"command": "status"}\n')
    assert {json.loads(client.makefile("rb").readline())["result"]["name"] for client in clients} == {"a"}
    wait_for(lambda: descriptors(router) <= before, "the connections to close")
