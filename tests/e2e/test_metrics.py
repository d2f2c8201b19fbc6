"""The metrics, as promtool and a real Prometheus see them."""
import http.client
import json
import re
import socket
import subprocess
import urllib.parse

import pytest

from customers import Customer
from routers import PORT, wait_for


def get(address, target, method="GET"):
    connection = http.client.HTTPConnection(address, timeout=30)
    try:
        connection.request(method, target)
        response = connection.getresponse()
        return response.status, response.read().decode()
    finally:
        connection.close()


def samples(router):
    lines = get(router.address, "/metrics")[1].splitlines()
    return {name: float(value) for name, value in (line.rsplit(" ", 1) for line in lines if line[0] != "#")}


@pytest.mark.parametrize("legacy", ["", "a"])
def test_promtool_accepts_the_metrics_whatever_the_routers_name(network, legacy):
    a, _ = network.build("ab", legacy=legacy)
    a.config["name"] = 'Łódź "1"} \\n'
    network.start()
    text = get(a.address, "/metrics")[1]
    subprocess.run(["promtool", "check", "metrics"], input=text.encode(), check=True)
    assert r'name="Łódź \"1\"} \\n"' in text


@pytest.mark.sanitized
def test_metrics_follow_packets_links_and_convergence(network):
    a, b, _ = network.build("ab bc ac")
    network.start()
    before = samples(a)
    assert before['plantain_destinations{disjoint_pair="found"}'] == 2
    sender, receiver = Customer(a), Customer(b)
    sender.send("192.0.2.1", b"lost")
    sender.send(receiver.address, b"found")
    receiver.wait_for(b"found")
    b.kill()
    network.converge()
    after = samples(a)
    assert after['plantain_packets_dropped_total{reason="no_prefix"}'] == 1
    assert after['plantain_link_status{port="1",status="down"}'] == 1
    assert after['plantain_link_status{port="2",status="up"}'] == 1
    assert (before["plantain_routers_reachable"], after["plantain_routers_reachable"]) == (3, 2)
    for timed in ["route_install", "convergence", "beat_lateness"]:
        for part in ["count", "sum"]:
            assert after[f"plantain_{timed}_seconds_{part}"] > before[f"plantain_{timed}_seconds_{part}"]


@pytest.mark.sanitized
def test_only_get_metrics_is_served_and_an_idle_client_holds_up_nobody(network):
    a = network.add("a")
    a.start()
    network.own(socket.create_connection((a.host, PORT)))
    assert get(a.address, "/")[0] == 404
    assert get(a.address, "/metrics", "POST")[0] == 405
    with socket.create_connection((a.host, PORT)) as client:
        client.sendall(b"\xff nonsense\r\n\r\n")
        assert client.recv(100).startswith(b"HTTP/1.1 400")
    assert get(a.address, "/metrics?x=1")[0] == 200


def test_a_router_runs_without_metrics_if_told_to_or_if_the_address_is_taken(network):
    off, crowded = network.add("off", metrics="off"), network.add("crowded")
    network.link(off, crowded)
    network.own(socket.create_server((crowded.host, PORT)))
    network.start()
    crowded.wait_for_log("running without metrics")
    with pytest.raises(ConnectionRefusedError):
        get(off.address, "/metrics")


def test_the_example_alerts_are_valid_and_name_only_real_metrics(network, repository):
    alerts = repository / "packaging" / "alerts.yml"
    subprocess.run(["promtool", "check", "rules", alerts], check=True)
    a, _ = network.build("ab")
    a.config["port"][0]["standby"] = True
    a.config["class"] = [{"dscp": [46]}]
    network.start()
    text, rules = get(a.address, "/metrics")[1], alerts.read_text()
    for name in re.findall(r"plantain_\w+", rules):
        assert re.search(f"^{name}[{{ ]", text, re.MULTILINE), name
    for label, values in re.findall(r'(?!job)\b(\w+)=~?"([\w|]+)"', rules):
        assert all(f'{label}="{value}"' in text for value in values.split("|")), values


def alerts_raised(network, repository, router, rates):
    """After 20 minutes of the router's own series, which grow by `rates` a second."""
    series = [line.rsplit(" ", 1)[0] for line in get(router.address, "/metrics")[1].splitlines()
              if re.match(r"plantain_\w+_total", line)]
    assert rates.keys() <= set(series)
    (network.folder / "case.yml").write_text(json.dumps({
        "rule_files": [str(repository / "packaging" / "alerts.yml")],
        "tests": [{"interval": "1m",
                   "input_series": [{"series": name, "values": f"0+{60 * rates.get(name, 0)}x20"}
                                    for name in series],
                   "promql_expr_test": [{"expr": 'ALERTS{alertstate="firing"}', "eval_time": "20m"}]}]}))
    result = subprocess.run(["promtool", "test", "rules", network.folder / "case.yml"], text=True,
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    raised = set(re.findall(r'alertname="(\w+)"', result.stdout))
    assert result.returncode == (1 if raised else 0), result.stdout
    return raised


def test_every_reason_for_a_drop_and_a_full_link_raise_an_example_alert(network, repository):
    a, _ = network.build("ab")
    network.start()
    busy = {'plantain_link_sent_packets_total{port="1"}': 1000}
    drops = re.findall(r"^plantain_packets_dropped_total\S+", get(a.address, "/metrics")[1], re.MULTILINE)
    full = 'plantain_link_events_total{port="1",event="queue_drops"}'
    assert len(drops) > 10
    assert not alerts_raised(network, repository, a, busy | dict.fromkeys([*drops, full], 0.1))
    assert [name for name in drops if not alerts_raised(network, repository, a, busy | {name: 10})] == []
    assert alerts_raised(network, repository, a, busy | {full: 10}) == {"PlantainLinkFull"}


def test_prometheus_scrapes_the_routers_and_raises_an_example_alert(network, repository):
    a, _, c = network.build("ab bc")
    c.config["id"] = a.config["id"]
    network.start(converge=False)
    targets = [router.address for router in network.routers]
    config = network.folder / "prometheus.yml"
    config.write_text(json.dumps({
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(repository / "packaging" / "alerts.yml")],
        "scrape_configs": [{"job_name": "plantain", "static_configs": [{"targets": targets}]}]}))
    address = f"{network.subnet}.253:{PORT}"

    def query(expression):
        try:
            status, body = get(address, "/api/v1/query?" + urllib.parse.urlencode({"query": expression}))
        except ConnectionError:
            return []
        return json.loads(body)["data"]["result"] if status == 200 else []

    with subprocess.Popen(["prometheus", f"--config.file={config}", f"--web.listen-address={address}",
                           f"--storage.tsdb.path={network.folder / 'tsdb'}"]) as prometheus:
        try:
            wait_for(lambda: len(query("plantain_router_info")) == 3, "three scrapes", timeout=90)
            alerts = wait_for(lambda: query('ALERTS{alertname="PlantainDuplicateId"}'), "the alert", 90)
            assert alerts[0]["metric"]["instance"] in (a.address, c.address)
        finally:
            prometheus.kill()
