"""The control thread makes no request for which the kernel may keep it waiting, or links would go down."""
import subprocess

import pytest

from test_tun_device import two_hosts
from wired_hosts import wait_for_port

pytestmark = pytest.mark.root


def requests_during_a_reload(router):
    pid = router.process.pid
    with subprocess.Popen(["strace", "--trace=ioctl", f"--attach={pid}"], stderr=subprocess.PIPE,
                          text=True) as tracer:
        try:
            assert "attached" in tracer.stderr.readline()
            router.reload()
        finally:
            tracer.terminate()
        return tracer.stderr.read()


def test_it_neither_sets_an_mtu_nor_asks_for_a_missing_interfaces_driver(network):
    (host, _), (a, _) = two_hosts(network)
    port = a.config["port"][0]
    port["interface"] = "wire"
    a.config["port"].append({**port, "number": 2, "neighbor_port": 2, "interface": "absent"})
    host.start(a)
    a.config["access"]["mtu_bytes"] = 9000
    requests = requests_during_a_reload(a)
    assert '"wire"' in requests and '"absent"' not in requests and "SIOCSIFMTU" not in requests
    assert " mtu 9000 " in host.sh("ip link show pl0")


def test_a_ports_interface_may_be_named_with_a_label(network):
    hosts, routers = two_hosts(network)
    routers[0].config["port"][0]["interface"] = "wire:1"
    for host, router in zip(hosts, routers):
        host.start(router)
    wait_for_port(routers[0], 1, "up")
