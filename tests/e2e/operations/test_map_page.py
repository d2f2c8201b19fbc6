"""`plantain map`, in a real browser."""
import contextlib
import json
import re
import signal
import socketserver
import subprocess
import threading
import time
import urllib.error
import urllib.request

import pytest
from selenium.webdriver import ActionChains
from selenium.webdriver.common.actions.wheel_input import ScrollOrigin
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys

import test_report_page
from customers import Customer
from routers import wait_for
from test_history import Torrent
from test_report_page import HOSTILE

browser = test_report_page.browser


@contextlib.contextmanager
def serving(network, socket):
    command = [network.bin_dir / "plantain", "map", "--listen", f"{network.subnet}.250:0", "-s", socket]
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


def click_routers(browser, *places):
    for place in places:
        browser.find_element(By.CSS_SELECTOR, f'[data-router="{place}"]').click()


def type_pair(browser, *names):
    for end, name in zip(("from", "to"), names):
        browser.find_element(By.ID, end).clear()
        browser.find_element(By.ID, end).send_keys(name)


def await_verdict(browser, text):
    await_texts(browser, "#verdict", [text].__eq__)


@contextlib.contextmanager
def watching(browser, network, socket):
    with serving(network, socket) as url:
        browser.get(url)
        try:
            await_verdict(browser, "All is well")
            yield url
        finally:
            browser.get("about:blank")
    assert [entry for entry in browser.get_log("browser") if entry["source"] != "network"] == []


@pytest.fixture
def square(network, browser):
    routers = network.build("ab bd ac cd")
    network.start()
    with watching(browser, network, routers[0].socket):
        yield routers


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

        click_routers(browser, 0, 3)
        assert sorted(await_texts(browser, "#shares li")) == ["50.0%a:1 b:2 d", f"50.0%a:2 {HOSTILE}:2 d"]
        assert len(texts(browser, "#map .hop")) == 4

        with contextlib.closing(Torrent(Customer(d), "10.5.0.1")):
            await_texts(browser, "#map line.full")
            assert HOSTILE in texts(browser, "#map .wire:has(.full)")[0]
        b.stop()
        assert await_texts(browser, "#map .unreachable") == ["b is unreachable"]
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
            type_pair(browser, names[5], names[-1])
            shares = await_texts(browser, "#shares b")
            assert len(shares) >= 2 and sum(float(share[:-1]) for share in shares) == pytest.approx(100, 0.01)
            assert texts(browser, "#map text") == [names[5], names[-1]]
            origin = ScrollOrigin.from_element(browser.find_element(By.CSS_SELECTOR, '[data-router="200"]'))
            ActionChains(browser).scroll_from_origin(origin, 0, -1000).perform()
            await_texts(browser, "#map text", lambda labels: names[200] in labels)
            assert browser.get_log("browser") == []
            browser.get("about:blank")
        router.shutdown()


def test_a_pair_is_chosen_by_two_clicks_or_by_names_as_people_type_them(square, browser):
    click_routers(browser, 1, 2)
    assert sorted(await_texts(browser, "#shares span")) == ["b:1 a:2 c", "b:2 d:2 c"]
    type_pair(browser, "D", " a ")
    await_texts(browser, "#shares span", lambda paths: sorted(paths) == ["d:1 b:1 a", "d:2 c:1 a"])
    type_pair(browser, "d", "x")
    await_texts(browser, "#paths-note", ["No router is named x."].__eq__)
    assert texts(browser, "#shares li") == texts(browser, "#map .hop") == []


def test_the_chosen_pair_shows_its_customers_loss_and_delay(network, browser):
    a, b, c = network.build("ab bc")
    b.config["port"][1]["capacity_mbps"] = 1
    network.start()
    with watching(browser, network, a.socket):
        click_routers(browser, 0, 2)
        await_texts(browser, "#service li", ["No customer's packet has been counted between them."].__eq__)
        with contextlib.closing(Torrent(Customer(a), "10.3.0.1")):
            await_texts(browser, "#service li", lambda lines: re.fullmatch(
                r"default: lately [1-9]\d\.\d\d% lost, [\d.]+ ms; in all [\d,]+ of [\d,]+ packets lost",
                "".join(lines)))

        def agrees(lines):
            row, = a.ask("pairs")["pairs"]
            return "".join(lines).endswith(f"in all {row['lost']:,} of {row['sent']:,} packets lost")

        await_texts(browser, "#service li", agrees)
        type_pair(browser, "c", "a")
        await_texts(browser, "#service li", ["Only c knows its customers' loss and delay."].__eq__)
        type_pair(browser, "c", "")
        await_texts(browser, "#service li", [].__eq__)


def test_the_paths_of_a_router_of_the_last_release_are_shown_without_them(network, browser, released):
    a, _ = network.build("ab")
    a.bin_dir = released("0.10.0")
    network.start()
    with watching(browser, network, a.socket):
        click_routers(browser, 0, 1)
        assert await_texts(browser, "#shares span") == ["a:1 b"]
        assert texts(browser, "#service li") == ["a does not tell its customers' loss and delay."]


def test_the_map_follows_the_window_and_the_keyboard_and_cannot_be_lost(square, browser):
    def spots():
        return browser.execute_script("""return [...document.querySelectorAll(".router")]
            .map(({ cx, cy }) => [cx.baseVal.value, cy.baseVal.value])""")

    def is_whole():
        frame = browser.find_element(By.ID, "map").rect
        return all(0 < x < frame["width"] and 0 < y < frame["height"] for x, y in spots())

    with test_report_page.narrowed(browser, 960):
        wait_for(lambda: test_report_page.scale_of(browser, "#map") == pytest.approx(1, 0.01), "a new layout")
        whole = spots()
        assert is_whole()
        ActionChains(browser).drag_and_drop_by_offset(browser.find_element(By.ID, "map"), 200, 200).perform()
        assert is_whole()
        browser.find_element(By.TAG_NAME, "h1").click()
        ActionChains(browser).send_keys(Keys.TAB, "+++").perform()
        zoomed = spots()
        assert not is_whole()
        ActionChains(browser).send_keys(Keys.ARROW_RIGHT).perform()
        assert spots()[0] == pytest.approx((zoomed[0][0] - 80, zoomed[0][1]), abs=1)
        ActionChains(browser).send_keys(3 * Keys.TAB, Keys.ENTER).perform()
        assert spots() == whole
        ActionChains(browser).send_keys(3 * Keys.TAB, Keys.ENTER).perform()
        assert browser.find_element(By.ID, "own-links").text == "a:1 - b:1 is up\na:2 - c:1 is up"


def test_a_router_that_stands_still_makes_the_view_old_and_leaves_no_other_pairs_paths(square, browser):
    a = square[0]
    click_routers(browser, 0, 3)
    await_texts(browser, "#shares li")
    a.pause()
    try:
        verdict, = await_texts(browser, "#verdict", lambda found: "Out of date" in found[0])
        assert "the router has not answered" in verdict and " s old" in verdict, "it waited for an error"
        type_pair(browser, "a", "b")
        assert texts(browser, "#shares li") == texts(browser, "#map .hop") == []
    finally:
        a.process.send_signal(signal.SIGCONT)
    await_verdict(browser, "All is well")
    await_texts(browser, "#shares span", lambda paths: "a:1 b" in paths)


def test_a_slow_answer_is_kept_no_longer_than_a_quick_one(network):
    a, _ = network.build("ab")
    network.start()
    view, delays = a.ask("links"), [0, 1.5]

    class StandIn(socketserver.StreamRequestHandler):
        def handle(self):
            is_links = json.loads(self.rfile.readline())["command"] == "links"
            time.sleep(delays.pop(0) if is_links and delays else 0)
            self.wfile.write(json.dumps({"result": view if is_links else []}).encode() + b"\n")

    with socketserver.UnixStreamServer(str(network.folder / "slow.sock"), StandIn) as router:
        threading.Thread(target=router.serve_forever, daemon=True).start()
        with serving(network, router.server_address) as url:
            assert json.load(urllib.request.urlopen(url + "network", timeout=30))["seen_from"] == "a"
            view["seen_from"] = "b"
            time.sleep(0.5)
            assert json.load(urllib.request.urlopen(url + "network", timeout=30))["seen_from"] == "b"
        router.shutdown()


def test_drains_and_ports_without_a_neighbour_are_marked_and_named(square, browser):
    a, b, c, d = square
    b.run("drain")
    await_verdict(browser, "1 router drained")
    assert texts(browser, "#map .router.drained") == texts(browser, "#troubles li") == ["b is drained"]
    b.run("undrain")
    c.ask("drain", port=2)
    await_verdict(browser, "1 link drained")
    c.ask("undrain", port=2)
    d.kill()
    await_verdict(browser, "1 router unreachable, 2 links down")
    a.run("retire", "d")
    await_verdict(browser, "2 ports without a neighbour")
    named = ["b:2 has no neighbour", "c:2 has no neighbour"]
    assert texts(browser, "#map .router.loose") == texts(browser, "#troubles li") == named


def test_a_lone_router_is_counted_in_the_singular(network, browser):
    a = network.add("a")
    network.start()
    with watching(browser, network, a.socket):
        assert texts(browser, "#summary") == ["1 router, 1 of them upgraded, and 0 links"]


def test_a_path_lies_under_the_parallel_link_that_it_takes(network, browser, plantain, repository, tmp_path):
    def looks_under_paths():
        """Of each link between a and b, on whose middle a path lies."""
        return browser.execute_script("""
            const middles = [...document.querySelectorAll("#map .hop")].map((hop) => hop.points[1]);
            return [...document.querySelectorAll("#map .wire")]
              .filter((wire) => /^a:. - b:/.test(wire.textContent)).map((wire) => wire.firstChild)
              .filter(({ x2, y2 }) => middles.some(({ x, y }) =>
                Math.hypot(x - x2.baseVal.value, y - y2.baseVal.value) < 8))
              .map((line) => line.getAttribute("class"))""")

    lab = tmp_path / "lab"
    plantain("lab", "up", repository / "topologies/twin.json", "--dir", lab)
    try:
        with watching(browser, network, lab / "a.sock"):
            type_pair(browser, "a", "g")
            plantain("lab", "event", "link_cut", "a", "b", "--dir", lab)
            await_verdict(browser, "1 link down")
            wait_for(lambda: looks_under_paths() == ["up"], "a path on the working link alone")
            assert browser.execute_script("""
                const [band, wire] = [".hop", ".wire"].map((each) => document.querySelector(`#map ${each}`));
                return band.compareDocumentPosition(wire) === Node.DOCUMENT_POSITION_FOLLOWING
                  && getComputedStyle(band).strokeDasharray === "none" """)
    finally:
        plantain("lab", "down", "--dir", lab)
