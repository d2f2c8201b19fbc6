"""Shares that follow load."""
from customers import Customer
from routers import wait_for
from simulated import loss_from, two_large_flows
from test_any_ends import Load
from test_metrics import samples


def test_show_paths_and_the_metrics_say_why_a_share_is_what_it_is(network):
    """The default route from a to b takes 2 Mbit/s, and is offered twice that."""
    a, b, _ = network.build("ab ac cb", legacy="b")
    a.config["port"][0]["capacity_mbps"] = 2
    network.start()
    assert a.json("show", "paths", "b")["paths"] == []
    network.own(Load(Customer(a), Customer(b)))

    def steered_paths():
        paths = a.json("show", "paths", "b")["paths"]
        return paths if len(paths) == 2 and paths[0]["share"] < 0.7 else None

    direct, round_about = wait_for(steered_paths, "a to move flows")
    assert (direct["planned_share"], round_about["planned_share"]) == (1, 0)
    assert direct["price"] > 0 == round_about["price"]
    assert [(link["router"]["name"], link["port"]) for link in direct["priced_links"]] == [("a", 1)]
    assert "NEARLY FULL" in a.run("show", "paths", "b").stdout
    metrics = samples(a)
    assert metrics['plantain_link_price{port="1"}'] > 0 == metrics['plantain_link_price{port="2"}']
    assert metrics["plantain_steered_destinations"] == 2, "b, and c, whose second path is by b"


def test_large_flows_come_to_rest_on_a_link_each(simulate):
    assert max(loss_from(39, simulate(*two_large_flows(90), seed)) for seed in (1, 2, 3)) <= 0.001
