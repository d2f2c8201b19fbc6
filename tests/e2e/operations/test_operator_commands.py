"""show, decode, ping, traceroute, cost and drain, against running routers."""
import json
import os
import signal
import subprocess

import pytest

from customers import Customer, Relay, lossless_traffic
from routers import wait_for


@pytest.fixture
def ring(network):
    """Two ways from a to c: by b, and by the legacy routers d and e."""
    routers = network.build("ab bc ad de ec", legacy="de")
    network.start()
    return routers


def words(result):
    return [line.split() for line in result.stdout.splitlines()]


def names(path):
    return "".join(hop["router"]["name"] for hop in path["hops"])


@pytest.mark.sanitized
def test_show_describes_the_router_and_its_network(ring):
    a, b, *_ = ring
    assert ["routers", "reachable", "5", "of", "5"] in words(a.run("show", "status"))
    assert a.json("show", "status")["pid"] == a.process.pid
    assert words(a.run("show", "neighbors"))[1][:5] == ["1", "b", b.address, "1", "up"]
    assert [port["neighbor"]["name"] for port in a.json("show", "neighbors")] == ["b", "d"]
    assert words(a.run("show", "database"))[4][:6] == ["4", "d", "legacy", "no", "2", "2"]
    assert ["2", "c", "1", "10", "clean"] in words(a.run("show", "database", "b"))
    assert a.json("show", "database") == b.json("show", "database")
    assert ["c", "1", "b", "20", "2", "10.3.0.0/16", "fd00:3::/32"] in words(a.run("show", "routes"))
    assert "a:2 [d:2] e (cost 20)" in a.run("show", "routes", "e").stdout
    assert ["c", "2", "found"] in words(a.run("show", "paths"))
    assert ["drops", "trail", "0"] in words(a.run("show", "counters", "--all"))
    assert "trail" not in a.run("show", "counters").stdout


def test_show_paths_gives_hops_stretches_costs_shares_and_ids(ring, plantain):
    a = ring[0]
    assert "a:2 [d:2 e:2] c" in a.run("show", "paths", "c").stdout
    short, long = sorted(a.json("show", "paths", "c")["paths"], key=lambda path: path["cost"])
    assert (names(short), short["cost"], names(long), long["cost"]) == ("ab", 20, "ade", 30)
    assert short["share"] + long["share"] == 1 and long["share"] >= 0.2

    hops = json.loads(plantain("decode", long["path_id"], "--json").stdout)["hops"]
    assert [(hop["port"], hop["legacy"], hop["router"]) for hop in hops] == [
        (2, False, None), (2, True, None), (2, True, {"id": 5})]
    assert "at router 5" in plantain("decode", bytes.fromhex(long["path_id"]).hex(":").upper()).stdout


@pytest.mark.parametrize("text", ["xyz", "0", "00", "ff" * 8, "02012" * 999])
def test_decode_refuses_what_is_no_path_id(plantain, text):
    result = plantain("decode", text, check=False)
    assert result.returncode == 2 and "is not a" in result.stderr


def test_show_paths_says_why_there_is_only_one(network):
    a, b, _, d, _, _, _, h = network.build("ab bc cd de ef fg ga ah", legacy="cdefg")
    network.start()
    for source, destination, status, reason in [
            (a, b, "impossible", "legacy routers would not carry"),
            (a, h, "no_disjoint_paths", "no two link-disjoint paths"),
            (a, d, "legacy_egress", "it is a legacy router"),
            (d, a, "legacy_ingress", "this is a legacy router")]:
        assert source.json("show", "paths", destination.name)["status"] == status
        assert reason in source.run("show", "paths", destination.name).stdout


def test_a_router_is_found_by_name_id_or_address(ring):
    a = ring[0]
    for text in ["c", "3", "10.3.200.1", "fd00:3::9"]:
        assert a.json("show", "paths", text)["destination"] == {"id": 3, "name": "c"}
    for text, message in [("nowhere", 'unknown router "nowhere"'), ("192.0.2.1", "no reachable router owns")]:
        result = a.run("show", "paths", text, check=False)
        assert result.returncode == 2 and message in result.stderr


@pytest.mark.parametrize("source, destination", [("10.1.0.1", "10.3.0.1"), ("fd00:1::1", "fd00:3::1")])
def test_show_flow_names_the_path_that_packets_really_take(ring, source, destination):
    a, _, c, *_ = ring
    sender, receiver = Customer(a), Customer(c)
    form = "[{}]:{}" if ":" in source else "{}:{}"
    expected = {1: 0, 2: 0}
    for port in range(1, 41):
        path = a.json("show", "flow", "udp", form.format(source, port), form.format(destination, 80))["path"]
        expected[path["hops"][0]["port"]] += 1
        sender.send(destination, bytes([port]), source=source, source_port=port)
        receiver.wait_for(bytes([port]))
        assert {port["port"]: port["counters"]["packets_out"] for port in a.ask("neighbors")} == expected
    assert all(expected.values())


def test_show_flow_tells_when_the_source_would_be_refused(ring):
    result = ring[0].run("show", "flow", "icmp", "10.2.0.1", "10.3.0.1", check=False)
    assert result.returncode == 1 and "the source is not in its prefixes" in result.stdout


@pytest.mark.sanitized
def test_ping_and_traceroute_cover_each_path(ring):
    a = ring[0]
    pinged = a.json("ping", "c", "-c", 2, "-W", 5000)["paths"]
    assert [names(path) for path in pinged] == ["ab", "ade", "ab"]
    for path in pinged:
        assert [names({"hops": reply["trail"]}) for reply in path["replies"]] == [names(path)] * 2
    traced = a.json("traceroute", "c", "-W", 5000)["paths"]
    assert ["".join(reply["responder"]["name"] for reply in path["replies"]) for path in traced] == [
        "bc", "dec", "bc"]
    assert words(a.run("traceroute", "e", "-W", 5000))[-1][:2] == ["2", "e"]


def test_ping_finds_the_one_path_that_loses_data(network):
    a, b, c = network.build("ab bc")
    relay = Relay(a, c)
    a.config["port"][-1]["cost"] = c.config["port"][-1]["cost"] = 50
    network.start()
    relay.alter = lambda datagram: datagram if datagram[1] < 16 else None
    result = a.run("ping", "c", "-c", 1, "-W", 2000, "--json", check=False)
    assert result.returncode == 1
    paths = json.loads(result.stdout)["paths"]
    assert {names(path): path["ok"] for path in paths} == {"ab": True, "a": False}


def test_an_unreachable_router_exits_1_and_a_stopped_one_2(network):
    a, b = network.build("ab")
    network.start()
    b.stop()
    network.converge()
    assert a.run("ping", "b", check=False).returncode == 1
    assert a.run("show", "routes", "b", check=False).returncode == 1
    for args in [["ping"], ["traceroute"], ["show", "paths"], ["show", "flow", "icmp", "10.1.0.1"]]:
        result = a.run(*args, "10.2.0.1", check=False)
        assert result.returncode == 1 and "no route leads to b" in result.stderr
    result = b.run("show", "status", check=False)
    assert result.returncode == 2 and f"no router answers at {b.socket}" in result.stderr


@pytest.fixture
def launch(bin_dir):
    """Starts `plantain ARGS` against a router, and does not wait for it."""
    started = []

    def start(router, *args, stderr=subprocess.PIPE):
        started.append(subprocess.Popen([bin_dir / "plantain", *args, "-s", router.socket], text=True,
                                        stdout=subprocess.PIPE, stderr=stderr,
                                        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL)))
        return started[-1]

    yield start
    for process in started:
        process.kill()
        process.communicate()


def test_ping_prints_each_answer_at_once_and_sums_up_when_interrupted(ring, launch):
    ping = launch(ring[0], "ping", "c", "-i", "60000", "-W", "5000")
    assert ping.stdout.readline().startswith("path ") and ping.stdout.readline().endswith(" ms\n")
    ping.send_signal(signal.SIGINT)
    assert ping.wait(30) == -signal.SIGINT
    assert ping.stdout.read() == "  1 of 1 answered on this path\n"


@pytest.mark.sanitized
def test_an_interrupted_ping_gives_its_json_even_if_the_router_hangs(ring, launch):
    screen, terminal = os.openpty()
    with open(screen) as lines, open(terminal):
        ping = launch(ring[0], "ping", "c", "-c", "10000", "-i", "1", "-W", "5000", "--json", stderr=terminal)
        assert lines.readline().startswith("path ") and lines.readline().endswith(" ms\n")
        ring[0].pause()
        ping.send_signal(signal.SIGTERM)
        output = ping.communicate(timeout=20)[0]
        ring[0].process.send_signal(signal.SIGCONT)
    (path,) = json.loads(output)["paths"]
    assert ping.returncode == -signal.SIGTERM and path["ok"] and path["replies"]


def test_a_change_that_times_out_says_that_it_may_still_apply(network, launch):
    a, _ = network.build("ab")
    network.start()
    a.pause()
    commands = [launch(a, *args.split())
                for args in ["show status", "drain", "undrain -p 1", "cost -p 1 7", "reload"]]
    results = [("sent and may still apply" in command.communicate()[1], command.returncode)
               for command in commands]
    a.process.send_signal(signal.SIGCONT)
    assert results == [(False, 2)] + [(True, 2)] * 4
    wait_for(lambda: a.ask("status")["drained"], "the drain")
    a.stop()
    assert "was sent" not in a.run("drain", check=False).stderr


def test_numbers_are_decimal_and_the_socket_may_come_first(ring, plantain):
    a = ring[0]
    assert plantain("-s", a.socket, "cost", "--port", "01", "010").stdout == "port 1 now costs 10\n"
    assert "no port 10" in a.run("drain", "--port", "010", check=False).stderr
    assert json.loads(plantain("--json", "show", f"--socket={a.socket}", "status").stdout)["name"] == "a"
    assert "is not an address and a port" in a.run("show", "flow", "017", "10.1.0.1", "10.3.0.1",
                                                   check=False).stderr


def test_the_socket_can_come_from_the_environment(ring, plantain):
    result = plantain("show", "status", "--json", env={**os.environ, "PLANTAIN_SOCKET": str(ring[1].socket)})
    assert json.loads(result.stdout)["name"] == "b"


@pytest.mark.sanitized
def test_cost_moves_one_direction_without_loss(network, ring):
    a, b, c, *_ = ring
    with lossless_traffic(a, c):
        assert b.run("cost", "--neighbor", "c", 100).stdout == "port 2 now costs 100\n"
        network.converge()
        assert a.route_to(c) == ["a", "d", "e"]
        assert c.route_to(a) == ["c", "b"]


@pytest.mark.parametrize("what", [[], ["--port", 2], ["--neighbor", "a"]])
def test_drain_empties_a_router_or_a_link_and_undrain_refills_it(network, ring, what):
    a, b, c, *_ = ring
    with lossless_traffic(a, c) as stream:
        b.run("drain", *what)
        network.converge()
        carried = b.port(2)["counters"]["packets_out"]
        stream.let_pass(200)
        assert b.port(2)["counters"]["packets_out"] == carried > 0
        b.run("undrain", *what)
        wait_for(lambda: b.port(2)["counters"]["packets_out"] > carried, "traffic to return")


def test_bad_changes_are_refused_and_change_nothing(network):
    a, _, _ = network.build("ab ab bc")
    network.start()
    before = a.ask("database")
    for args, message in [(["cost", "-p", 9, 5], "no port 9"),
                          (["cost", "-p", 1, 0], "from 1 to 16777215"),
                          (["cost", "-p", 257, 5], "from 1 to 255"),
                          (["cost", 5], "--port"),
                          (["drain", "-n", "b"], "ports 1, 2 all lead to"),
                          (["drain", "-n", "c"], "no port leads to"),
                          (["drain", "-n", ""], "must not be empty")]:
        result = a.run(*args, check=False)
        assert result.returncode == 2 and message in result.stderr, args
    assert a.ask("database") == before


def test_a_name_from_the_network_cannot_drive_the_terminal(network):
    a, b = network.build("ab")
    b.config["name"] = "Zürich \u009b31m \u202e"
    network.start()
    for args in [["show", "neighbors"], ["show", "database"], ["show", "routes"], ["show", "paths", 2],
                 ["ping", 2, "-W", 5000], ["show", "database", "--json"]]:
        output = a.run(*args).stdout
        assert "rich" in output and "\u009b" not in output and "\u202e" not in output
    assert a.json("show", "database", b.config["name"])["router"]["name"] == b.config["name"]


@pytest.mark.sanitized
def test_the_control_socket_survives_bad_and_stalled_clients(network):
    a, _ = network.build("ab")
    network.start()
    for line in [b"", b"\xff\xfe", b"[]", b"{}", b'{"command": 1}', b'{"command": "fly"}', b"[" * 4000,
                 b'{"command": "cost", "port": 1, "cost": 1.5}', b'{"command": "probe"}',
                 b'{"command": "cost", "port": 1, "cost": 18446744073709551615}', b" " * 9000]:
        assert "error" in a.send_line(line), line
    for _ in range(8):
        network.own(a.connect()).sendall(b'{"comm')
    with a.connect() as hasty:
        hasty.sendall(b'{"command": "database"}\n')
    assert a.port(1)["cost"] == 10
    a.stop()
    assert not a.socket.exists()


def test_a_request_outlasts_a_pause(network):
    a, _ = network.build("ab")
    network.start()
    with a.connect() as client:
        assert a.ask("status")  # So the first client has been accepted, and its thread is waiting.
        a.pause()
        client.sendall(b'{"command": "status"}\n')
        a.process.send_signal(signal.SIGCONT)
        assert json.loads(client.makefile().readline())["result"]["name"] == "a"


def test_show_flow_follows_a_flow_from_a_legacy_ingress(ring):
    a, b, _, d, _ = ring
    flow = ["show", "flow", "udp", "10.4.0.1:1", "10.2.0.1:2"]
    assert "a may stamp it on the way" in d.run(*flow).stdout
    answer = a.json(*flow, "--from", "d")
    assert answer["admitted"] and names(answer["path"]) == "a"
    result = a.run(*flow, "--from", "c", check=False)
    assert result.returncode == 1 and "from c to b does not pass this router" in result.stderr
    assert "unknown router" in b.run(*flow, "--from", "nowhere", check=False).stderr
