"""After a trial, a router starts with the last configuration that was confirmed."""
import contextlib
import os
import shutil
import subprocess
import time

import pytest

from routers import SECRET, wait_for
from slow_disk import slow_disk
from test_safe_changes import try_for, use_key
from wired_hosts import Host


@pytest.fixture
def a(network):
    router, _ = network.build("ab")
    router.start()
    router.config["port"][0]["cost"] = 20
    return router


def undo(router):
    try_for(1, router)
    wait_for((router.state / "undone").exists, "the trial to be marked as undone")


def test_an_undo_outlasts_another_spelling_of_the_path(a):
    undo(a)
    a.kill()
    (a.network.folder / "here").symlink_to(".")
    a.file = a.network.folder / "here" / a.file.name
    for _ in range(2):
        a.start()
        assert a.port(1)["cost"] == 10
        a.stop()
    a.start()
    a.reload()
    assert a.port(1)["cost"] == 20


def test_a_start_waits_for_a_fallback_that_is_slow_to_read(a):
    undo(a)
    a.kill()
    fallback = a.state / "fallback.toml"
    text = fallback.read_bytes()
    fallback.unlink()
    os.mkfifo(fallback)
    a.launch()

    def open_if_read():
        with contextlib.suppress(OSError):
            return os.open(fallback, os.O_WRONLY | os.O_NONBLOCK)

    with open(wait_for(open_if_read, "the router to open its fallback"), "wb") as disk:
        time.sleep(1.5)
        disk.write(text)
    a.wait_until_answering()
    assert a.port(1)["cost"] == 10


def test_a_disk_that_hangs_delays_an_undo_but_not_the_start(a):
    try_for(600, a)
    a.kill()
    with slow_disk(a, 600, a.state / "fallback.toml"):
        a.wait_for_log("does not answer")
        assert a.port(1)["cost"] == 20
    wait_for(lambda: a.port(1)["cost"] == 10, "the trial to be undone")
    wait_for((a.state / "undone").exists, "the undo to be stored")


@pytest.mark.parametrize("has_record", [True, False])
def test_a_backup_from_a_trial_does_not_override_later_files(a, has_record):
    try_for(600, a)
    backup = shutil.copytree(a.state, a.network.folder / "backup")
    if not has_record:
        (backup / "tried").unlink()
        (backup / "deadline").unlink()
    a.run("confirm")
    a.config["port"][0]["cost"] = 30
    a.reload()
    a.stop()
    a.write = lambda: None
    time.sleep(0.05)  # Files' times are coarse.
    shutil.rmtree(a.state)
    shutil.copytree(backup, a.state)
    a.start()
    assert a.port(1)["cost"] == 30


def test_a_backup_from_an_undo_does_not_override_the_same_files_once_confirmed(a):
    undo(a)
    backup = shutil.copytree(a.state, a.network.folder / "backup")
    a.write = lambda: None
    try_for(600, a)
    a.run("confirm")
    a.stop()
    shutil.rmtree(a.state)
    shutil.copytree(backup, a.state)
    a.start()
    assert a.port(1)["cost"] == 20


def move_by_copying(folder):
    time.sleep(0.05)  # Files' times are coarse.
    copy = shutil.copytree(folder, folder.with_name("copy"))
    shutil.rmtree(folder)
    copy.rename(folder)


@pytest.mark.parametrize("end_trial", [undo, lambda router: try_for(600, router)], ids=["undone", "on"])
def test_a_state_folder_that_is_moved_by_copying_keeps_its_undo(a, end_trial):
    try_for(600, a)
    a.run("confirm")
    a.config["port"][0]["cost"] = 30
    end_trial(a)
    a.write = lambda: None
    for _ in range(2):
        a.kill()
        move_by_copying(a.state)
        a.start()
        assert a.port(1)["cost"] == 20
    a.reload()
    a.kill()
    a.start()
    assert a.port(1)["cost"] == 30


def reboot(router):
    router.kill()
    for file in router.network.folder.glob("*.settled"):  # As when /run is emptied.
        file.unlink()


def test_an_edit_during_a_trial_stays_undone_in_a_state_folder_that_is_moved_by_copying(a):
    try_for(600, a)
    a.config["port"][0]["cost"] = 30
    a.write()
    a.write = lambda: None
    for _ in range(2):
        reboot(a)
        move_by_copying(a.state)
        a.start()
        assert a.port(1)["cost"] == 10
        wait_for((a.state / "undone").exists, "the trial to be marked as undone")


@pytest.mark.parametrize("lost", [None, "cache"])
def test_a_service_notes_its_trials_in_its_cache_folder_and_can_lose_that(a, lost):
    cache = a.network.folder / "cache"
    cache.mkdir()
    service = {**os.environ, "CACHE_DIRECTORY": str(cache)}
    a.kill()
    a.config["port"][0]["cost"] = 10
    a.start(env=service)
    a.config["port"][0]["cost"] = 20
    try_for(600, a)
    backup = shutil.copytree(a.state, a.network.folder / "backup")
    a.run("confirm")
    if lost:
        a.config["port"][0]["cost"] = 30
        a.reload()
        shutil.rmtree(cache)
    reboot(a)
    assert not list(a.network.folder.glob("*.trial"))
    a.write = lambda: None
    shutil.rmtree(a.state)
    backup.rename(a.state)
    a.start(env=service)
    assert a.port(1)["cost"] == (30 if lost else 20)


def test_a_backup_from_an_undo_overrides_no_confirmed_files_after_a_reboot(a):
    undo(a)
    backup = shutil.copytree(a.state, a.network.folder / "backup")
    a.write = lambda: None
    a.reload()
    reboot(a)
    shutil.rmtree(a.state)
    shutil.copytree(backup, a.state)
    a.start()
    assert a.port(1)["cost"] == 20


def test_a_backup_does_not_override_what_was_confirmed_while_the_state_folder_was_lost(a):
    try_for(600, a)
    a.kill()
    backup = a.state.rename(a.network.folder / "backup")
    a.start()
    a.config["port"][0]["cost"] = 30
    a.reload()
    reboot(a)
    shutil.rmtree(a.state, ignore_errors=True)
    backup.rename(a.state)
    a.start()
    assert a.port(1)["cost"] == 30


@pytest.mark.parametrize("confirm_again", [None, "reload", "restart"])
def test_a_backup_undoes_rejected_files_that_return_with_it_unless_confirmed_since(a, confirm_again):
    undo(a)
    backup = shutil.copytree(a.state, a.network.folder / "backup")
    a.config["port"][0]["cost"] = 30
    a.reload()
    a.config["port"][0]["cost"] = 20
    if confirm_again == "reload":
        a.reload()
    elif confirm_again == "restart":
        a.kill()
        a.start()
        a.run("reload", "--dry-run")  # It waits for what the start has yet to write.
    a.kill()
    shutil.rmtree(a.state)
    backup.rename(a.state)
    for _ in range(2):
        a.start()
        assert a.port(1)["cost"] == (20 if confirm_again else 10)
        a.kill()


@pytest.mark.parametrize("shares", ["socket", "copied note"])
def test_a_trial_does_not_undo_another_file(network, shares):
    a = network.add("a")
    a.config["control_socket"] = str(a.socket)
    a.start()
    a.config["name"] = "tried"
    try_for(600, a)
    a.kill()
    tried, a.file = a.file, network.folder / "other.toml"
    a.config["name"] = "other"
    if shares == "copied note":
        shutil.copy(f"{tried}.trial", f"{a.file}.trial")
        del a.config["control_socket"]
        a.socket = a.file.with_suffix(".sock")
    a.start()
    assert a.json("show", "config")["name"] == "other"


def test_a_file_that_loses_its_socket_during_a_trial_is_undone_with_it(network):
    a = network.add("a")
    a.socket = network.folder / "named"
    a.config["control_socket"] = str(a.socket)
    a.start()
    a.config["name"] = "tried"
    try_for(600, a)
    del a.config["control_socket"]
    a.write()
    a.write = lambda: None
    a.kill()
    a.start()
    assert a.json("show", "config")["name"] == "a"


@pytest.mark.parametrize("taken", ["on trial", "undone", "by hard links"])
def test_a_backup_from_a_trial_overrides_no_confirmed_files_on_a_rebuilt_host(a, taken):
    undo(a) if taken == "undone" else try_for(600, a)
    notes = [a.file.with_name(f"{a.file.name}.trial"), a.socket.with_name(f"{a.socket.name}.settled")]
    backup = shutil.copytree(a.state, a.network.folder / "backup",
                             copy_function=os.link if taken == "by hard links" else shutil.copy2)
    a.run("reload" if taken == "undone" else "confirm")
    a.kill()
    for note in notes:
        note.unlink()
    shutil.rmtree(a.state)
    backup.rename(a.state)
    for _ in range(2):
        a.start()
        assert a.port(1)["cost"] == 20
        a.kill()


@pytest.mark.parametrize("end_trial", [undo, lambda router: try_for(600, router)], ids=["undone", "on"])
def test_an_undo_outlasts_the_loss_of_both_notes(a, end_trial):
    end_trial(a)
    reboot(a)
    a.file.with_name(f"{a.file.name}.trial").unlink()
    a.start()
    assert a.port(1)["cost"] == 10


@pytest.mark.parametrize("moved", [False, True])
@pytest.mark.parametrize("end_trial", [undo, lambda router: try_for(600, router)], ids=["undone", "on"])
def test_a_trial_of_0_10_0_is_undone_here_and_ours_there(network, released, end_trial, moved):
    a, _ = network.build("ab")
    for first, second in (released("0.10.0"), None), (None, released("0.10.0")):
        a.config["port"][0]["cost"] = 10
        a.bin_dir = first
        a.start()
        a.config["port"][0]["cost"] = 20
        end_trial(a)
        reboot(a)
        if moved:
            move_by_copying(a.state)
        a.bin_dir = second
        a.start()
        assert a.port(1)["cost"] == 10
        wait_for((a.state / "undone").exists, "the trial to be marked as undone")
        a.kill()


@pytest.mark.parametrize("end_trial", [undo, lambda router: try_for(600, router)], ids=["undone", "on"])
def test_an_undo_outlasts_a_move_of_the_whole_host_by_copying(a, end_trial):
    end_trial(a)
    reboot(a)
    move_by_copying(a.state)
    for file in a.file, a.file.with_name(f"{a.file.name}.trial"):
        shutil.copy2(file, a.network.folder / "copy").rename(file)
    for _ in range(2):
        a.start()
        assert a.port(1)["cost"] == 10
        a.kill()


def test_a_copy_that_lacks_its_note_keeps_its_fallback_until_that_is_copied_too(a):
    undo(a)
    reboot(a)
    move_by_copying(a.state)
    note = a.file.with_name(f"{a.file.name}.trial")
    text = note.read_bytes()
    note.unlink()
    a.start()
    a.wait_for_log("may have been confirmed since")
    assert a.port(1)["cost"] == 20
    a.stop()
    note.write_bytes(text)
    a.start()
    assert a.port(1)["cost"] == 10


def test_a_kill_before_the_deadline_is_stored_leaves_the_files_untried(a):
    try_for(600, a)
    a.write = lambda: None
    a.kill()
    (a.state / "deadline").unlink()
    a.start()
    assert a.port(1)["cost"] == 10


@pytest.mark.root
def test_new_rights_end_no_undo_on_a_file_system_without_times_of_birth(network):
    folder = network.folder / "ramfs"
    folder.mkdir()
    holding = ["unshare", "--mount", "sh", "-c", 'mount -t ramfs none "$0" && echo && exec cat', folder]
    with subprocess.Popen(holding, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        assert holder.stdout.readline()
        inside = ["nsenter", "--mount", "--target", str(holder.pid)]
        service = {"wrapper": inside, "env": {**os.environ, "CACHE_DIRECTORY": str(folder)}}
        a = network.add("a", state_dir=str(folder / "state"))
        a.start(**service)
        a.config["name"] = "tried"
        try_for(600, a)
        reboot(a)
        time.sleep(0.05)  # Files' times are coarse.
        subprocess.run([*inside, "chmod", "-R", "go-rwx", folder], check=True)
        a.start(**service)
        assert a.json("show", "config")["name"] == "a"


def test_an_edit_before_the_deadline_stays_undone_with_the_trial(a):
    try_for(3, a)
    a.config["port"][0]["description"] = "edited meanwhile"
    a.write()
    a.write = lambda: None
    wait_for((a.state / "undone").exists, "the trial to be marked as undone")
    a.file.chmod(0o400)
    for _ in range(2):
        a.kill()
        a.start()
        assert a.port(1)["cost"] == 10


def test_an_older_file_that_is_put_in_place_after_an_undo_is_an_edit(a):
    undo(a)
    a.kill()
    a.config["port"][0]["cost"] = 30
    a.write()
    a.write = lambda: None
    os.utime(a.file, (1e9, 1e9))
    a.start()
    assert a.port(1)["cost"] == 30


def test_a_link_to_an_older_file_after_an_undo_is_an_edit(a):
    older = a.network.folder / "older"
    older.write_text(a.file.read_text().replace("cost = 10", "cost = 30"))
    undo(a)
    a.kill()
    a.file.unlink()
    a.file.symlink_to(older)
    a.write = lambda: None
    a.start()
    assert a.port(1)["cost"] == 30


def test_an_undo_outlasts_a_start_without_the_key_file(a):
    use_key(a, SECRET)
    try_for(600, a)
    a.kill()
    a.write = lambda: None
    (a.network.folder / "a.keys").unlink()
    a.start()
    wait_for((a.state / "undone").exists, "the trial to be marked as undone")
    a.kill()
    use_key(a, SECRET)
    a.start()
    assert a.port(1)["cost"] == 10


@pytest.mark.root
def test_a_restart_that_undoes_a_trial_gives_a_ready_made_device_its_mtu_back(network):
    host = Host(network)
    host.sh("ip tuntap add pl0 mode tun; ip link set pl0 up")
    router = network.add("a", access={"tun": "pl0"})
    router.start(wrapper=host.wrapper)
    router.config["access"]["mtu_bytes"] = 9000
    try_for(600, router)
    assert "mtu 9000" in host.sh("ip link show pl0")
    router.kill()
    router.start(wrapper=host.wrapper)
    assert "mtu 1500" in host.sh("ip link show pl0")


@pytest.mark.parametrize("slip", ["cots = 3", "[[port"])
def test_a_slip_during_a_trial_does_not_keep_a_router_from_starting(a, slip):
    try_for(600, a)
    a.file.write_text(f"{a.file.read_text()}{slip}\n")
    a.write = lambda: None
    for _ in range(2):
        a.kill()
        a.start()
        assert a.port(1)["cost"] == 10
    del a.write
    a.reload()
    assert a.port(1)["cost"] == 20


@pytest.mark.parametrize("slip", ["key_file = new.keys\n{}", ""], ids=["beside the folder's line", "no line"])
def test_a_slip_during_a_trial_does_not_hide_the_state_folder(network, slip):
    state = network.folder / "elsewhere"
    a = network.add("a", state_dir=str(state), prefixes=[])
    a.start()
    a.config["name"] = "tried"
    try_for(600, a)
    a.file.write_text(slip.format(a.file.read_text()))
    a.write = lambda: None
    a.kill()
    a.file.with_name(f"{a.file.name}.trial").unlink()  # Or it would lead there.
    a.start(env=None if slip else {**os.environ, "STATE_DIRECTORY": str(state)})
    assert a.json("show", "config")["name"] == "a"


@pytest.mark.parametrize("state_dir", [None, "misspelt"], ids=["emptied", "names another folder"])
def test_a_file_that_loses_its_state_folder_during_a_trial_is_undone_with_it(network, state_dir):
    a = network.add("a", state_dir=str(network.folder / 'some "other" place'))
    a.start()
    a.config["name"] = "tried"
    try_for(600, a)
    a.config["state_dir"] = state_dir
    a.write() if state_dir else a.file.write_text("")
    a.write = lambda: None
    for _ in range(2):
        reboot(a)
        a.start()
        assert a.json("show", "config")["name"] == "a"
        wait_for(lambda: list(network.folder.glob("some*/undone")), "the trial to be marked as undone")
    a.kill()
    time.sleep(0.05)  # Files' times are coarse.
    del a.write
    a.config["state_dir"] = "new"
    a.start()
    assert a.json("show", "config")["name"] == "tried"


def test_a_backup_of_hard_links_does_not_override_confirmed_files(a):
    try_for(600, a)
    backup = shutil.copytree(a.state, a.network.folder / "backup", copy_function=os.link)
    a.run("confirm")
    a.stop()
    a.write = lambda: None
    shutil.rmtree(a.state)
    backup.rename(a.state)
    a.start()
    assert a.port(1)["cost"] == 20


def test_an_undo_that_the_disk_refuses_is_stored_later(a):
    try_for(3, a)
    (a.state / "undone").mkdir()
    a.wait_for_log("until the disk takes the undo")
    (a.state / "undone").rmdir()
    a.wait_for_log("the end of the trial is stored now")
    a.kill()
    a.config["port"][0]["cost"] = 30
    a.start()
    assert a.port(1)["cost"] == 30


@pytest.mark.sanitized
def test_a_confirm_that_the_disk_refuses_is_stored_later(a):
    try_for(600, a)
    fallback = a.state / "fallback.toml"
    fallback.unlink()
    (fallback / "obstacle").mkdir(parents=True)
    assert a.run("confirm", check=False).returncode == 2
    (fallback / "obstacle").rmdir()
    wait_for(lambda: not fallback.exists(), "the fallback to be discarded")


@pytest.mark.sanitized
def test_an_undo_keeps_commands_for_the_settings_that_were_tried(a):
    a.config["port"][0]["drained"] = True
    try_for(600, a)
    a.run("cost", "--port", 1, 500, "--no-wait")
    a.run("drain", "--port", 1, "--no-wait")
    undo(a)
    assert (a.port(1)["cost"], a.port(1)["drained"]) == (500, True)
    a.stop()
    a.start()
    assert a.port(1)["drained"]


def test_a_port_that_one_trial_removes_and_the_next_puts_back_keeps_its_drain(a):
    a.run("drain", "--port", 1, "--no-wait")
    port = a.config["port"].pop()
    try_for(600, a)
    a.config["port"].append(port)
    try_for(600, a)
    a.run("confirm")
    assert a.port(1)["drained"] and (a.state / "drained-port-1").exists()


def test_a_dry_run_during_a_trial_exits_as_the_reload_would(a):
    try_for(600, a)
    for words, code in ([], 1), (["--confirm", 600], 0):
        assert a.run("reload", "--dry-run", *words, check=False).returncode == code
        assert a.run("reload", *words, check=False).returncode == code


def test_a_dry_run_foretells_that_the_state_folder_cannot_hold_a_trial(a):
    a.kill()
    shutil.rmtree(a.state, ignore_errors=True)
    a.state.touch()
    a.start()
    for words in ["--dry-run"], []:
        assert a.run("reload", *words, "--confirm", 600, check=False).returncode == 1


def test_a_fallback_that_has_lost_its_end_is_not_obeyed(a):
    undo(a)
    a.kill()
    fallback = a.state / "fallback.toml"
    fallback.write_text(fallback.read_text().partition("[[port]]")[0])
    a.start()
    assert a.port(1)["cost"] == 20
    a.wait_for_log("is damaged")


def test_an_undo_outlasts_an_upgrade_from_0_10_0_and_the_way_back(network, released):
    a, _ = network.build("ab")
    for first, second in (released("0.10.0"), None), (None, released("0.10.0")):
        a.config["port"][0]["cost"] = 10
        a.bin_dir = first
        a.start()
        a.config["port"][0]["cost"] = 20
        undo(a)
        a.stop()
        a.bin_dir = second
        a.start()
        assert a.port(1)["cost"] == 10
        a.kill()


@pytest.mark.root
@pytest.mark.parametrize("mtu", [None, 1500, 9216])
def test_an_undo_beside_an_igp_outlasts_an_upgrade_from_0_10_0_and_the_way_back(network, released, mtu):
    igp = {"protocol": "ospf", "markers": "10.255.0.0/16", "frr_sockets": str(network.folder)}
    a = network.add("a", listen="0.0.0.0:7000", prefixes=[], igp=igp,
                    access={"mtu_bytes": mtu} if mtu else {})
    host = Host(network)
    for first, second in (released("0.10.0"), None), (None, released("0.10.0")):
        shutil.rmtree(a.state, ignore_errors=True)
        a.config["name"] = "a"
        a.bin_dir = first
        a.start(wrapper=host.wrapper)
        confirmed = a.json("show", "config")
        a.config["name"] = "tried"
        undo(a)
        a.stop()
        a.bin_dir = second
        a.start(wrapper=host.wrapper)
        found = a.json("show", "config")
        assert found["name"] == "a"
        assert found["access"].get("mtu_bytes", 1500) == confirmed["access"].get("mtu_bytes", 1500)
        a.kill()


def test_new_rights_on_the_fallback_do_not_make_it_a_backup(a):
    try_for(600, a)
    a.config["port"][0]["cost"] = 25
    a.kill()
    time.sleep(0.05)  # Files' times are coarse.
    (a.state / "fallback.toml").chmod(0o400)
    a.start()
    assert a.port(1)["cost"] == 10
