# Leading traffic into the device by rule

## The problem

The guide put the backbone's aggregates in the main table, by the TUN device. A tunnel that carries a link and loses its own route then falls on those, and the link runs through the network itself.
[Two rounds of guards](bug-link-runs-through-the-network.md) found that for tunnels that can be read. An encrypted one looks like any customer's, so no guard can. The cure is that nothing enters the device unless it was named.

## Who makes the rules

| Option | Outcome |
| --- | --- |
| The guide lists `ip rule` commands | Given up on paper. The routes go whenever the device does, network managers delete foreign rules, and the right set is longer than it looks (below) |
| `config generate` writes a script | The same, and one more file to deploy |
| The router keeps them, from `[capture]` | Chosen. It compares and mends five times a second, on the thread that already watches the host |

## What to capture

Capturing by the router's own prefixes as sources would need no new setting, but a tunnel's end often lies in them, and a default route holds everything. Capturing all that is forwarded would take containers and
management traffic. So circuits and addresses are named. The device's own addresses are the one safe default: they serve nothing else.

Three things are easy to miss, and each has a test.

- **Local destinations.** A packet from the host's own address to a local customer would go through the router and come back as a martian. So a rule for the main table, without its default route, comes first.
- **The host's own ICMP errors.** With no route to the backbone in the main table, "too big" about a packet from the device leaves by the default route, or not at all, and TCP stalls. Linux routes an error before it chooses the source,
  so no rule by source can match. `icmp_errors_use_inbound_ifaddr` covers only IPv4, and `fwmark_reflect` needs a firewall rule. But the kernel's flow key keeps ICMP's type and code where it keeps the destination port, so a rule's port range selects errors and leaves pings alone.
- **Links from a captured address.** They carry a mark that the rules by source exclude. A mask in the rule itself needs no `goto`.

## What it costs

A program on the host must bind to a captured address to reach the backbone. Policy rules make the host's route look-ups a little dearer; that was not measured.
A border with a default route must list its `destinations`, until the router writes the backbone's prefixes into the table itself.
Routes in the main table still work, with the old guards, and most of the older tests still use them.
