"""For scenarios that the `simulate` fixture plays."""


def traffic(pps):
    return (f"[traffic]\nflows = 4096\npps = {pps}\nsizes = 1028\nzipf = 0\npairs = [['a', 'z']]\n"
            "sweep_pps = 0\nprobes = { pairs = 0 }\n")


def two_large_flows(seconds):
    """The links and the scenario. From 9 s on, each flow takes 63% of a link."""
    return ([{"a": "a", "b": "z", "capacity_mbps": 10, "delay_ms": 2}] * 2,
            f"duration_s = {seconds}\nupgraded = 1.0\ncapacity.load = 1.26\n"
            + traffic(1458).replace("4096", "2") + "traced = 0\nrests = [{ from = 0.1, to = 9 }]")


def loss_from(second, report):
    bins = report["delivery"]
    first = int(second * 1000 / bins["bin_ms"])
    return 1 - sum(bins["delivered"][first:]) / sum(bins["sent"][first:])
