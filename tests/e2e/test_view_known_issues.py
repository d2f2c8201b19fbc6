"""Where running routers do not yet tell the truth, or keep a class to the rules of other traffic."""
from known_issues import expect_owed, known_issue
from marked_traffic import MarkedTraffic
from test_classes import NO_SATELLITE, VOICE


@known_issue("others count one penalty for a drained router's link, drained or not")
def test_a_class_leaves_the_drained_link_of_a_drained_router(network):
    a, b, c = network.build("bc bc ab")
    a.config["class"] = [NO_SATELLITE]
    network.start()
    b.run("drain")
    b.run("drain", "--port", 1)
    network.converge()
    traffic = MarkedTraffic(a, c)
    assert traffic.ports(a, c, at=b) == {2}
    expect_owed(traffic.ports(a, c, VOICE, at=b), {2}, known={1})
