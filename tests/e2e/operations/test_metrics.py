"""The metrics, as promtool and a real Prometheus see them."""
import contextlib
import http.client
import json
import re
import socket
import subprocess
import urllib.parse

import pytest

from customers import Customer, Stream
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


def measure_pair(a, b):
    """Traffic goes on until the network closes."""
    a.network.own(Stream(Customer(a), Customer(b)))
    wait_for(lambda: any("pair_delay" in name for name in samples(a)), "the pair's figures")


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
    a, b = network.build("ab")
    a.config["port"][0]["standby"] = True
    a.config["class"] = [{"dscp": [46]}]
    network.start()
    measure_pair(a, b)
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


def test_every_loss_to_the_host_raises_an_example_alert(network, repository):
    a, _ = network.build("ab")
    network.start()
    busy = {'plantain_link_sent_packets_total{port="1"}': 1000}
    events = re.findall(r'^(plantain_io_events_total\{event="(\w+)"\})', get(a.address, "/metrics")[1],
                        re.MULTILINE)
    silent = {event for name, event in events if not alerts_raised(network, repository, a, busy | {name: 10})}
    assert silent == {"small_socket_buffer", "segmentation_refused", "mtu_lowered", "tun_checksum_filled",
                      "tun_coalescing_refused", "batch_waits"}


@contextlib.contextmanager
def scraping(network, repository):
    """Gives a function that queries a real Prometheus."""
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
            wait_for(lambda: len(query("plantain_router_info")) == len(targets), "every scrape", timeout=90)
            yield query
        finally:
            prometheus.kill()


def test_prometheus_scrapes_the_routers_and_raises_an_example_alert(network, repository):
    a, _, c = network.build("ab bc")
    c.config["id"] = a.config["id"]
    network.start(converge=False)
    with scraping(network, repository) as query:
        alerts = wait_for(lambda: query('ALERTS{alertname="PlantainDuplicateId"}'), "the alert", 90)
    assert alerts[0]["metric"]["instance"] in (a.address, c.address)


def test_every_query_of_the_dashboard_gets_data_from_prometheus(network, repository):
    a, b, c = network.build("ab bc")
    b.config["port"][1]["description"] = "Fibre 12"
    network.start()
    panels = json.loads((repository / "packaging" / "dashboard.json").read_text())["panels"]
    with scraping(network, repository) as query:
        c.kill()
        sender = Customer(a)
        sender.send("192.0.2.1", b"lost")
        network.own(Stream(sender, Customer(b)))
        results = {}
        for panel in panels:
            target, = panel["targets"]
            expression = target["expr"].replace("$instance", ".+").replace("$__rate_interval", "5m")
            first = results[panel["title"]] = wait_for(lambda: query(expression), panel["title"])[0]
            legend = set(re.findall(r"{{(\w+)}}", target.get("legendFormat", "")))
            assert legend - {"description"} <= first["metric"].keys()
    assert results["Drops by reason"]["metric"] == {"reason": "no_prefix"}
    failed = {"name": "b", "neighbor": "c", "description": "Fibre 12"}
    assert failed.items() <= results["Links that are not up"]["metric"].items()


def test_each_alert_is_raised_by_its_own_trouble_and_names_the_router_and_link(network, repository):
    a, b = network.build("ab")
    a.config["port"][0].update(standby=True, description="Fibre 12")
    a.config["class"] = [{"dscp": [46]}]
    network.link(*network.routers)
    network.start()
    measure_pair(a, b)
    rules = repository / "packaging" / "alerts.yml"
    healthy = {name: f"{value:f}x30" for name, value in samples(a).items()} | {"up": "1x30"}
    on, off, rising = "1x30", "0x30", "0+600x30"
    troubles = {
        "RouterDown": ("^up$", off), "DuplicateId": ("duplicate_id", on),
        "RoutersUnreachable": ("routers_reachable", "2x5 1x25"),
        "LinkNotUp": ('link_status{port="1",status="up"', off), "LinkFlapping": ("link_downs", rising),
        "DatagramsRefused": ("control_rejected.*bad_tag", rising), "PacketsDropped": ("unreachable", rising),
        "PacketsLost": ("too_late", rising), "SourcesRefused": ("foreign_source", rising),
        "LinkFull": ("queue_drops", rising), "Overloaded": ("access_overflow", rising),
        "CannotSpread": ('disjoint_pair="impossible"', on), "ClassNotHonoured": ("class_dest", on),
        "StandbyNotIdle": ("link_standby", on), "StarvedOfCpu": (r"beat_lateness.*\+Inf", rising),
        "HostLosesPackets": ("delivery_failed", rising), "RoutesLeftOut": ("routes_left_out", on),
        "ReloadUndone": ("reload_undone", on), "StateFolderFailing": ("state_failures", on),
        "PairLosing": ('_pair_packets.*"lost"', rising)}
    assert set(troubles) == set(re.findall(r"alert: Plantain(\w+)", rules.read_text()))

    def scraped(name, instance):
        family, _, labels = name.partition("{")
        return f'{family}{{job="plantain",instance="{instance}",{labels or "}"}'

    series = [{"series": scraped(name, alert), "values": values if re.search(pattern, name) else usual}
              for alert, (pattern, values) in troubles.items() for name, usual in healthy.items()]
    raised = [{"labels": f'{{alertname="Plantain{alert}",instance="{alert}"}}', "value": 1}
              for alert in troubles]
    named = {"exp_labels": {"job": "plantain", "instance": "LinkNotUp", "port": "1", "status": "up",
                            "severity": "warning"},
             "exp_annotations": {"summary": "Port 1 of LinkNotUp is down or costed out",
                                 "router": "a", "link": "to b (Fibre 12)"}}
    (network.folder / "case.yml").write_text(json.dumps({"rule_files": [str(rules)], "tests": [{
        "interval": "1m", "input_series": series,
        "promql_expr_test": [{"expr": 'group by (alertname, instance) (ALERTS{alertstate="firing"})',
                              "eval_time": "20m", "exp_samples": raised}],
        "alert_rule_test": [{"alertname": "PlantainLinkNotUp", "eval_time": "20m",
                             "exp_alerts": [named]}]}]}))
    subprocess.run(["promtool", "test", "rules", network.folder / "case.yml"], check=True)
