"""Plantain as built, as a Debian package, and installed from a clone. Each runs the main job."""
import json
import os
import shutil
import subprocess

import pytest


def run(*command, **options):
    result = subprocess.run([str(word) for word in command], capture_output=True, text=True, **options)
    assert result.returncode == 0, result.stdout + result.stderr
    return result


@pytest.fixture(scope="module")
def root(tmp_path_factory, bin_dir):
    """A file system that holds only the package, installed by dpkg with its scripts."""
    folder = tmp_path_factory.mktemp("package")
    run("cpack", "--config", bin_dir.parent / "CPackConfig.cmake", "-G", "DEB", "-B", folder)
    root = folder / "root"
    for name in ("etc", "var/lib/dpkg"):
        (root / name).mkdir(parents=True)
    run("fakeroot", "dpkg", f"--root={root}", "--log=/dev/null", "--force-depends",
        "--force-script-chrootless", "--install", next(folder.glob("*.deb")),
        env={**os.environ, "PATH": "/usr/sbin:/usr/bin:/sbin:/bin"})
    return root


def run_main_job(bin_dir, scenario, folder):
    run(bin_dir / "plantain", "lab", "run", scenario, "--fit", "--report", "report.json",
        cwd=folder, env={"PATH": "/usr/bin:/bin", "TMPDIR": folder})
    report = json.loads((folder / "report.json").read_text())
    promises = report["promises"]
    assert (report["routers"], report["flows"]) == (420, 2_000_000)
    if len(os.sched_getaffinity(0)) >= 15:  # With fewer, --fit lowers the rate.
        assert report["packets"]["sent"] >= 400_000 * 35
    assert report["packets"]["traced"] == report["packets"]["sent"]
    assert all(promises[name]["checked"] for name in ("no_revisit", "exact_path", "recovery", "spreading"))
    assert not any(promise["violations"] for promise in promises.values())
    assert promises["spreading"]["uncarriable"] < promises["spreading"]["checked"] / 1000
    assert report["path_id_bytes_mean"] <= 16


def test_the_package_makes_its_user_and_holds_the_manuals(root):
    assert "plantain:" in (root / "etc/passwd").read_text()
    for file in ("man/man1/plantain.1.gz", "man/man8/plantaind.8.gz", "bash-completion/completions/plantain",
                 "plantain/wireshark/plantain.lua", "doc/plantain/docs/guide/topologies.md",
                 "doc/plantain/examples/alerts.yml"):
        assert (root / "usr/share" / file).stat().st_size > 0


def test_the_example_configuration_is_valid(root, tmp_path):
    shutil.copy(root / "usr/share/doc/plantain/examples/plantaind.toml", tmp_path)
    (tmp_path / "network.keys").touch(mode=0o600)
    (tmp_path / "network.keys").write_text(f'[[key]]\nid = 1\nsecret = "{os.urandom(32).hex()}"\n')
    run(root / "usr/bin/plantain", "config", "check", tmp_path / "plantaind.toml")


def test_systemd_accepts_the_unit_and_rates_its_exposure_under_2_5_of_10(root, tmp_path):
    unit = (root / "usr/lib/systemd/system/plantaind.service").read_text()
    assert "ExecStart=/usr/bin/plantaind " in unit
    relocated = tmp_path / "plantaind.service"
    relocated.write_text(unit.replace("=/usr/bin/", f"={root}/usr/bin/"))
    assert run("systemd-analyze", "verify", "--man=no", relocated).stderr == ""
    run("systemd-analyze", "security", "--offline=yes", "--threshold=25", relocated)


@pytest.mark.big
@pytest.mark.usefixtures("calm_host")
def test_the_build_runs_the_main_job(bin_dir, repository, tmp_path):
    run_main_job(bin_dir, repository / "scenarios/peak-50.toml", tmp_path)


@pytest.mark.big
@pytest.mark.usefixtures("calm_host")
def test_the_package_runs_the_main_job(root, tmp_path):
    run_main_job(root / "usr/bin", root / "usr/share/plantain/scenarios/peak-20.toml", tmp_path)


@pytest.mark.big
@pytest.mark.usefixtures("calm_host")
def test_a_clone_builds_installs_and_runs_the_main_job_once_it_is_deleted(repository, tmp_path):
    clone, prefix = tmp_path / "clone", tmp_path / "prefix"
    run("git", "clone", "--depth=1", repository.as_uri(), clone)
    run("make", "-C", clone, "build", "BUILD=build")
    run("cmake", "--install", clone / "build", "--prefix", prefix)
    shutil.rmtree(clone)
    run_main_job(prefix / "bin", prefix / "share/plantain/scenarios/peak-80.toml", tmp_path)
