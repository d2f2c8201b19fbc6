"""`plantain plan`, as an operator runs it."""
import json

import pytest

NAMES = ["Zürich", "Genève", *(f"r{number}" for number in range(10))]


@pytest.fixture
def ring(tmp_path):
    file = tmp_path / "ring.json"
    links = [{"a": a, "b": b} for a, b in zip(NAMES, NAMES[1:] + NAMES[:1])]
    file.write_text(json.dumps({"routers": [{"name": name} for name in NAMES], "links": links}))
    return file


def plan(plantain, *args):
    return json.loads(plantain("plan", *args, "--json").stdout)


def test_the_named_upgrade_cures_a_stuck_pair(plantain, ring):
    neighbours = ["--router", "Zürich", "--router", "Genève"]
    before = plan(plantain, ring, *neighbours)
    assert before["impossible"]["pairs"] == 2
    (cure,) = before["stuck"][0]["cured_by"]
    assert cure in plantain("plan", ring, *neighbours).stdout
    assert plan(plantain, ring, *neighbours, "--router", cure)["stuck"] == []


def test_a_list_saved_on_windows_means_the_same(plantain, ring, tmp_path):
    listed = tmp_path / "upgraded.txt"
    listed.write_bytes("\ufeffZürich\r\n\r\nr3 \r\n".encode())
    named = plan(plantain, ring, "--router", "Zürich", "--router", "r3")
    assert plan(plantain, ring, "--routers-from", listed) == named


def test_an_unknown_router_is_named_with_its_line(plantain, ring, tmp_path):
    listed = tmp_path / "upgraded.txt"
    listed.write_text("r1\nBern\n")
    result = plantain("plan", ring, "--routers-from", listed, check=False)
    assert result.returncode == 2
    assert "upgraded.txt:2" in result.stderr and "Bern" in result.stderr


def test_demands_that_leave_routers_out_get_a_notice(plantain, ring, tmp_path):
    demands = tmp_path / "other.demands"
    demands.write_text("DEMANDS 1\nlabel src dest bw\nd0 0 3 1000\n")
    assert "only 2 of the 12 routers have traffic" in plantain("plan", ring, "--demands", demands).stderr


@pytest.mark.parametrize("share", ["50", "-0.1"])
def test_a_share_outside_0_to_1_is_refused(plantain, ring, share):
    result = plantain("plan", ring, f"--upgraded={share}", check=False)
    assert result.returncode == 2 and "from 0 to 1" in result.stderr


def test_every_upgraded_pair_of_corvel_spreads(plantain, repository):
    result = plan(plantain, repository / "topologies" / "corvel-uneven.json", "--upgraded", 0.2, "--no-order")
    assert result["spreading"]["pairs"] == 84 * 83


@pytest.mark.parametrize("text", ["", "\ufeff\r\n  \r\n"])
def test_a_list_of_no_routers_is_refused(plantain, ring, tmp_path, text):
    listed = tmp_path / "upgraded.txt"
    listed.write_text(text, encoding="utf-8")
    result = plantain("plan", ring, "--routers-from", listed, check=False)
    assert result.returncode == 2 and "upgraded.txt: names no router" in result.stderr
