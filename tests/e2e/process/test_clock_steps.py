"""A step of the wall clock, by which the kernel stamps what waits in a router's sockets."""
import subprocess

from customers import Customer

# Only the router's own clock is stepped, so every stamp seems to be from before the step.
STEPPED_CLOCK = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME && access(SWITCH, F_OK) == 0) time->tv_sec += 3600;
  return result;
}
"""


def test_packets_that_came_before_a_step_are_not_taken_for_stale(network, tmp_path):
    library, switch = tmp_path / "stepped.so", tmp_path / "stepped"
    subprocess.run(["cc", "-shared", "-fPIC", f'-DSWITCH="{switch}"', "-o", library, "-xc", "-"],
                   input=STEPPED_CLOCK, text=True, check=True)
    a, b = network.build("ab")
    for router in a, b:
        router.start(wrapper=["env", f"LD_PRELOAD={library}", "ASAN_OPTIONS=verify_asan_link_order=0"])
    network.converge()
    sender, receiver = Customer(a), Customer(b)
    switch.touch()
    sender.send(receiver.address, b"queued")
    receiver.wait_for(b"queued")
