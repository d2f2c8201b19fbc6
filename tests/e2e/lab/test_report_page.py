"""The HTML report of a real run, in a real browser."""
import contextlib
import json
import os
import shutil

import pytest
from selenium import webdriver
from selenium.webdriver import ActionChains
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.support.select import Select

from routers import wait_for

HOSTILE = "</script><img src=x onerror=alert(1)>é"
CHROMIUM_FLAGS = ["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync",
                  "--disable-background-networking", "--disable-component-update", "--window-size=1400,1600",
                  "--disable-dev-shm-usage"]


@pytest.fixture(scope="module")
def run(plantain, tmp_path_factory):
    """Two ways from a to z: by two legacy routers, and by an upgraded one. No router has a position."""
    folder = tmp_path_factory.mktemp("page")
    links = [("a", "l1"), ("l1", HOSTILE), (HOSTILE, "z"), ("a", "u"), ("u", "z")]
    (folder / "net.json").write_text(json.dumps({
        "name": HOSTILE, "routers": [{"name": name} for name in ["a", "l1", HOSTILE, "u", "z"]],
        "links": [{"a": a, "b": b} for a, b in links]}))
    (folder / "net.toml").write_text("""
        topology = "net.json"
        upgraded = ["a", "u", "z"]
        duration_s = 7.5
        events = [{ at = 0.5, do = "link_cut", link = ["u", "z"] },
                  { at = 1, do = "link_up", link = ["u", "z"] }]
        traffic = { probes = { pairs = [["a", "z"], ["l1", "z"]], pps = 500 } }""")
    plantain("lab", "run", folder / "net.toml", "--html", folder / "page.html", "--report", folder / "r.json")
    return folder / "page.html", json.loads((folder / "r.json").read_text())


@pytest.fixture(scope="module")
def browser():
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for flag in CHROMIUM_FLAGS + (["--no-sandbox"] if os.geteuid() == 0 else []):
        options.add_argument(flag)
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        yield driver


@pytest.fixture
def page(browser, run):
    browser.get(run[0].as_uri())
    yield lambda selector: browser.find_elements(By.CSS_SELECTOR, selector)
    assert browser.get_log("browser") == []


@pytest.fixture
def calm_page(page, browser, run, plantain, tmp_path):
    """Of the same scenario, simulated. Among real routers a false alarm can add a path."""
    plantain("sim", run[0].with_name("net.toml"), "--html", tmp_path / "page.html")
    browser.get((tmp_path / "page.html").as_uri())
    return page


def texts(elements):
    return [element.text for element in elements]


@contextlib.contextmanager
def narrowed(browser, width):
    metrics = {"width": width, "height": 900, "deviceScaleFactor": 1, "mobile": False}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
    try:
        yield
    finally:
        browser.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})


def scale_of(browser, selector):
    """Pixels for each of a drawing's units."""
    return browser.execute_script("return document.querySelector(arguments[0]).getScreenCTM().a", selector)


def test_it_shows_the_verdicts_and_outages_of_the_report(page, run):
    assert texts(page("#verdict")) == ["No promise was broken"]
    assert texts(page("#promises strong")) == ["held"] * 4 + ["not tested"]
    for table, key in [("outages", "outage_ms"), ("disruptions", "disruption_ms")]:
        kind, events, _, _, p99, *_ = texts(page(f"#{table} tr:nth-child(2) td"))
        assert (kind, events) == ("link_cut", "1")
        assert float(p99) == pytest.approx(run[1][key]["link_cut"]["p99"], abs=0.051)
    assert float(page("#outages tr:nth-child(2) td")[-1].text) == run[1]["outage_ms"]["link_cut"]["lost_mean"]
    assert "Packets reordered" in texts(page("#figures td"))


def test_pointing_at_an_event_names_it(page, browser):
    ActionChains(browser).move_to_element(page("#delivery .events")[0]).perform()
    assert "link_cut u - z" in page("#readout")[0].text


def test_it_lists_each_event_with_its_cost_and_shows_the_noise(page, run):
    cut = run[1]["events"][0]
    rows = [texts(row.find_elements(By.TAG_NAME, "td")) for row in page("#events tbody tr")]
    assert [row[0] for row in rows] == ["link_cut u - z", "link_up u - z"]
    assert [float(cell) for cell in rows[0][1:]] == pytest.approx(
        [cut[key] for key in ("at", "pairs_touched", "disruption_ms", "outage_ms", "lost")], abs=0.051)
    shams = run[1]["disruption_ms"]["sham"]["events"]
    assert texts(page("#disruptions tr:last-child td"))[:2] == ["sham", str(shams)]


def test_its_drawings_keep_their_lettering_in_a_narrow_window(page, browser):
    with narrowed(browser, 400):
        for drawing in "#delivery", "#map":
            wait_for(lambda: scale_of(browser, drawing) == pytest.approx(1, 0.01), f"{drawing} laid out")
        assert browser.execute_script("return document.documentElement.scrollWidth") <= 400


def test_a_run_that_never_delivers_enough_says_never(plantain, browser, repository, tmp_path):
    (tmp_path / "net.toml").write_text(f"""
        topology = "{repository / 'topologies/compass.json'}"
        upgraded = 0.0
        duration_s = 13
        capacity.load = 1.5
        traffic = {{ flows = 1000, pps = 3000 }}""")
    result = plantain("sim", tmp_path / "net.toml", "--html", tmp_path / "page.html",
                      "--report", tmp_path / "r.json", check=False)
    report = json.loads((tmp_path / "r.json").read_text())
    assert report["capacity"]["delivered_share"] < 0.99
    assert (report["until_delivering_ms"], report["never_delivering"]) == (None, 1)
    assert "99.9% delivery never" in result.stdout
    browser.get((tmp_path / "page.html").as_uri())
    figures = texts(browser.find_elements(By.CSS_SELECTOR, "#figures tr"))
    assert "Last change to 99.9% delivery never" in figures


def test_it_shows_the_paths_that_real_routers_took(page):
    for router in (0, 4):
        page(f'#map [data-router="{router}"]')[0].click()
    paths = {tuple(texts(path.find_elements(By.CLASS_NAME, "chip"))) for path in page("#paths li")}
    assert paths >= {("a", "l1", HOSTILE, "z"), ("a", "u", "z")}


def test_picking_a_pair_shows_its_paths_and_legacy_stretches(calm_page):
    page = calm_page
    Select(page("#source")[0]).select_by_visible_text("a")
    Select(page("#destination")[0]).select_by_visible_text("z (2)")
    assert len(page("#paths li")) == 2
    assert texts(page("#paths .stretch .chip")) == ["l1", HOSTILE]
    assert (len(page("#map .hop.upgraded")), len(page("#map .hop.legacy"))) == (3, 2)


def test_clicking_two_routers_picks_their_pair(calm_page):
    page = calm_page
    for router in (1, 4):
        page(f'#map [data-router="{router}"]')[0].click()
    assert texts(page("#paths .chip")) == ["l1", HOSTILE, "z"]


def test_a_router_without_coordinates_is_drawn_between_its_neighbours(plantain, browser, tmp_path):
    places = [("a", 0, 0), ("b", 1000, 0), ("c", 1000, 600)]
    (tmp_path / "net.json").write_text(json.dumps({
        "routers": [{"name": name, "x_km": x, "y_km": y} for name, x, y in places] + [{"name": "d"}],
        "links": [{"a": a, "b": b} for a, b in ("ab", "bc", "cd", "da")]}))
    (tmp_path / "net.toml").write_text('topology = "net.json"\nduration_s = 3\ntraffic.sweep_pps = 100')
    plantain("sim", tmp_path / "net.toml", "--html", tmp_path / "page.html")
    browser.get((tmp_path / "page.html").as_uri())
    a, b, c, d = (dot.rect for dot in browser.find_elements(By.CSS_SELECTOR, "#map [data-router]"))
    assert (a["y"], b["x"]) == pytest.approx((b["y"], c["x"]), abs=1)
    assert (d["x"], d["y"]) == pytest.approx(((a["x"] + c["x"]) / 2, (a["y"] + c["y"]) / 2), abs=1)


def test_a_run_without_capacities_shows_no_fullness(page):
    assert not page("#load")[0].is_displayed()


def test_it_shows_which_direction_was_full_and_when(plantain, browser, tmp_path):
    """The traffic moves to the wider way round when the direct link is cut."""
    (tmp_path / "net.json").write_text(json.dumps({
        "routers": [{"name": name} for name in "abc"],
        "links": [{"a": a, "b": b, "capacity_mbps": mbps}
                  for a, b, mbps in [("a", "b", 100), ("b", "c", 150), ("c", "a", 400)]]}))
    (tmp_path / "net.toml").write_text("""
        topology = "net.json"
        upgraded = 0.0
        duration_s = 8
        capacity.load = 0.88
        events = [{ at = 4, do = "link_cut", link = ["a", "b"] }]
        traffic = { flows = 100, pps = 5000, pairs = [["b", "a"]], sweep_pps = 10 }""")
    plantain("sim", tmp_path / "net.toml", "--html", tmp_path / "page.html", "--report", tmp_path / "r.json")
    browser.get((tmp_path / "page.html").as_uri())

    def fullest():
        name, _, share = texts(browser.find_elements(By.CSS_SELECTOR, "#fullest tr:nth-child(2) td"))
        line = browser.find_elements(By.CSS_SELECTOR, "#load-map .direction")[-1]
        assert line.get_attribute("textContent") == f"{name}: {share}"
        return name, int(share.rstrip("%")) / 100, line.get_attribute("class")

    worst = json.loads((tmp_path / "r.json").read_text())["capacity"]["fullest_link"]
    assert fullest() == ("b → a", pytest.approx(worst, abs=0.02), "direction busy")
    browser.find_element(By.ID, "moment").send_keys(Keys.END)
    assert browser.find_element(By.ID, "when").text == "From 7 to 8 s"
    assert fullest() == ("b → c", pytest.approx(worst / 1.5, abs=0.03), "direction used")
    assert browser.get_log("browser") == []


def test_names_stay_text_and_nothing_is_fetched(page, browser):
    assert texts(page("h1")) == [f"Plantain: {HOSTILE}"]
    assert page("img") == []
    assert browser.execute_script("return performance.getEntriesByType('resource').length") == 0
