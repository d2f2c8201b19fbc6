"""Borders of 0.10.0 are converted one at a time, as docs/guide/bgp.md says."""
import re
from pathlib import Path

import pytest

from borders import CUSTOMER, NEAR_NORTH, SPEAKERS, Borders, from_page
from routers import wait_for
from test_bgp_example import BIRD, FRR, start_speaker, wait_until_all_is_well, with_bgp

pytestmark = pytest.mark.root

OLD_RECIPES = Path(__file__).with_name("recipes-0.10.0.md")


class OldBorders(Borders):
    """Those with an upstream flood default routes already."""

    def __init__(self, network, install_table, programs):
        self.programs = programs
        self.inventory = from_page("inventory.toml").replace(", kernel.advertise_table = 103", "").replace(
            "install_table = 254", f"install_table = {install_table}, follow_table = 102")
        self.inventory = re.sub('(::[12]/128")', r'\1, "0.0.0.0/0", "::/0"', self.inventory)
        super().__init__(network)

    def generate(self):
        (self.network.folder / "inventory.txt").write_text(self.inventory)
        self.hosts["core"].sh(f"cd {self.network.folder}; {self.programs}/plantain config generate map.json "
                              "--inventory inventory.txt -o .")

    def set_up(self, name):
        self.routers[name].bin_dir = self.programs
        self.run_from_page(name, "The host", OLD_RECIPES)

    def wait_for_rules(self, name):
        wait_for(lambda: "iif pl0 unreachable" in self.hosts[name].sh("ip -6 rule"), "the rules")


def check_that_south_leaks_nothing(borders):
    borders.hosts["customer"].sh(f"ip route add {NEAR_NORTH[0]} via 172.17.2.1")
    assert "second" not in borders.send("customer", CUSTOMER[0], NEAR_NORTH[0], patience=0.3)
    borders.hosts["customer"].sh(f"ip route del {NEAR_NORTH[0]}")


def convert(borders, name, kind):
    router = borders.routers[name]
    router.stop()
    for process in reversed(borders.speakers[name].processes):
        process.terminate()
        process.wait()
    router.bin_dir = None
    router.launch(wrapper=borders.hosts[name].wrapper)
    assert router.process.wait() == 1 and "mode tap" in router.log()
    borders.run_from_page(name, "Converting")
    Borders.set_up(borders, name)
    if name == "south":
        check_that_south_leaks_nothing(borders)
    borders.start(name)
    start_speaker(borders, name, kind)
    Borders.wait_for_rules(borders, name)


@pytest.mark.parametrize("kind, table, order",
                         [(BIRD, 101, list(SPEAKERS)), (FRR, 254, list(SPEAKERS)[::-1])],
                         ids=["bird", "frr"])
def test_old_and_new_borders_carry_traffic_and_fail_over_together(network, released, kind, table, order):
    borders = with_bgp(OldBorders(network, table, released("0.10.0")), kind, OLD_RECIPES)
    wait_until_all_is_well(borders)
    Borders.generate(borders)
    for name in order:
        convert(borders, name, kind)
        wait_until_all_is_well(borders)
        borders.set_norths_links("down")
        borders.wait_for_delivery("customer", CUSTOMER, NEAR_NORTH, "second")
        borders.set_norths_links("up")
        wait_until_all_is_well(borders)
        tables = {line.split(" table ")[1].split()[0] for line in
                  borders.hosts[name].sh("ip route show table all").splitlines() if " table " in line}
        assert tables <= {"local", "103", *(str(first + SPEAKERS[name]) for first in (100_000, 200_000))}
