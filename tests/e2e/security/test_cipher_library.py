"""A host may have another release of intel-ipsec-mb than the programs were built with."""
import os
import subprocess

from customers import lossless_traffic

# Its structures may have any layout, so nothing but its version may be used.
LATER_RELEASE = """
extern "C" unsigned imb_get_version() { return 0x16300; }
extern "C" void* alloc_mb_mgr(unsigned long) { __builtin_trap(); }
"""


def test_a_later_release_is_left_unused(network):
    library = network.folder / "later.so"
    subprocess.run(["g++", "-shared", "-fPIC", "-xc++", "-o", library, "-"], input=LATER_RELEASE, text=True,
                   check=True)
    a, b = network.build("ab")
    a.config["port"][0]["encrypt"] = True
    a.start(env=os.environ | {"LD_PRELOAD": str(library)})
    network.start()
    with lossless_traffic(a, b) as stream:
        stream.let_pass(20)
    assert a.port(1)["encrypted"]
