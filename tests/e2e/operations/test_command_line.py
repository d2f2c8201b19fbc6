"""The frame of the `plantain` program, and the commands that need no router."""
import json
import os
import re
import shlex
import subprocess
from pathlib import Path

import pytest

# Routers, links without self-loops, parallel links, bridges and diameter in hops.
PUBLIC_TOPOLOGIES = {
    "Abilene.graphml": (11, 14, 0, 0, 5),
    "Internetmci.graphml": (19, 45, 12, 0, 4),
    "AttMpls.gml": (25, 57, 1, 0, 5),
    "Geant2012.graphml": (40, 61, 0, 8, 8),
    "Interoute.graphml": (110, 156, 10, 6, 17),
    "Deltacom.gml": (113, 183, 22, 9, 23),
    "Cogentco.graphml": (197, 245, 2, 30, 28),
    "Kdl.graphml": (754, 899, 4, 73, 58),
    "rf3967_real_hard.graph": (79, 147, 0, 7, 10),
    "rf1755_real_hard.graph": (87, 161, 0, 12, 11),
    "rf1239_real_hard.graph": (315, 972, 0, 31, 10),
}


def counts(plantain, file):
    info = json.loads(plantain("topology", "info", file, "--json").stdout)
    return tuple(info[key] for key in ("routers", "links", "parallel_links", "bridges", "diameter_hops"))


@pytest.mark.parametrize("name", PUBLIC_TOPOLOGIES)
def test_a_public_topology_keeps_its_counts_through_conversion(plantain, tmp_path, name):
    if "PLANTAIN_PUBLIC_TOPOLOGIES" not in os.environ:
        pytest.skip("PLANTAIN_PUBLIC_TOPOLOGIES names no folder of Topology Zoo and REPETITA files")
    file = next(Path(os.environ["PLANTAIN_PUBLIC_TOPOLOGIES"]).rglob(name))
    plantain("topology", "convert", file, "-o", tmp_path / "net.json")
    assert counts(plantain, file) == counts(plantain, tmp_path / "net.json") == PUBLIC_TOPOLOGIES[name]


def test_notices_go_to_standard_error_so_that_converted_output_stays_json(plantain, tmp_path):
    file = tmp_path / "net.gml"
    file.write_text("graph [ node [ id 1 ] node [ id 2 ] edge [ source 1 target 1 ] "
                    "edge [ source 1 target 2 ] ]")
    result = plantain("topology", "convert", file)
    assert json.loads(result.stdout)["links"] == [{"a": "1", "b": "2", "cost": 1}]
    assert 'skipped a link from "1" to itself' in result.stderr


def test_a_scenario_passes_on_the_notices_of_its_map(plantain, tmp_path):
    (tmp_path / "net.gml").write_text("graph [ node [ id 1 ] node [ id 2 ] edge [ source 1 target 1 ] "
                                      "edge [ source 1 target 2 ] ]")
    scenario = tmp_path / "run.toml"
    scenario.write_text('topology = "net.gml"\nduration_s = 3\n[traffic]\nflows = 10\npps = 100\n')
    assert 'net.gml: skipped a link from "1" to itself' in plantain("sim", scenario).stderr


@pytest.mark.parametrize("args, message", [
    ([], "Subcommands:"),
    (["topolgy"], 'did you mean "topology"?'),
    (["topology", "conver"], 'did you mean "convert"?'),
    (["-s", "a.sock", "shwo"], 'did you mean "show"?'),
    (["plan", "net.json", "--demands=", "--json"], "--demands: must not be empty"),
    (["show", "paths", ""], "router: must not be empty"),
    (["cost", "--port", "1", "0x10"], '"0x10" is not a decimal number'),
    (["plan", "net.json", "--upgraded=nan"], '"nan" is not a decimal number'),
    (["lab", "up", "absent.json", "--upgraded", "nan"], '"nan" is not a decimal number'),
    (["topology", "info"], "topology is required"),
    (["topology", "info", "absent.json"], "absent.json: cannot open"),
])
def test_a_command_that_cannot_run_exits_2_and_says_why(plantain, args, message):
    result = plantain(*args, check=False)
    assert (result.returncode, result.stdout) == (2, "")
    assert message in result.stderr


def test_no_option_takes_an_empty_value_and_no_number_is_hexadecimal(plantain, tmp_path):
    numbers = 0
    for section in plantain("manual").stdout.replace("\\&", "").replace("\\-", "-").split(".SS ")[1:]:
        command = re.match(r"plantain (show \w+|lab \w+|config \w+|topology \w+|\w+)", section)[1].split()
        for option, kind in re.findall(r"(--[\w-]+)\\fR \\fI(.+)\\fR", section):
            def refusal(value):
                # The stray option keeps the command from running, whatever becomes of the value.
                result = plantain(*command, option, value, "--stray", check=False, cwd=tmp_path)
                assert result.returncode == 2
                return result.stderr
            assert f"{option}: must not be empty" in refusal("")
            is_number = kind in ("INT", "UINT", "NUMBER", "N", "SHARE", "TIME")
            assert ("not a decimal number" in refusal("0x10")) == is_number, (command, option)
            numbers += is_number
    assert numbers >= 15


@pytest.mark.parametrize("padded, plain", [("010", "10"), ("08", "8"), ("+010", "10"), ("000", "0")])
def test_a_leading_zero_changes_no_number(plantain, repository, padded, plain):
    def plan(seed, share):
        return plantain("plan", repository / "topologies/compass.json", "--seed", seed, "--upgraded", share,
                        "--json").stdout
    assert plan(padded, "00.50") == plan(plain, ".5") != plan(7, "0.5")


@pytest.mark.parametrize("args, message", [
    ("topology convert net.gml -o net.gml", "would write over it"),
    ("topology convert net.gml -o link.json", "would write over it"),
    ("topology convert topology.json -o ./topology.json", "would write over it"),
    ("topology convert net.gml -o out.gml", "must end in .json"),
    ("sim s.toml --report s.toml", "would write over it"),
    ("sim s.toml --html topology.json", "would write over it"),
    ("sim s.toml --report out --html ./out", "a file each"),
    ("lab run s.toml --report topology.json", "would write over it"),
    ("lab run s.toml --out .", "would write over it"),
    ("lab run s.toml --state .", "would write over it"),
    ("lab up s.toml --dir .", "would write over it"),
    ("check . --faults s.toml --report s.toml", "would write over it"),
])
def test_no_command_writes_over_its_input(plantain, tmp_path, args, message):
    (tmp_path / "net.gml").write_text('graph [ node [ id 1 label "s" ] node [ id 2 ] '
                                      'edge [ source 1 target 2 ] ]')
    (tmp_path / "link.json").symlink_to("net.gml")
    (tmp_path / "s.toml").write_text('topology = "topology.json"\nduration_s = 1')
    plantain("topology", "convert", "net.gml", "-o", "topology.json", cwd=tmp_path)
    before = {file: file.read_text() for file in tmp_path.iterdir()}
    result = plantain(*args.split(), check=False, cwd=tmp_path)
    assert result.returncode == 2 and message in result.stderr
    assert {file: file.read_text() for file in tmp_path.iterdir()} == before


def test_output_lost_to_a_full_disk_is_an_error(bin_dir, repository):
    with open("/dev/full", "w") as full:
        command = [bin_dir / "plantain", "topology", "info", repository / "topologies/corvel.json"]
        assert subprocess.run(command, stdout=full).returncode == 2


@pytest.mark.parametrize("typed, offered", [
    ("to", ["topology"]),
    ("topology ", ["info", "convert"]),
    ("config generate net.json --inv", ["--inventory"]),
    ("topology info --delay-unit ", ["us", "ms"]),
    ("topology convert -o ", []),
])
def test_bash_completes(plantain, typed, offered):
    words = ["plantain", *typed.split(" ")]
    script = (f"{plantain('completion').stdout}\nCOMP_WORDS=({shlex.join(words)})\n"
              f"COMP_CWORD={len(words) - 1}\n_plantain\necho \"${{COMPREPLY[@]}}\"")
    result = subprocess.run(["bash"], input=script, capture_output=True, text=True)
    assert (result.stdout.split(), result.stderr) == (offered, "")


def test_the_manual_pages_render_without_warnings(plantain, repository):
    def render(page):
        result = subprocess.run(["man", "--warnings", "-l", "-"], input=page, capture_output=True, text=True,
                                env={**os.environ, "MANWIDTH": "200"})
        assert result.stderr == ""
        return result.stdout

    manual = render(plantain("manual").stdout)
    assert "plantain lab run" in manual and "--delay-unit us|ms" in manual
    assert "SIGHUP" in render((repository / "packaging/plantaind.8").read_text())
