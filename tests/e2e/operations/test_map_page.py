"""`plantain map`, in a real browser."""
import contextlib
import json
import socketserver
import subprocess
import threading
import urllib.error
import urllib.request

import pytest
from selenium.webdriver import ActionChains
from selenium.webdriver.common.actions.wheel_input import ScrollOrigin
from selenium.webdriver.common.by import By

import test_report_page
from customers import Customer
from routers import wait_for
from test_history import Torrent
from test_report_page import HOSTILE

browser = test_report_page.browser


@contextlib.contextmanager
def serving(network, socket):
    command = [network.bin_dir / "plantain", "map", "--listen", f"{network.subnet}.250:7080", "-s", socket]
    with subprocess.Popen([*command, "--json"], stdout=subprocess.PIPE) as server:
        try:
            yield json.loads(b"".join(server.stdout.readline() for _ in range(3)))["url"]
        finally:
            server.terminate()
    assert server.returncode == 0


def texts(browser, selector):
    """In one step, since the page may redraw at any time."""
    return browser.execute_script(
        "return [...document.querySelectorAll(arguments[0])].map((node) => node.textContent)", selector)


def await_texts(browser, selector, condition=bool):
    wait_for(lambda: condition(texts(browser, selector)), f"{selector} on the page")
    return texts(browser, selector)


def test_the_page_follows_a_running_network(network, browser):
    a, b, c, d, e = network.build("ab bd ac cd de", legacy="e")
    c.config["name"] = HOSTILE
    d.config["port"][2].update(capacity_mbps=1, description=HOSTILE)
    network.start()
    with serving(network, a.socket) as url:
        browser.get(url)
        await_texts(browser, "#verdict", ["All is well"].__eq__)
        assert texts(browser, "#map text") == ["a", "b", HOSTILE, "d", "e"]
        assert texts(browser, "#map .router.legacy") == ["e"]

        browser.find_element(By.CSS_SELECTOR, '[data-router="3"]').click()
        assert sorted(await_texts(browser, "#shares li")) == ["50.0%a:1 b:2 d", f"50.0%a:2 {HOSTILE}:2 d"]
        assert len(texts(browser, "#map .hop")) == 4

        with contextlib.closing(Torrent(Customer(d), "10.5.0.1")):
            await_texts(browser, "#map line.full")
            assert HOSTILE in texts(browser, "#map .wire:has(.full)")[0]
        b.stop()
        assert await_texts(browser, "#map .unreachable") == ["b"]
        await_texts(browser, "#verdict", ["1 router unreachable, 2 links down"].__eq__)
        await_texts(browser, "#shares li", [f"100.0%a:2 {HOSTILE}:2 d"].__eq__)
        events = texts(browser, "#recent b")
        assert "b stopped" in events and f"link d:3 -> e:1 ({HOSTILE}) is full" in events
        assert browser.get_log("browser") == [] and texts(browser, "img") == []
        fetched = browser.execute_script("return performance.getEntriesByType('resource').map((r) => r.name)")
        assert all(name.startswith(url) for name in fetched)

        a.kill()
        await_texts(browser, "#verdict", lambda found: "Out of date: no router answers" in found[0])
        a.start()
        await_texts(browser, "#verdict", lambda found: "Out of date" not in found[0])
        browser.get("about:blank")
        browser.get_log("browser")


@pytest.mark.sanitized
def test_it_only_reads_and_only_for_its_own_address(network):
    a, *_ = network.build("ab bd ac cd")
    network.start()

    def ask(path, **how):
        try:
            return json.load(urllib.request.urlopen(urllib.request.Request(url + path, **how), timeout=30))
        except urllib.error.HTTPError as refusal:
            return refusal.code

    with serving(network, a.socket) as url:
        assert ask("network", method="POST") == 405
        assert ask("network", headers={"Host": "other.example"}) == 403
        assert ask("network", headers={"Host": "localhost:8000"})["seen_from"] == "a"
        assert [ask(path) for path in ["drain", "paths/", "paths/1", "paths/1/9", "paths/2/2"]] == 5 * [404]
        planned = ask("paths/2/3")["paths"]
    real = network.routers[1].json("show", "paths", "c")["paths"]
    assert sorted((path["hops"], path["share"]) for path in planned) == sorted(
        ([[hop["router"]["id"], hop["port"]] for hop in path["hops"]], path["share"]) for path in real)


def test_a_backbone_of_420_routers_can_be_searched_and_read(network, browser, repository):
    """A stand-in for a router gives two real ones' answer, grown to the size of the map."""
    a, _ = network.build("ab")
    network.start()
    view = a.ask("links")
    backbone = json.loads((repository / "topologies" / "corvel.json").read_text())
    names = [router["name"] for router in backbone["routers"]]
    ports = {name: iter(range(1, 256)) for name in names}
    view["seen_from"] = names[0]
    view["routers"] = [view["routers"][0] | {"id": i + 1, "name": name} for i, name in enumerate(names)]
    view["links"] = [view["links"][0] | link | {f"{end}_port": next(ports[link[end]]) for end in "ab"}
                     for link in backbone["links"]]

    class StandIn(socketserver.StreamRequestHandler):
        def handle(self):
            result = {"links": view, "events": []}[json.loads(self.rfile.readline())["command"]]
            self.wfile.write(json.dumps({"result": result}).encode() + b"\n")

    with socketserver.UnixStreamServer(str(network.folder / "large.sock"), StandIn) as router:
        threading.Thread(target=router.serve_forever, daemon=True).start()
        with serving(network, router.server_address) as url:
            browser.get(url)
            assert len(await_texts(browser, "#map .router")) == 420 and texts(browser, "#map text") == []
            browser.find_element(By.ID, "from").clear()
            for end, name in [("from", names[5]), ("to", names[-1])]:
                browser.find_element(By.ID, end).send_keys(name)
            shares = await_texts(browser, "#shares b")
            assert len(shares) >= 2 and sum(float(share[:-1]) for share in shares) == pytest.approx(100, 0.01)
            assert texts(browser, "#map text") == [names[5], names[-1]]
            origin = ScrollOrigin.from_element(browser.find_element(By.CSS_SELECTOR, '[data-router="200"]'))
            ActionChains(browser).scroll_from_origin(origin, 0, -1000).perform()
            await_texts(browser, "#map text", lambda labels: names[200] in labels)
            assert browser.get_log("browser") == []
            browser.get("about:blank")
        router.shutdown()
