# A link in an encrypting tunnel ran through the network

**Problem.** Without `[capture]`, the operator routes an aggregate into the device. When a link's tunnel lost its own route, it fell in there, and the link stayed up over the network itself. The router could not read its packets. A strict expected failure showed it.

| Option | Verdict |
| --- | --- |
| Ask Linux where the tunnel ends, as for VXLAN | One way for each kind, and none for a tunnel that a program runs. Not built. |
| Refuse the host's own ESP and WireGuard | It breaks those that rightly cross the network. Not built. |
| Send probes of some sizes, and check that the other sizes are absent | The link's own traffic has every size. Given up on paper. |
| Read the device by a packet socket | It needs `CAP_NET_RAW`. Not built. |
| **Send probes of drawn sizes, and look for that order of sizes at the device** | Chosen. |

Three probes go out every 200 ms, about 20 kbit/s by their sizes. If they are seen, sixteen follow, and only those take the link down. Three misses bring it back. Sizes differ by multiples of 16, so padding adds the same to each.
Only a router without `[capture]` does this, and only for a link whose interface is a TUN, a TAP or not Ethernet. Others pay one load for each packet that is not TCP.

The test's tunnel is a program that stands for ESP. Beside 15,000 packets of drawn sizes from the host, a sound link stayed up. WireGuard and the kernel's IPsec were not tried.

**Left.** A tunnel over TCP, IPsec by policy on an Ethernet interface, and a tunnel that enters another router's device. The router notes only the first 16,384 packets of each 200 ms, and the probes come first.
