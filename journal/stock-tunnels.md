# Which tunnels, and how their ends find each other

## The problem

A carrier had to replace every router before it gained anything, since legacy routers were `plantaind` too. A prototype, with ports written by a script from FRR's database, showed that links across stock routers work.
It also showed two traps. Tunnels between loopbacks lose up to two thirds of the pairs that can spread on rings. Tunnels between all interfaces need up to 1,358 ports at one of Corvel's routers, and a router has 255.

## Choosing tunnels

We keep those on the IGP's own routes, and each interface's cheapest to a few routers. Each router computes the whole choice, so the ends agree without negotiating.
A search from an interface stops where no way is clear of other boxes, so it gets cheaper as more are upgraded.

Shares of pairs that spread, from `plan --igp ospf`. Corvel has three rollouts for each share and the others six. These rows used [the search that later lost](stock-paths.md).

| Routers for each interface | Corvel, 10% | Most ports on Corvel, 10 to 30% | Geant, 20% | Interoute, 10% |
| --- | --- | --- | --- | --- |
| 4 | 99.7 | 165 | 59.8 | 81.8 |
| 6 | 100 | 209 | | |
| 8 | 100 | 254 | 61.9 | 82.1 |
| 99 | | | 61.9 | 82.1 |
| **4, and then any while both ends have under 32** | | | 61.9 | 82.1 |
| With legacy `plantaind` | 100 | | 61.9 | 83.3 |

Raising the number costs ports exactly where there are already many, and gains pairs only where there are few. Hence the last rule.

## The last hop

If a box advertises its own links' subnets, stock routers reach its second interface through its first. We model that from the database, and keep such a tunnel only if it is the one that joins two neighbouring boxes.

| Pairs that spread, 10% / 20% upgraded | Legacy `plantaind` | Subnets left to the neighbour | Advertised by both |
| --- | --- | --- | --- |
| Corvel | 100 / 100 | 100 / 100 | 100 / 100 |
| Deltacom | 79.4 / 85.8 | 79.4 / 85.8 | 71.5 / 79.1 |
| Cogentco | 51.2 / 61.5 | 51.1 / 61.5 | 45.3 / 55.5 |
| Geant | 66.7 / 61.9 | 66.7 / 61.9 | 47.2 / 50.0 |

For OSPF a peer address hides the subnet. We had not expected FRR then to call the link unnumbered, and to flood an interface index for its address. The stock end's address gives it back.

For IS-IS, FRR 8.4 has no such setting. Giving the box's end a /16 does hide the /31, and routes were installed in a trial with three routers.
We dropped it: the box then advertises the whole block, and learns its own subnets from its neighbours, as routes by which zebra would resolve its gateways. Sparse IS-IS networks so stay short of the aim of one point.
A later trial with seven routers gave the box's end a /29. Stock routers then did reach its address by the wanted link, but no tunnel came up, since the map takes a link's addresses from the subnet that both ends advertise. A peer address hid nothing: the box advertised its own address instead.

## Addresses and port numbers

An LSP has no link addresses without traffic engineering. We meant to require `mpls-te on` at the boxes. FRR 8.4 floods nothing for it when it is in the file at start, only when it is typed later, so a restart would have ended all tunnels.
The subnet that both ends advertise leaves two possible addresses.

Neither does the IGP know the far end's port number. Numbers derived from the database would shift at every change, and path IDs with them.

| Option | Why not |
| --- | --- |
| A hello to port 0, which every port with that neighbour answers | It cannot try two addresses, and loosens the handshake of every network for the sake of these. |
| Flooding the numbers | The first link has nothing to flood over. |
| **A signed question and answer on a fourth UDP port** | One more port to open in filters. |

The last also means that no port exists, and no hello is sent, until a box really answers.

## Reading FRR

A database of 420 routers takes FRR 16 ms to print as JSON, too much for four polls a second. So we poll OSPF's sum of checksums or IS-IS's list of LSPs, and read only when that changes.
IS-IS headings cut hostnames to 14 characters, which real names share. They are in order of system id, and that tells them apart.
