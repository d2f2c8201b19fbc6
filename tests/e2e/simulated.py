"""For scenarios that the `simulate` fixture plays."""


def traffic(pps):
    return (f"[traffic]\nflows = 4096\npps = {pps}\nsizes = 1028\nzipf = 0\npairs = [['a', 'z']]\n"
            "sweep_pps = 0\nprobes = { pairs = 0 }\n")


def loss_from(second, report):
    bins = report["delivery"]
    first = int(second * 1000 / bins["bin_ms"])
    return 1 - sum(bins["delivered"][first:]) / sum(bins["sent"][first:])
