"""plantaind holds nothing of the lab, and plantaind-lab is the same router with it."""
import re
import subprocess

import pytest


def declared_in(headers):
    text = "".join(header.read_text() for header in headers)
    return {*re.findall(r"^class (\w+) [f:{]", text, re.M), *re.findall(r"^\w[\w:<> ]* (\w+)\(", text, re.M)}


def lab_symbols(repository, program):
    """The classes and functions that only src/lab declares, as far as `program` has code of them."""
    headers, labs = (set((repository / folder).rglob("*.hpp")) for folder in ("src", "src/lab"))
    declared = declared_in(labs) - declared_in(headers - labs)
    symbols = subprocess.run(["nm", "-C", "--defined-only", program], capture_output=True, text=True,
                             check=True).stdout
    return declared & set(re.findall(r"^\w+ \w plantain::(\w+)", symbols, re.M))


def test_only_the_lab_daemon_links_the_lab(repository, bin_dir):
    assert lab_symbols(repository, bin_dir / "plantaind") == set()
    assert lab_symbols(repository, bin_dir / "plantaind-lab") >= {
        "ConditionsFile", "TraceLog", "EmulatedLink", "route_like_a_stock_router"}


@pytest.mark.parametrize("lab", [{"trail_rule": False}, {"clock_offset_s": 5}, {"trace_dir": "traces"}])
def test_plantaind_refuses_a_lab_section_and_names_the_program_for_it(network, bin_dir, plantain, lab):
    router = network.add("a", mode="legacy", lab=lab)
    router.write()
    result = subprocess.run([bin_dir / "plantaind", router.file], capture_output=True, text=True, timeout=30)
    assert result.returncode == 2 and "[lab]" in result.stderr and "plantaind-lab" in result.stderr
    plantain("config", "check", router.file)


def test_a_lab_router_reloads(network):
    router = network.add("a", mode="legacy", lab={"trail_rule": False})
    router.start()
    router.config["name"] = "renamed"
    router.write()
    router.ask("reload")
    assert router.ask("status")["name"] == "renamed"
