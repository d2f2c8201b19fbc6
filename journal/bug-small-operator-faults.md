# Nine small faults that an operator could meet

**Found by** independent model-run tests of the operator's tools and of stress, most as leads, and the first by the wire check.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A port that stopped answering never logged "no answer". | Only new ports were watched. | Each session arms the warning again. | `test_a_neighbor_at_the_wrong_udp_port…`, which used to require the silence |
| `drain --neighbor` took a port that had been pointed elsewhere. | It kept its last neighbour's name. | An edited far end has no name until it answers. | `test_a_port_that_is_pointed_elsewhere…` |
| With 64 descriptors, idle scrapers made reloads fail. | Each server kept 64 clients. | It keeps an eighth of the limit at most. | `test_stuck_scrapers…` |
| A new router was generated with keys that had been rolled away. | It always got `network.keys`. | It gets the file that the others use. | `Generate.ANewRouterGetsTheKeyFile…` |
| An older `network.numbering` gave away a retired router's id. | Files were searched only for renamed routers. | Refused. | `Generate.AnOlderNumbering…` |
| Switching a router off when `drain` returned lost 170 packets from 160 ms away. | It knows only its own links' round trips. | `drain` waits up to 1 s more while packets arrive. | `test_a_drain_waits_a_little…` |
| A cut link was logged as full. | Its queue drops too. | Not while it is silent. | `test_a_link_that_is_cut…` |
| A link cut one way showed as `neighbor_left` at one end. | The other end's goodbye gives no reason. | After 300 ms of silence, the silence is the cause. | `Triangle.BothEndsOfALinkThatIsCutOneWay…` |
| With a ready-made TUN device, the documented `ExecStartPost` lines made every restart fail. | The device keeps its address, so `ip address add` fails. | The manual says `replace`. | None in CI, which has no systemd |

**Cost.** `drain` takes 0.1 s longer, and 1 s on a router whose own prefixes have traffic.
