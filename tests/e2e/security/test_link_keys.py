"""The commands of docs/guide/link-keys.md, on a running chain of three routers."""
import json
import os
import re

import pytest

from customers import lossless_traffic
from routers import ACCESS_PORT, CUSTOMER_PORT, PATIENT_TIMERS, toml_text, wait_for


def write_map(folder, names):
    (folder / "map.json").write_text(json.dumps({
        "routers": [{"name": name} for name in names],
        "links": [{"a": a, "b": b} for a, b in zip(names, names[1:])]}))


@pytest.mark.sanitized
def test_a_network_moves_to_link_keys_rolls_them_and_shuts_a_router_out(network, repository):
    folder = network.folder
    a, b, c = routers = [network.adopt(name) for name in "abc"]
    page = (repository / "docs/guide/link-keys.md").read_text()
    make, add, use, drop = map(str.split, re.findall(r"^plantain (config generate .*)", page, re.M))

    def changed_by(*command):
        files = json.loads(network.plantain(*command, "-o", ".", "--json", cwd=folder).stdout)
        return [file["router"] for file in files if file["outcome"] == "changed"]

    write_map(folder, "abc")
    (folder / "inventory").write_text("[[link]]\nname = ['a', 'b']\nencrypt = true\n" + "".join(
        f"[[router]]\nname = '{r.name}'\nlisten = '{r.address}'\nprefixes = ['10.{r.number}.0.0/16']\n"
        for r in routers))
    changed_by(*make[:3], "--inventory", "inventory")
    for router in routers:
        access = {"listen": f"{router.host}:{ACCESS_PORT}", "peer": f"{router.host}:{CUSTOMER_PORT}"}
        more = toml_text({"timers": PATIENT_TIMERS, "access": access})
        router.file.write_text(router.file.read_text() + more)
    network.start()

    with lossless_traffic(a, c) as stream:
        for command in make, use, drop, add, use, drop:
            assert changed_by(*command) == ["a", "b", "c"]
            for router in routers:
                router.reload()
                stream.let_pass(20)
    network.plantain("config", "check", *(router.file for router in routers))
    assert [port["counters"]["times_down"] for port in b.ask("neighbors")] == [0, 0]
    assert a.port(1)["counters"]["key_exchanges"] == 3
    (stolen,) = re.findall("[0-9a-f]{64}", (folder / "c.toml.keys").read_text())
    assert stolen not in (folder / "a.toml.keys").read_text() + (folder / "network.keys").read_text()

    write_map(folder, "ab")
    assert changed_by(*make[:3]) == ["b"]
    b.reload()
    wait_for(lambda: a.ask("status")["reachable_routers"] == 2, "c to be shut out")
    assert stolen not in (folder / "b.toml.keys").read_text()


@pytest.mark.root
def test_a_roll_leaves_a_key_file_with_its_owner(network):
    write_map(network.folder, "ab")
    generate = ["config", "generate", "map.json", "-o", "."]
    network.plantain(*generate, "--link-keys", cwd=network.folder)
    private, public = (network.folder / f"{name}.toml.keys" for name in "ab")
    os.chown(private, 1234, 5678)
    private.chmod(0o640)
    public.chmod(0o644)
    before = private.read_text()
    network.plantain(*generate, "--roll-keys", "add", cwd=network.folder)
    assert private.read_text() != before
    status = private.stat()
    assert (status.st_uid, status.st_gid, status.st_mode & 0o777) == (1234, 5678, 0o640)
    assert public.stat().st_mode & 0o777 == 0o600
