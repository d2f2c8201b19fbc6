"""The outside of a network under test: its capture, its links' failures, and the playing of events."""
import ctypes
import ipaddress
import re
import signal
import subprocess
import sys
import time
from contextlib import contextmanager

CLONE_NEWNET, LOOPBACK = 0x40000000, 1
LOSS_PERCENT, POLICED_KBYTES, TUN_PREFIX = 20, 40, "wire-tun"
FILTERED = ("link_cut", "link_up", "partition", "heal", "link_loss", "link_clean", "link_narrow",
            "link_wide", "link_refuse", "link_admit", "mute", "unmute", "data_block", "data_unblock",
            "data_loss", "data_clean", "burst_loss", "burst_clean", "link_police", "link_free", "fence_loss")


def enter_own_namespace():
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        sys.exit("cannot make a network namespace; run as root")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


@contextmanager
def capturing(path, which, buffer_mib=256):
    """Loopback shows each packet twice. That and tcpdump's 4 kB writes would lose some under heavy load."""
    command = ["nice", "-n", "-20", "stdbuf", "-o256K", "tcpdump", "-i", "any", "-y", "LINUX_SLL2",
               "-Z", "root", "-B", str(buffer_mib << 10), "-w", "-",
               f"({which}) and not (outbound and ifindex {LOOPBACK})"]
    with open(path, "wb") as file, \
            subprocess.Popen(command, stdout=file, stderr=subprocess.PIPE, text=True) as tcpdump:
        try:
            assert any("listening" in line for line in iter(tcpdump.stderr.readline, "")), "tcpdump failed"
            yield
            time.sleep(1.5)  # the kernel hands over a part-filled block only after a second
        finally:
            tcpdump.send_signal(signal.SIGINT)
        report = tcpdump.stderr.read()
    assert re.search(r"^0 packets dropped by kernel", report, re.M), f"the capture is incomplete: {report}"


def filter_links(state):
    """Drops on arrival, after the capture: so the capture shows what is sent into a failed link.
    What a router delivers to a TUN device goes no further, even on a host that forwards."""
    def arriving(router, channels, first=0):
        host, port = state.network.listen[router]
        family = "ip" if len(host) == 4 else "ip6"
        ports = ", ".join(str(port + channel) for channel in range(first, channels))
        return f"{family} daddr {ipaddress.ip_address(host)} udp dport {{ {ports} }}"

    def sent_from(end, first=0):
        router, port = state.far_end[end]
        return f"{arriving(router, 3, first)} @th,88,8 {port}"  # the envelope's fourth byte names the link

    def data_from(end):
        return sent_from(end, first=2)

    expedited = [f"{arriving(router, 3, 2)} @th,72,4 5 numgen random mod 100 >= {100 - state.fence_loss}"
                 for router in state.network.listen if state.fence_loss]  # kinds 80 to 95
    rules = [*map(sent_from, state.cut | state.partitioned),
             *(f"{arriving(muted, 2)} @th,72,8 2" for muted in state.muted),  # kind 2 is control
             *(f"{sent_from(end)} numgen random mod 100 < {LOSS_PERCENT}" for end in state.lossy),
             *(f"{sent_from(end)} udp length > 1200" for end in state.narrow),
             *map(data_from, state.data_blocked), *expedited,
             *(f"{data_from(end)} numgen random mod 100 < {LOSS_PERCENT}" for end in state.data_lossy),
             *(f"{data_from(end)} numgen inc mod 200 < 10" for end in state.bursty),
             *(f"{sent_from(end)} limit rate over {POLICED_KBYTES} kbytes/second" for end in state.policed),
             "udp dport @stalled", "udp sport @stalled"]
    drops = "".join([*(f"{rule} drop\n" for rule in rules),
                     *(f"{sent_from(end)} reject\n" for end in state.refusing)])
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"""table inet wire_check
flush table inet wire_check
table inet wire_check {{ set stalled {{ type inet_service; flags timeout; }};
chain arrivals {{ type filter hook input priority 0;\n{drops} }};
chain delivered {{ type filter hook prerouting priority 0; iifname "{TUN_PREFIX}*" drop; }}; }}""")


def lose_datagrams_of(listen_port, seconds):
    """The kernel ends it, so a busy host cannot make it longer. Returns nft's process."""
    ports = ", ".join(f"{listen_port + channel} timeout {round(seconds * 1000)}ms" for channel in range(3))
    return subprocess.Popen(["nft", f"add element inet wire_check stalled {{ {ports} }}"])


def stop_filtering():
    subprocess.run(["nft", "delete", "table", "inet", "wire_check"], check=True)


def play(events, network, witness, boot, act):
    """Filters links itself and leaves the rest to `act`. A host that starts late boots in the state that the
    others have reached. Returns the events that it played, with their real times."""
    state, played, clock = network.initial_state(), [], witness.clock
    missed = [event for event in events if event["at"] < clock.now()]
    for event in missed:
        state = state.after(event)
    witness.start()
    witness.tell()
    filter_links(state)
    boot(state)
    for number, event in enumerate(events[len(missed):], start=len(missed)):
        witness.tell(number)
        clock.sleep_until(event["at"])
        witness.tell()
        witness.tell(number, busy=True)
        played.append(event | {"at": clock.now()})
        state = state.after(event)
        if event["do"] in FILTERED:
            filter_links(state)
        else:
            act(event, state)
    witness.tell(len(events))
    return played


def toml(value):
    """A value, or a table of them, on one line."""
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {toml(item)}" for key, item in value.items()) + " }"
    if isinstance(value, list):
        return "[" + ", ".join(map(toml, value)) + "]"
    return f'"{value}"' if isinstance(value, str) else str(value).lower()


def write_toml(path, table):
    draft = path.with_suffix(".draft")
    draft.touch(0o600)
    draft.write_text("".join(f"{key} = {toml(value)}\n" for key, value in table.items()))
    draft.replace(path)
