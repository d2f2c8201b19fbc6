"""A router on a virtual CPU that lacks the instructions of the fast routines."""
import platform
import shutil
import subprocess

import pytest

pytestmark = pytest.mark.skipif(platform.machine() != "x86_64" or not shutil.which("qemu-x86_64"),
                                reason="needs x86-64 and qemu-user")

# QEMU 7.2 does not pass this call on.
SHIM = """
#define _GNU_SOURCE
#include <poll.h>
#include <sys/epoll.h>
int epoll_pwait2(int epoll, struct epoll_event* events, int most, const struct timespec* wait,
                 const sigset_t* mask) {
  struct pollfd ready = {epoll, POLLIN};
  ppoll(&ready, 1, wait, mask);
  return epoll_wait(epoll, events, most, 0);
}
"""


@pytest.mark.parametrize("cpu", ["qemu64", "Nehalem", "Nehalem,+aes", "Nehalem,+pclmulqdq", "Westmere"])
def test_a_router_opens_its_link_on_any_cpu(network, bin_dir, tmp_path, cpu):
    libraries = subprocess.run(["ldd", bin_dir / "plantaind"], capture_output=True, text=True).stdout
    if "san.so" in libraries or "libc.so" not in libraries:
        pytest.skip("qemu cannot run a sanitizer, and a static program takes no shim")
    shim = tmp_path / "shim.so"
    subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=SHIM, text=True, check=True)
    a, b = network.build("ab")
    a.start(wrapper=["qemu-x86_64", "-E", f"LD_PRELOAD={shim}", "-cpu", cpu])
    b.start()
    # Each has checked the other's tags by then. QEMU does not pass on all that a data socket needs.
    for router in a, b:
        router.wait_for_log("syncing -> up")
