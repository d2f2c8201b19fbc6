"""What real routers deliver after a restart does not depend on what happened before it."""
import pytest

from routers import wait_for
from wired_hosts import Host


def test_a_drain_and_its_end_cover_high_port_numbers(network):
    a, b, _, d = network.build("ab bd ac cd", legacy="abcd")
    a.config["port"][1]["cost"] = 20
    for own, far in zip(b.config["port"], (a.config["port"][0], d.config["port"][0])):
        own["number"] = far["neighbor_port"] = own["number"] * 100
    network.start()
    for command, route in ("drain", ["a", "c"]), ("undrain", ["a", "b"]):
        b.run(command)
        wait_for(lambda: a.route_to(d) == route, f"the {command} to move the route")
        a.stop()
        network.start()
        assert a.route_to(d) == route


@pytest.mark.root
def test_routes_that_came_and_went_at_once_do_not_hold_up_a_later_restart(network):
    host = Host(network)
    a, b = network.build("ab")
    b.config.update(access={"tun": "pl0"}, kernel={"advertise_table": 100})
    host.wire(Host(network), "lan", "192.0.2.0/31", "192.0.2.1/31")
    for router in (a, b):
        router.start(wrapper=host.wrapper)
    network.converge()
    for count in (100, 200, 300, 400):
        routes = [f"172.16.{n // 256}.{n % 256}/32 dev lan table 100" for n in range(count)]
        batch = network.folder / "batch"
        batch.write_text("".join(f"route {verb} {route}\n" for verb in ("add", "del") for route in routes))
        host.sh(f"ip -batch {batch}")
        a.stop()
        a.start(wrapper=host.wrapper)
        network.converge()
