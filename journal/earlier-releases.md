# Earlier releases

What each release up to 0.10.0 changed, and its upgrade steps.

## 0.10.0

This release mends faults, and adds no feature. It works beside 0.8.0 and 0.9.0, so upgrade routers one at a time. Configurations, keys, state folders, scenarios and saved runs open unchanged.

### Upgrade steps

- From 0.8.0, follow [0.9.0's steps](#090) too. Run the new `config generate` only once no router runs 0.8.0, which refuses the `neighbor_id` that it writes.
- If you renamed a router, interrupted a roll or used several shared key files with 0.9.0's `config generate`: run `plantain config check configs/*.toml`, which names stray keys and links that share one. Generate again, then roll the link keys (`add`, `use`, `drop`) and the network's. Delete any `OLD.toml.keys` that is left from a rename, in the folder and on the router.
- Run `config generate` once with your `--inventory`, so that the folder records what it gives. If a router with a `NAME.toml.keys` takes the network's keys from another file than `network.keys`, give that as its `key_file` in the inventory.
- In a folder of 0.9.0 whose routers' key files differ from `network.keys` by more than a step of a roll, that run may be refused. Give `key_file` in the inventory. If a key was ever withdrawn there, search `*.toml.keys` for it.
- Before rolling back to 0.8.0, which does not read `fallback.toml`: if a trial is running or `reload_undone` is 1, mend the files and reload (or `confirm`). Also remove `neighbor_id` and every other newer setting, and reload, so that `[capture]`'s rules go.
- During a trial, a script's `reload --dry-run` needs `--confirm N`.
- Take the new lines of docs/guide/bgp.md. Both: `keep_addr_on_down` for the device, `tcp_thin_linear_timeouts`, the nftables table `backstop`, and a keepalive of 1 s for iBGP. BIRD: `with_cost`, the `unreachable` route for the loopbacks, and `connect retry time 2` and `error wait time 1, 1` for iBGP. FRR: the `nht` lines with their route maps and black holes, the rule for the loopbacks, `coalesce-time 0` and `zebra route-map delay-timer 0`.
- A router with `install_table`, or with `[igp]` and a device, starts a second process, `plantain-watch`, from its own program. A sandbox of your own must allow that.
- A stopped border's host now refuses the backbone's packets. To retire a border for good, flush table 1120500000 plus its `id`.
- With `[capture]` and `install_table = 254`, another router's default route is no longer installed. A host that used it for uncaptured traffic needs its own.
- With `follow_table`, a black hole in the main table now yields to longer BGP and backbone prefixes. To block a whole range, use an `ip rule`.
- Installed networks have the gateways `240.112.x.y` and `fe80::112:x`, which `show exits` shows too.
- `[igp]`: filters must pass UDP from any port to 7000-7003. List `prefixes` as the IGP advertises them: an aggregate no longer takes traffic that has a longer route. With the packaged service and a persistent device, set `net.ipv6.conf.pl0.ignore_routes_with_linkdown=1`.
- With `follow_table` the router sets `accept_local` on its device, and itself drops other routers' packets from the host's addresses.
- `[igp]`: a discarding default route in the main table now beats another box's default route.
- `[igp]`: `access.mtu_bytes` is 9,216 unless set, and the router gives its device that MTU. Write 1500 to keep the old limit. Take the page's new `rp_filter` line.
- After the device bounces, installed metrics are up to 4 higher for 10 s, and in the main table until FRR has written an IPv4 route by the device again. A route that returns within half a second is 1 higher for a second. Keep a floating route's metric clear of that.
- With `install_table = 254` and `[capture]`, the router puts its device in its own interface group, as with `follow_table`.
- The router notes its last trial in `FILE.trial` beside its configuration, or in systemd's `CacheDirectory`, and in `SOCKET.settled`. Leave those out of backups. The packaged unit now has `/var/cache/plantain` and preserves `/run/plantain`; give a unit of your own the same.
- With `CAP_BPF`, the stock device queue is 2,000 times `workers`, up to 16,000. A ready-made device that 0.9.0 raised to 2,000 keeps that, so set its `txqueuelen` yourself.
- Give a router with a TUN device `CAP_BPF` (the packaged unit now does). Without it only one worker reads the device, and the router can only estimate how long packets have waited there.
- A shrunken link with no `capacity_mbps` is no longer accepted at its lower rate after 10 minutes. It stays out while its probes fail, unless it is needed. After lowering a link's rate on purpose, set `capacity_mbps`.
- If a link's `capacity_mbps` is over a tenth more than its underlay carries, lower it, or the link is left whenever it is full and has a better way round.
- After rolling a border with `follow_table` and a persistent device back to 0.9.0, set `net.ipv4.conf.pl0.accept_local=0`.
- `lab run --fit` and `sim --thin` refuse to lower the traffic beside links of fixed rates. Run such a scenario as written, or state its `load`.

### Customers' packets

- An egress no longer withholds a datagram's fragments until all have come. It had spliced two datagrams into one after a loss, and lost sound ones when senders interleaved, beside another customer's strays, at a reload, or by two egresses. `fragments_withheld` is now always 0.
- A full queue drops whole datagrams however many senders interleave.
- A packet that a host hands back to its own router is no longer delivered again after waiting in an overloaded or paused ingress, or when it returns to a router that has just restarted.
- One that a customer hands in at another router is known though it waited on its way, in stalled routers or for a repair, and in most cases after its egress's restart.
- A border that wakes from a pause no longer sends other routers' packets by its own default route.
- Fresh IPv4 fragments from behind a NAT are no longer dropped as `handed_back`.
- Joining no longer loses a packet that fits the circuit along with longer ones that do not, nor recuts TCP segments of under 8 bytes.
- Several workers no longer reorder a busy flow at the egress, or at the ingress a GRE or IP-in-IP tunnel, or a flow of which only some datagrams are fragmented.
- Near `ulimit -d`, `ulimit -v` or a strict overcommit limit, an overloaded router drops and counts packets where it aborted. Frames that were read ahead are freed.
- The control thread no longer waits on the kernel to set an MTU, or for modprobe when a port's interface is missing.
- A link's datagram is dropped once it has waited 1 s in a socket (it was 1.5 s).
- A busy ingress no longer drops fresh packets as `stale`, whatever its `txqueuelen` or namespace. Overflows of a device in another namespace are counted.
- With `CAP_BPF`, an overloaded ingress keeps the last eighth of its TUN queue for voice, and room for TCP and light pairs of addresses beside a flood.
- IPv4 fragments wait for a link's repairs (16 MiB a worker at most, and less long the more they have waited already), so Linux still joins them over lossy links of up to 300 ms in all.
- The host's own router solicitations and group reports no longer count as lost packets, or cause a warning.
- A step of the wall clock drops no queued packet. Route changes that outrun the router are merged. A listing that the router has no memory for is refused.
- The watchdog also sees the planner, and the threads for the host, its tables and the IGP. A router that runs out of memory on any thread says so, and exits with 1.

### Routing

- A router's drain and its end cover ports from 96 up. Routers could disagree for good.
- A restarted router no longer drops traffic for good after a route elsewhere came and went at once, or beside a link that is up at one end.
- News of a dead router, and of a new `mtu_bytes`, crosses long rings at once.
- Packets no longer wait in a failed link's queue after their route has left it.
- A restart in front of a long link, or of several neighbours at once, no longer sends packets to a shorter prefix's owner. Routers of 0.9.0 still do.
- An idle link whose control ports are blocked goes down within 3 s. `fastest` classes follow idle links' delays, also with a slow `beat_ms`.
- A class leaves the drained link of a drained router, once all routers run 0.10.0. Tags and risk groups are flooded ahead of prefixes. A standby link that carries only a class is `in_use`.
- A `shortest` or `fastest` class, and flows that `avoid` has moved, leave a link that keeps dropping over 2% of them, as far as needed. They stay where a few TCP transfers fill it, and on a link of 0.9.0. Voice and the assured classes stay on a link that only other traffic fills. `show flow` has the new status `no_room`.
- A restarted router's news is prompt until all its links have been up, so promise 5 loses its known fault (routers of 0.9.0 on the way still pass it slowly).

### Links and load

- An upgraded router whose path is full takes a way round that has become free, and what is left of a shrunken link.
- Traffic leaves a shrunken or lossy link for a way with room also after a second link shrinks, a surge passes or its router restarts, or while others overload the opposite direction.
- A slightly lossy link stays in use while its way round, or the way to another owner, would lose more. A shrunken link is left for another owner.
- A pair's second path gets only what it carries (before: at least a twentieth of the flows). A pair with a few hundred lasting flows keeps one there.
- A shrunken or lossy link is left though a link that its traffic would not take is thin or full, however large that overload is. Shared prefixes move to another owner at once when a link is lossy or has shrunk (before: after 350 ms).
- Prices settle sooner after a surge, and on links of 1 or 2 Mbit/s. A queue no longer drops for a flood that has gone.
- A link is left as shrunk once it keeps dropping at under 90% of its rate (before: 80%). A mended link that reorders returns, and an overload in the assured class no longer costs out a sound link.
- A shrunken link is also left behind a slow policer, after earlier dips or a restart, for a limit on the lower-effort class that its traffic does not heed, and for a way that only a router further back has. It is shared with a way round that is too small.
- Traffic no longer tries a shrunken link every 10 minutes. The new link event `probes_failed` counts its failed probes.
- A shrunken link is left for a slightly lossy way to another owner, and tries its way round again after a surge. A slight loss sends no traffic to a way that has shrunk.
- A link that was left for a limit on one class is probed in that class, and returns less often while the limit stands. After repeated dips, a link that is needed returns within 2 s of its mend.
- Large flows are exchanged off a link that is only just full, where they lost about 1% for good.
- A link whose loss repair hides is not left for a way that `capacity_mbps` shows to be too small. Rival links' prices race less. A `capacity_mbps` that is removed is no longer flooded for a minute.
- A long link that begins to lose under steady traffic is left in about 1 s (before: 4). A full link that begins to lose 3% is graded. Earlier failures no longer lengthen the hold after a first relapse.
- TCP in both directions, sudden reordering, frequent short stalls, and prefixes flooded over a full link with `capacity_mbps` no longer get a sound link graded lossy.
- A delay that wavers no longer teaches a link ever lower rates. A link recovers within 2 s from a jump in its delay, and one behind a flooded policer proves its rate. A burst that takes seconds to cross withdraws no link.
- A full queue spares light flows while heavy ones fill it. Repair keeps up with about five times as many datagrams in a round trip.
- Behind a path MTU black hole, an IPv4 link falls back to small datagrams. It lost up to 2.4% for good. Its reports do too, so a black hole in both directions no longer takes the link down again and again.
- Advertisements and reports have new items and flags, which older routers ignore. The fixes need the link's and its way round's routers upgraded.

### Short of CPU

- A worker that is short of CPU grants each neighbour a rate, so overload no longer keeps its socket overflowing. Towards older routers, shedding stays by age.
- Traffic leaves a router that is starved of CPU for a way with room, and returns when probes pass. The link shows as `shrunk`.
- TCP and voice keep a share beside a flood at a transit or egress router that is short of CPU.
- A host's stall that loses nothing and keeps its sessions earns no hold-down. A late control thread ends no session for a verdict that is already taken back.
- Stolen CPU counts as busy. What is shed for CPU raises no price. No grade begins while the neighbour is behind.
- Late hosts find the rate of a link that has shrunk, where they graded it lossy.

### Borders

- A border no longer sends the backbone's packets to its upstream while routes install or their owner restarts. IPv4 routes install in linear time, and a router has not converged until they are in.
- A router that stops in good order is expected back for 1 s, so a restart leaks nothing to a shorter prefix.
- A border that starts while its table changes drops a packet rather than use too short a route, and looks its destination up. `advertise_table` no longer counts as read after 10 s.
- A stalled exit keeps its packets until its links are dead. A black hole also stops packets that arrive at a border, and `throw` routes work.
- Aggregates and a discarding default route in the main table hide no longer route. With `follow_table`, the main table's networks are delivered to, are feasible sources and get ICMP errors, and installed routes hide none of them.
- BGP's routes return after the device bounces or loses its address. BIRD and FRR fail over from a crashed or stopped border, also beside default and management routes.
- With `[capture]` and `install_table = 254`, no installed route takes the datagrams of a plain or VXLAN link.
- A next hop inside a network stays with that network's owner. A reload that found no thread for `follow_table` can be repeated.
- Captured IPv6 packets no longer take the host's default route after a "too big", or when it shares a next hop object with a longer route, as with FRR. A border with `follow_table` still has that fault.
- BGP fails over from a border that has crashed or stands still, and a frozen box leaves its traffic to the IGP after a firewall's reload.
- It does so too when the whole service is frozen, or killed under the packaged unit. BGP's news reaches a returning border at once, where it took 26 s after a cut of 30.
- FRR no longer loses BGP's routes for good when a border restarts at once, or its device bounces while zebra stalls, for however long. It sends a new session's routes a second sooner. An installed route no longer swallows a roaming neighbour's link. A device with no IPv6 draws none.
- A stopped border no longer sends the backbone's packets by BGP's default route, nor does a reload that ends `install_table`. A starting one obeys black holes that it has yet to read.
- `follow_table` follows IPv6 routes by source, hidden exits with `encap`, and IPv4 routes with mixed next hops. `advertise_table` sees a next hop that Linux revived without a carrier.

### Hosts and stock routers

- Among stock routers: tunnels come up with several workers; spread their flows over equal links and bundles; and cross a box whose `plantaind` is down. A longer route of the host beats another box's aggregate or default. A firewall's reload no longer blackholes a crashed box. A prefix that the IGP has moved, or a box that it reaches by a link where no tunnel can end, stays with the IGP.
- The IGP's map leaves out dead routers, and is right for signed purges, parallel links, second subnets, level 1 routes, narrow metrics, shut ports and peer addresses on subnets up to /24. `show igp` exits 1 with no tunnel.
- `[capture]` follows altnames, restores rules within a second beside thousands of circuits, changes rules without leaking packets, and replaces an earlier id's. A border no longer swallows its host's ICMP errors, nor does a router without root behind iptables-legacy's filter.
- A link with its own key no longer comes up through the network itself (hellos carry the database digest).
- An encrypted link between routers of this release does not carry on through other routers' devices.
- Among stock routers the longest prefix wins also beside black holes. A prefix that moves to another OSPF area, an external route, a covering route, a LAN's other router or IS-IS's IPv6 is left to the IGP.
- A full or thin link among equal ones no longer slows a whole tunnel while the others have ample room. Jumbo packets pass, a loose `rp_filter` ends no tunnel, and IPv6 prefixes that move in OSPFv3 are left to the IGP. A box with a full table resumes at once after a pause, and a box removes its rules when it stops.

### Keys and changes

- What a link queued or sent while encrypted is never resent in plain text. A hello that was held back for over 2.8 s opens no session.
- `config generate` no longer spreads a renamed router's keys, gives a router another region's, undoes an interrupted roll, or leaves a link with `key_ids = [1]` on the network's key. Runs in one folder take turns.
- It keeps `capture.*` and `[igp]` settings that the inventory does not state, what an inventory gave when it is run without one, and the ports to a router that returns. It refuses the output of `show links --json`. The folder gains `network.given` and `ID.removed-ports`.
- `config check` finds another link's key in a router's key file, and ends with different secrets for any key that both name. It compares routers with `[igp]`.
- After a trial a router starts with the last confirmed configuration, at any size, by any spelling of its path, and with an old or damaged state folder. An undo keeps all commands.
- `reload --dry-run` judges tunnels and `encrypt` towards 0.8.0, and exits as the reload would during a trial; it takes `--confirm`. An encrypted link whose new keys do not fit warns within a second, and shows `no_keys`.
- Encrypted and roaming links return as quickly as plain ones, once both ends are upgraded (roaming: the fixed end). A correct roll, or a move to a longer way, keeps the session. A copied locator that overtakes the original no longer moves a link.
- With another release of intel-ipsec-mb than it was built with, the router uses OpenSSL instead of crashing.
- `drain --neighbor` counts a silent port that has that `neighbor_id`.
- Link keys are also renewed every 256 GiB, and wiped when replaced. A roaming end of 0.8.0 with several workers no longer drops datagrams. `topology convert` refuses a live map with drained, lossy or standby links.
- `config generate` no longer brings back a stale `network.keys`, and keeps an inventory's capacity, tags and risk groups in a run without it, even if the map was edited. A link that leaves the map and returns keeps its settings, `encrypt` among them.
- Of parallel links that left the map, each returns with its own settings, and a link that had its own key returns with one. A reused port number inherits nothing. A new link beside an encrypted one is encrypted too, unless the inventory gives `encrypt` for either. An interrupted first `drop` or replacement of `key_ids` can be repeated, a roll keeps a key file's owner, and `device_addresses = false` stays.
- A router with no thread to spare takes commands. A very short `dead_ms` at one end no longer makes links flap. `show config` tells of `drain --prefixes`, and `show events --last` misses no event.
- A router whose state disk hangs starts after 5 s, and undoes a trial once the disk answers. Edits made during a trial are undone with it, even if they do not load. So is a file that is emptied, or loses its `state_dir`. A restored state folder no longer overrides confirmed files, and one that is moved keeps its undo. A start waits up to 5 s for the drains. The folder gains `deadline`.
- `reload --dry-run --confirm` fails if the state folder cannot hold the trial. A restart that undoes a trial restores a ready-made device's MTU. A link's last key is wiped after encryption is turned off.

### Plans, maps and history

- `plan --loads` and `--without` run the routers' own pricing and balancing (up to about 500 routers; `--each-failure` up to about 40), and say when they only estimate or have not converged (`is_estimate`, `has_converged`). `plan` counts headers in its capacity (so `carried` is lower wherever packet sizes are known), each demand's own packet size, a scenario's `mtu`, the limit of 255 hops and the IGP's largest cost. `a,b,1` counts in file order.
- A live map keeps its costs beside drains, loss and standby, and has a capacity for each direction. It and measured demands are read strictly. A lab on a live map plays its true costs, and says what it ignores.
- `show links` and the map list links that failed before a restart, and not those that were removed. Capacities show as they were stated, to within 6%. In `--json`, routers have `loose_ports`.
- `show events` no longer takes a pause for a stop, nor misses a router that was cut off for under 200 ms. A link has the new cause `neighbor_gave_up`.
- The example alerts cover packets that are lost to the host, and routes that are left out.

### The lab

- Outages are measured whole. Earlier times for lost or late packets were cut off at about 64 ms, so judge saved runs again. A risk group's failure is one event.
- A sound link that is taken for shrunk counts in `false_cost_outs`. A hop that the checker cannot settle leaves the run not judged, where it passed. Reports gain `sharing_risk`.
- A router cannot excuse a pair from spreading by making a sound link dearer.

### What the fixes cost

[Benchmarks](earlier-benchmarks.md#what-0100s-fixes-cost) sets forwarding beside 0.9.0's.

- Idle workers no longer help a busy one. In four alternating runs, `four-workers-imix` fell from 434,000 to 188,000 packets a second, and sixteen TCP streams from 7.5 to 6.5 Gbit/s.
- With `[igp]`, flows no longer share datagrams: 8 to 16% less TCP, and 25 to 47% more CPU for small packets, in three runs of a test build.
- A stopped owner's packets reach a shorter prefix 1 s later. A crashed exit's do after 800 ms, where it was 40.
- For about 1 s after a restart, a router passes nothing between two of its own customers. An ingress drops packets that may have waited 0.9 s, where it was 1.5.
- An egress no longer withholds the pieces of broken datagrams, so heavy loss can fill a host's memory for them. That is a [known issue](../docs/known-issues.md).
- With `[capture]`, 500,000 routes in the main table take 94 MB, where it was 15.
- A border with both tables writes twice the routes. In three alternating runs with and without that, 100,000 prefixes went in 2.3 to 2.4 s against 1.2 to 1.6, and returned in 2.3 to 4.3 s against 1.1 to 1.6. `plantain-watch` takes 1 MB.
- An idle link sends 11 datagrams a second, where it was 10, and none rests while a `fastest` class exists.
- Under grants, the starved hub of `overload-small.toml` carries 9,400 to 17,300 packets a second, against 16,200 to 20,900 on 0.9.0, in three alternating runs.
- One worker reads all UDP between two hosts, such as a whole VXLAN tunnel, so that gets one core. With several workers, an overloaded ingress's queue is up to eight times as long; without `CAP_BPF` it is not, and rides out shorter stalls than on 0.9.0.
- A packet that stalled routers and repairs have kept for a second in all is dropped as `too_late`, where it arrived late. Without `CAP_BPF`, a saturated ingress with a long queue took up to 95 MB more.
- With an IPv6 default route and no `follow_table`, the router keeps a `throw` for each longer IPv6 route of the main table. A box with 200 circuits forwarded 59,000 uncarried packets a second on a core, against 133,000 on 0.9.0, in one run each.
- A trial's start and end sync two more small files, and a start on a slow disk can take 5 s longer.
- An egress's memory of deliveries is twice as large. After a restart, sources that are not their ingress's own reach a prefix with one owner up to 1.1 s later.
- A link that shrank by under a third returns about 1 s later, and one that cannot be shared with its way round is left up to 2.4 s later. Prefixes get 5% of a busy link, where it was 10%.
- A link that still brings the neighbour's data, but holds up all of ours and our beats, is costed out as before and withdrawn after up to 8 s.
- Among stock routers, flows that lose packets move to another UDP port, which reordered 3 to 5 of 5,000 packets. A pause of a border's whole host for over 1.8 s can reset iBGP.

## 0.9.0

Routers of 0.8.0 and 0.9.0 work together, so upgrade them one at a time. Configurations, keys, state folders, scenarios and saved runs open unchanged, though `config check` may ask for `--aggregate`.

### Upgrade steps

- `access.mtu_bytes` allows [packets of up to 9,216 bytes](../docs/guide/jumbo-packets.md) over any underlay, once no router runs 0.8.0. Remove the setting before going back to 0.8.0.
- Bring every router to 0.8.0 first.
- The links of a router with a TUN device now carry the firewall mark `0x20`. Check that no rule on its host gives that another meaning.
- Routes into the device in the main table still work. To be safe from tunnels that fall back on them, add `[capture]`, reload, and then remove them.
- 0.8.0 refuses settings that it does not know. Add a new setting to a router only once it runs 0.9.0, and remove it before you roll that router back.
- `config generate` adds `neighbor_id` to every port. Give routers of 0.8.0 only files from their own release's `config generate`. Once all run 0.9.0, generate and reload; no link goes down. Add it to files written by hand too.
- Packets for a router that is cut off or restarting count as `unreachable` or `restarting`, and no longer as `no_prefix`. Add both to any query that names that reason, or copy the example alerts again.
- `config check` refuses a prefix inside another router's. Give `--aggregate PREFIX` for each outer prefix where that is meant.

### Stock routers

- With `[igp]`, a few boxes work [among unchanged OSPFv2 or IS-IS routers](../docs/guide/stock-routers.md). They find each other through FRR, and leave to the IGP whatever they cannot carry. `show igp` and `plan --igp` are new.

### Failures

- A silent cut is proved by asking the neighbour by a way round, and flooded at once in a network of any size. Both ends must run 0.9.0. All neighbours of a dead router leave it together. Logs and `show neighbors --json` say `witnessed` or `neighbor_lost`.
- Where links or routers stall, the timers decide as before. A `suspect_ms` above the default is still always waited out.
- Flows wait out a possible false alarm only in a stable network, and never with `fast_reroute`.

### Links and load

- Large flows are placed by their size. Those that fit with a tenth to spare are apart within 2 s and stay apart, and a TCP flow that has its route to itself is no longer moved to a thinner path. Upgrade first the routers that stamp such flows: 0.8.0 still moves them blindly, and beside 0.9.0's links does so more often.
- Prices wait for sources behind long links, outlast a stall, and push less load back and forth between nearly full links.
- An idle link's beats go to the data port and replace most of its polls, so an idle router needs far less CPU. Its failures are found as soon as before.
- Routers that crowd one host make their rounds by the clock, which saves CPU and steadies delay. With half its CPU to spare, no router begins to pause for fuller batches.
- Routers short of CPU say that they are late and keep their links, drop the excess near the ingress, and serve their own customers and their links evenly.
- A change wakes each router once or twice: news no longer speeds up beats, acknowledgements ride on them, and legacy edge routers read far news with them.
- Databases that differ are repaired, and paths are planned anew after a lasting change, even while other changes never pause.
- A change no longer copies whole tables. A large network starts with less CPU, and uses its last new links sooner.
- `plantain sim` uses all cores for networks of 1,000 routers or more.
- A link that has shrunk is left sooner, in that direction only, and only for a way that does better, also under TCP. Short probes have replaced its padding.
- A link with no `capacity_mbps` finds its rate sooner, also behind policers and deep queues, caps what it has in flight, and is usually back at full speed within 2 s of a mend, even at a round trip of 600 ms.
- Voice waits half as long on a full link. A slow link sends no jumbo datagrams, and a nearly full one keeps its room on hosts that stall.
- Legacy routers leave a link whose underlay limits only the default class, by over a fifth. A link that was left for a limited class is probed, where there is room for that, and not tried again with its traffic.
- A flood that crowds out beats no longer ends a session between two routers of 0.9.0.
- A lossy link is used again while its way round loses more than it would.
- A full link is [seldom](earlier-benchmarks.md#verdicts-on-full-links) taken for silent or lossy. One that also loses at random is graded, and so is one that duplicates, or whose far end's socket overflows.
- A link that drops ECN-capable datagrams, or marks falsely, carries on without ECN and counts `ecn_failures` or `marks_ignored`. An underlay's ECT(1) reaches the customer.
- `show neighbors --json` gives the `reason` for each link's health. A link that has relapsed into loss waits as `held_down`, and returns at once if it is needed.
- Between two routers of 0.9.0 a repair's tag has its own nonce. Tools that verify tags in captures must try both.
- An upgraded pair's `max_detour` counts from its dearest path, so a full link opens the ways that draining it would.

### Forwarding

- Edges carry [more TCP and UDP on each core](../docs/reference/benchmarks.md#customer-to-customer). A busy egress joins UDP as well as TCP when it writes to the TUN device, so the host's packet counters and captures show fewer, longer packets.
- TCP no longer fills a busy router with tens of milliseconds of queue. The router marks or drops a few of its packets, and counts them as `signalled`.
- Idle workers help with the deliveries of one busy link, whatever the neighbour runs.

### Shared risk

- A port takes `risk_groups`, `tags` and a `description`, and a map's link the first two. A pair's paths keep out of each other's [groups](../docs/guide/risk-groups.md), and `show paths` names those that they must share.
- When a link fails, the others of its groups are polled at once.
- `plan` names the pairs that one group would cut off, and a scenario can cut a group.

### Prefixes

- A failed circuit with 64 routes or more has them withdrawn by one flag, however slow the links.
- Packets wait for missing news or a restarting owner, and do not go to a shorter prefix's owner. 0.10.0 mends the cases that this missed.
- `drain --prefixes` makes a router's prefixes a last resort. A router that stops or starts does so by itself, and so does a route with a dead next hop.
- Once all routers run 0.9.0, a restart behind a slow link does not wait for large tables.
- A router that leaves routes out does not say that it has converged: see `routes_left_out`.
- Large advertisements cross a link that carries only small datagrams.

### BGP

- [Routers work beside BIRD or FRR](../docs/guide/bgp.md). `install_table` shows BGP the backbone's prefixes and costs, and `follow_table` sends packets to the exits that it chose, with no route flooded. Use it in place of `advertise_table` for the Internet's routes. Transit routers may run 0.8.0.
- `source_check = "off"` admits any source at a border. `show exits` lists BGP's next hops.

### Policy

- A [`[[class]]`](../docs/guide/policy.md) keeps the packets with certain DSCPs on the shortest or the fastest path, or off tagged links. `show classes` says where that is not possible, and `show flow` takes `--dscp`.
- A port with `encrypt = true` [hides all that its link carries](../docs/guide/encryption.md), under keys that are renewed every two minutes. Both ends must run 0.9.0, or the link stays down.
- A port's `key_ids` gives its link [keys of its own](../docs/guide/link-keys.md), so that a stolen router is shut out by its neighbours alone. `config generate --link-keys` makes them, and `--roll-keys` rolls them.
- With `neighbor = "any"`, the far end of a link may be [behind a NAT](../docs/guide/nat.md), or change its address.
- A port with `standby = true` carries traffic only while no other way works. It takes effect once all routers run 0.9.0.

### Hosts

- A port with `neighbor_id` opens a session only with that router.
- A full queue drops whole datagrams, not single fragments, and an egress keeps the pieces of broken ones from filling its hosts' reassembly memory.
- `[capture]` has the router lead circuits' and the host's own traffic into its device by rule, so that a link's tunnel does not fall into the network itself, unless it ends at a captured address or routes are installed in the main table. `config generate` writes it. [The host](../docs/guide/hosts.md) also has a source filter for each circuit.
- A router runs on x86-64 CPUs without AES-NI or PCLMULQDQ, by a slower routine. It now needs OpenSSL's `libcrypto` there too.
- A link that silently drops segmented sends is found, and sent smaller ones or none. `udp_gso = false` turns them off.
- `advertise_table` agrees with Linux on IPv6 routes that select by source, stacked and dormant circuits, and IPv6 that is turned off. Unrelated addresses and interfaces no longer have the table read again.
- ICMP errors of both IP versions get past a firewall's reverse path filter, and an idle router logs no martians.
- A router on `[::]` may have IPv4 links, written plainly or as `::ffff:a.b.c.d`. They carry DSCP and ECN as any other.

### Operations

- [`show events`](../docs/guide/incidents.md) tells at any router what has changed anywhere, and why. `show drops` gives its losses with sampled packets, and `show links` every link with its load.
- Logs tell of drops and partitions, and end lines about links with the neighbour's name and the port's description. The metric `link_info` has both.
- `reload --dry-run` says what would change and which links would go down. `reload --confirm SECONDS` [undoes a change](../docs/guide/operations.md#trying-a-change) unless `confirm` follows. `show config` gives what is in force.
- The systemd unit restarts a router that hangs for 20 s.
- An inventory takes every setting of a router or a port, and `[defaults]` for all.
- `plan` takes a running network's `show links` and `show demands`. [`--loads`, `--without` and `--each-failure`](../docs/guide/what-if.md) give each link's load and the loss in Mbit/s.
- [`plantain map`](../docs/guide/monitoring.md) serves a live page of the network. There is a Grafana dashboard, and the alerts name routers and links.

### Tools

- `plan` gives what is carried in Mbit/s, beside the gains. With `--demands` and `--order-by capacity` it names the upgrades that make the demands fit. Its text has changed, and its JSON only gains keys.
- A simulated scenario may have `transfers`, which respond to loss as TCP does, and links with the map's own capacities.
- The example alerts cover every reason for a drop, and a full link.
- The checker judges a downgraded packet by what its router had heard, and impaired links by what was advertised. Only an alarm on a pair's own paths excuses a lapse of spreading.

## 0.8.0

This release only fixes bugs; [the README](../docs/known-issues.md) lists those that remain. Routers of 0.7.0 and 0.8.0 work together, so upgrade them one at a time.
Configurations, keys, state folders, scenarios and saved runs open unchanged.

### Upgrade steps

Install the package and restart each router. From 0.6.0 or earlier, follow [the steps of 0.7.0](#070). Check these first:

- A port keeps its drain and its cost when its `neighbor` is edited. After rewiring one, undrain it.
- `drain` and `undrain` exit 2 if the state folder cannot store them. The router still applies them, and keeps trying the disk. `drain` waits up to 1 s longer, while packets still arrive.
- A router that has just started drops its customers' packets as `no_prefix`, even between two of its own, until its table is whole. With a neighbour absent, that takes 1 s.
- `SIGTERM` waits up to 1 s longer while distant sources' packets still arrive. Simulated routers stop by the same rule, after 0.6 s and not 0.4 s.
- Write `ip address replace` and `ip route replace` in `ExecStartPost` lines: with a ready-made TUN device, `add` makes every restart fail.
- A backup route keeps its prefix advertised only if the host would use it, so set `ignore_routes_with_linkdown` for both IP versions.
- The control socket refuses a request with an unknown member, or with both `port` and `neighbor`, and commands refuse an empty `PLANTAIN_SOCKET`.
- `config check` now judges link-local links too. `config generate` refuses two edits that it used to guess at: removing one of two parallel links that it cannot tell apart,
  and moving a prefix without listing its old owner's `prefixes`.
- A TUN device that was deleted and made again gets its prefixes back only once the host gives it an address or a route.
- A second Plantain network whose links this one carries needs keys or router ids of its own. A mirror of a link in a plain tunnel is refused; ERSPAN is not.
- An egress now remembers every packet for a second, which costs CPU, and 45 MB while it delivers two million packets a second. It drops a sender's exact repeat whose TTL is lower by two or more, or by one at an access port.
- With many workers on a fast link, set `capacity_mbps`, or each is answered only every 3.6 ms times their number.
- A learnt rate now counts headers, reports and polls, as `capacity_mbps` does, so it reads a few percent higher.
- `lab` and `sim` refuse a folder in which they would replace a file that they did not make.
- The checker is stricter, so a scenario or saved run that passed may now fail or go unjudged. A map that used to be read in part is refused, with its line.
- With `[capacity]` and packets under 300 bytes, `lab run` makes links smaller, so that real routers are offered the scenario's `load`. They used to get about half.
- The example alert for drops now counts `no_prefix`. Copy it again.

### Links

- A slow or asymmetric link is no longer filled by its own reports and polls, nor by a stranger who repeats one of its datagrams.
- A link with room no longer drops bursts, or what gathered in a stall. With several workers, voice passes bulk traffic on a full link.
- A change of delay, a blip or a slewed clock no longer throttles a sound link, and a learnt rate ends with its cause, though late on the longest links. A full link with a deep queue carries its rate.
- A link behind a policer is paced, unless it is long and the bucket large. An underlay that limits one class seldom costs the others packets.
- Repair keeps up with heavy loss on a fast, long link. A link that only reorders is no longer filled with repairs, and duplicates hide less of a link's loss.
- Traffic leaves a link that drops one DSCP class, and stays off one that loses data but passes polls. A link that loses 2% no longer flaps, and one that relapses stays out for up to 30 s longer.
  Stalls that lose packets less often get a link graded lossy.
- A failure is found even while a socket overflows, and a lossy link while the sender's does.
- The fallback to small datagrams works on long links, begins for all workers and classes at once, holds while it is needed, and ends on a busy link.
- Routers that are short of CPU refuse new packets where they enter, recover when the overload ends, and give back its memory.
  A resumed router drops what waited 1.5 s in its sockets or TUN device, and counts it as `stale`.

### Routing

- A link that has shrunk below its traffic is costed out (`lossy`, cause `shrunk`) while a way round has room. It is filled with padding until it is mended, for at most 10 minutes.
- A link that drops the expedited or the assured class at that class's own limit counts as shrunk, so legacy routers leave it too.
- A flapping link is not held down while its way round is full, and a long one is held for less, so that it carries flows within 5 s.
- A few large flows mostly come to rest on links that they fit, and none stays on a second path that is too thin for it. A price may now stay for 2 or 10 minutes after such a flow has gone.
- A drain at one end of a link counts when only the other finds it lossy, if both run 0.8.0.
- Nearly full links no longer push load back and forth, and may instead rest at about 95%. Transit traffic gets round a full link where the best detour leads back the way it came.
- A lossy or drained link that all ways must cross no longer ends balancing, and a lossy link returns with its price.
- A short stall or a false alarm no longer stops a pair from spreading, nor sends a shared prefix's packets to its farther owner. For that, a silent cut or a crash makes some packets up to 300 ms later.
- False alarms no longer feed on each other when traffic begins in a large network. For that, a silent cut is routed round later: by 18 ms among 420 routers, and 22 ms among 1,260.
- A restart just after a cost change loses nothing between other routers, and overlapping changes of cost lose fewer packets.
- Sources keep their detours through a stall, flap, drain, new path or reload. A link that drops gets a high enough price, and a mend ends the prices that its failure caused.
- A drained or stopping router, or one behind a lossy link, sends to a prefix's nearest owner. Draining a router no longer puts traffic back on its drained links, nor ends balancing for its own customers.
- Packets no longer go to a shorter prefix's owner while a prefix is split, even if a datagram is lost, nor while a restarted router loads its table. Fewer do while an owner restarts.
- Flooding goes on when one of the two control ports is blocked, when a link's delay grows, after a pause, and beside hundreds of dead neighbours.
- Flooded prefixes keep to a link's rate. A router that restarts behind a single slow link is reachable before all prefixes have come. Withdrawn prefixes no longer slow a restart, and loss on a long link seldom does.
- A stranger's flood of hellos no longer takes links down, nor do timers that differ between a link's ends.
- A retired router that returns is taken back everywhere. The duplicate-id alarm fires for twins that are neighbours, and not for a router that is retired again and again.

### The edge

- A packet that is handed back in fragments, or at another border router, is no longer delivered again by the same router. A pair's fresh packets are no longer refused because its other packets have a higher TTL.
- `advertise_table` loses no route when it reads the table during churn, where two routes share a metric, or after the table was over its limit. Neither reading it nor churn among interfaces delays withdrawals.
- A router no longer advertises a deleted interface's route, an expired one, one into its own TUN device, or one by an IPv6 next hop whose interface has IPv6 off. A device that was made again is advertised once the host has set it up.
- `advertise_table` chooses among IPv6 routes as the host does: by `pref`, by black hole objects, and passing over interfaces without IPv6.
- Routes that go in another order than they came are withdrawn sooner: 200,000 in 0.9 s, not 8.3 s.
- Taking the TUN device down no longer stops transit when prefix lists are long. What overflows the device counts as `access_overflow`.
- ICMP errors reach a host that would discard their source, and return by the way that the packet came.
- With several workers, a TUN flow stays on one. A link no longer runs through any router's device, bare or in IP in IP, GRE, VXLAN or Geneve.
- A router refuses a `multi_queue` device that another program has open, and carries TCP that a network card has joined.

### Operations

- A confirmed drain is on disk, and outlasts a change of the link's address and a disk that is slow at the start. Commands that waited for a paused router apply in their order.
- `drain` allows for the router's longest round trip before it returns, and `drain --neighbor` no longer picks one of two parallel links, or a port that was pointed elsewhere.
- A router stops on time behind a stuck reload or a waiting `ping`, and no longer uses freed memory while it stops. A SIGHUP cannot kill one that is at its limit of threads.
- `show routes` no longer keeps the memory of a large table, nor a router that of its searches for blocked packets. `show neighbors` works on a router of 0.6.0.
- `show flow` gives no path for addresses that are refused, and says when an SPI, a GRE key or a flow label decides it.
- A reload warns of a key file that all can read. Commands say when `/proc` is missing, and failures to send link state have a metric.
- A port that stops answering logs "no answer", a cut link is not logged as full, and one that is cut one way shows as `silence` at both ends. Idle clients cannot use up a low limit on descriptors.
- `config generate` keeps the ports of parallel links and hand-added ports, runs again after an interrupt, and syncs the key and the numbering to disk.
  It gives a new router the key file that the others have moved to, and refuses a numbering that would reuse a retired router's id.
  It works without the routers' key file and during a key roll, gives a retired router that returns the keys in use, and refuses to let it take back a prefix that has moved.

### Lab and planner

- `lab` and `sim` no longer replace edited configurations, scenarios or demands, and keep a failed run's traces if its report cannot be written.
- A new lab does not inherit the last one's drains, and `lab down` works without its socket. Churn leaves a scenario's lasting changes alone, `lab event drain` works after `plantain undrain`,
  and `lab place` counts overloads and ports.
- The checker no longer passes runs that lose most packets behind lossy or size-limited links, hide a cut in an overload, lack traces, or crash a router as it stops. Reports add `pairs_with_too_few_flows`.
  An overloaded network must deliver as much as before, spreading may lapse only after an alarm and for 1 s, and a downgraded packet must keep to recent default routes on real routers too.
- It no longer fails runs for packets that the next change caught on a stamped or long path, nor for clocks that it could not compare. It notices a changed run folder.
- `plan` honours the draining cost, the limit of 255 hops, and the port numbers in `network.numbering`. It no longer divides a large flow. `plan` and `sim` show progress on standard error.
- `plan` leaves a pair's second path room for whole flows, and for an unlucky draw of them. Its figures fall where few flows have a thin second path.
- GML and GraphML maps no longer lose misplaced links, or attributes in another case, in silence. The documented Wireshark filter shows every downgrade.

## 0.7.0

The wire format has changed, so 0.6.0 and 0.7.0 routers refuse each other. The new one is extensible, so that later releases can roll out
a router at a time. Configurations, keys, state folders, scenarios and saved runs open unchanged, but a configuration with `[lab]` settings now needs `plantaind-lab`.

### Upgrade steps

Run the new release beside the old one and move the hosts' routes, which loses no packet:

1. On every host, install the package; the running router is not restarted. Copy its configuration, and in the copy add 100 to the UDP port of `listen` and of each
   `neighbor`. Give it its own `access.tun` (or access port), `state_dir`, `control_socket` and `metrics`. Open the three new UDP ports in any firewall, as destination ports.
   Keep the copy's `control_socket` outside `/run/plantain`, which goes with the old service. Until step 5, a service that restarts runs the new release on the old ports, where it finds no neighbour.
2. Start `plantaind` with the copy on every host. Give the new device the old one's addresses, and wait until `plantain show status` reaches every router. Drain again what should stay drained.
3. On every host with customers, set `net.ipv4.conf.all.rp_filter=2`, since for a while packets leave by one device and return by the other.
4. One host at a time, move each route: `ip route replace 10.0.0.0/8 dev NEW`. The same command moves it back.
5. When all have moved, stop the old routers. Then, one host at a time, stop the new router too. Make the copy the service's configuration, with the service's `state_dir` and `control_socket` again,
   name the new device in its `ExecStartPost` lines, and start the service. Drain again what should stay drained.

Check these first:

- `suspect_ms` now defaults to 20, not 45, and counts from when an answer was due. Remove a value that only repeats the old default. `beat_ms` no longer affects it.
- A link that fails twice within 20 s is held down on its return, for up to 3 s. It shows as `lossy (held_down)`.
- The counters `stand_in_turns` and `sends_retried` and the metric `plantain_stand_in_turns_total` are gone. So are the dissector's `plantain.status.deaf`, `.wants_probes`, `.busy` and `.next_beat`.
- `plantaind` refuses a `[lab]` section that sets anything. Run such a file with the new `plantaind-lab`, which `plantain lab` needs beside `plantain`, on every host.
- A port's `interface` must be the one that leads to its neighbour. It used to be watched only for carrier.
- A router with a default route now admits every source, so filter at its upstream. A program on the access port may now receive ICMP errors.
- The largest cost, 16,777,215, now drains a link in both directions. Use 16,777,214 for one that should still carry paths.
- `config generate` adds `capacity_mbps`, which 0.6.0 refuses, so give regenerated files only to new routers.
- `config check` fails parallel links that would share a wire, and a link-local neighbour with no `interface`. Such files still load.
- A map that spells `Label`, `Weight`, `Cost` or its coordinates in another case now gets those values. Convert it with 0.6.0 first to keep the former ones.
- The checker is stricter, so a scenario or saved run that passed may now fail. One with no quiet window over 2 s exits 2: end it with 2.5 s of quiet.
- `bench/faults/soak.py` has no `--every`. Building needs `libnl-3-dev`.

### Links

- Data is acknowledged and lost datagrams are sent again, so a lossy link or a stalled neighbour loses only what cannot be repaired in a second. What overflows a stalled ingress is still lost. Repaired packets arrive out of order.
- A link is judged by the answers to its data, so one that drops only data is found as fast as a cut. Of two lossy links the better is used.
- A failed link hands back the packets that it provably did not deliver, and they take another route.
- A full link stays up and harms no other. It is paced at the port's new `capacity_mbps`, or at a learnt rate, with a short queue for each class of DSCP, and ECN.
- Where an underlay silently drops large datagrams, the link sends smaller ones.
- `show neighbors`, the log and metrics give each link's present round trip, loss, repairs, queue and fullness, and both ends' status. New drop reasons: `queue_full`, `unacknowledged` and `too_late`.
- A port's `interface` chooses where its datagrams leave, and `local_address` gives it an address of its own. Link-local neighbours work. The inventory takes both, in `[[link]]`.
- A dead link can no longer come up through the network's own TUN device.

### Routing

- Neither end of a flow needs to be upgraded: any upgraded router on its way can stamp it. See `show flow --from`, and the counters `stamped_in_transit` and `completed`.
- Paths' shares follow load, so traffic moves off nearly full links, within `[paths] max_detour`. Set `capacity_mbps` on ports, or a link's rate is learnt only when it first overflows. `show paths` says why. A flow may take another of its paths after the upgrade.
- A false alarm no longer strands packets. Legacy routers can now downgrade too, as `stretch_blocked`.
- `fast_reroute`, off by default, sends a blocked packet on the cheapest way that misses its trail. It waives the default shortest path of promise 2.
- Spreading meets its 5 s in dense meshes of thousands of routers.
- A change of prefixes is usable at once, whatever the table's size. A router that owns a million needs about 60 MiB more.
- `plantain retire ROUTER` makes the network forget a router that is gone. No advertisement can exhaust another router's sequence numbers.

### The edge

- A router withdraws its prefixes while its TUN device is down or deleted. `[kernel] advertise_table` advertises a kernel table's routes while their next hop has carrier.
- Sources are admitted under any of a router's prefixes or `extra_sources`. A delivered packet that is handed back is refused, and so are link-local, multicast, broadcast and loopback addresses.
- Routers send ICMP and ICMPv6 for expired TTL, no route and too big, and fragment long IPv4 packets that allow it.
- Packets without ports are spread by IPv6 flow label, ESP SPI and GRE key.

### Tools

- Stuck clients can no longer lock others out of the control socket or the metrics. A policy set with `chrt` is kept.
- `plantain_live_heap_bytes` gives the memory in use. Resident size now follows a router's busiest moment.
- `plantain plan` can say how much traffic a rollout carries, and order upgrades by that.
- Scenarios can stall routers and links, enforce capacities, impair links with `burst`, `data_only` and `rate_mbps`, and take traffic from `weights` or `demands`. `plantain sim` has `--thin`.
- The checker counts a packet delivered twice, gives an impaired link 2 s, and also judges recovery from 2 s to 5 s alone. A router that dies unasked gives exit 1.
- Reports add `disruption_ms`, `lost_mean`, `reordered_share`, `capacity`, `late_without_event`, `never_spread` and `deaths`, and a map of links' fullness. An outage is the sum of its runs of loss, and `until_spreading_ms` is null if a pair never spreads.
- Maps may have long, repeated or multi-line labels. The dissector reads reports, classes and where a path ID was stamped.

## 0.6.0

Routers of 0.1.0 to 0.6.0 work together, so upgrade them one at a time. Configurations, state folders and saved runs open unchanged.

### Routers

- A port whose link has not come up after 10 s logs one warning with the address that it tries, and `show neighbors` marks it `(no answer yet)`.
- After 5 s with no change an upgraded router forgets the paths that it kept only for failures, and uses less memory.

### Tools

- A lab's report no longer counts a healthy link as withdrawn when a router was held up just as that link really failed.
- In a lab, a router's memory no longer jumps when it sends over 40 MB/s on delayed links.
- `topology info` is no longer quadratic on rings and long chains, and `plan` is faster on networks with many bridges.

## 0.5.0

Routers of 0.1.0 to 0.5.0 work together, so upgrade them one at a time. Configurations, state folders and saved runs open unchanged.

### Upgrade steps

- With `CAP_SYS_NICE`, as when run by root, a starved worker that serves over 100 MB/s now rises as far as eight nice steps above its router. To prevent that, drop the capability; the packaged service has none.
- Restart a router after upgrading its package. Until then `ping`, `traceroute` and `show` exit 2, not 1, for an address whose owner is unreachable.
- A scenario for `bench/faults/soak.py` needs two `traffic.rests` of 40 s. Add one after the warm-up and one at the end.
- The outage benchmark's series `peers_isolated` and `peers_churn` are gone. Run `bench/peers/on_plantain.py` on the same scenarios.

### Promises and safety

- A source behind a few legacy routers shares one search among its destinations, and so spreads sooner.
- A worker gives its buffers back when its traffic stops.

### Speed

- Hubs on a crowded host lose less near its limit. Their sockets grow to 32 MiB, from 16.

### Tools

- A scenario's `traffic.rests` are times in which nothing is sent. The soak also compares memory in them.
- A report's largest router is weighed just before the traffic ends.
- The control socket marks a refusal for want of a route with `"code": "no_route"`.

## 0.4.0

Routers of 0.1.0 to 0.4.0 work together, so upgrade them one at a time. Configurations, state folders and saved runs open unchanged.

### Upgrade steps

- Numbers on the command line are decimal: `010` was 8 and is now 10, and `0x10` is refused. Rewrite any octal or hexadecimal number.
- An empty value, as from an unset shell variable, is an error and no longer ignored. Leave the option out.
- `topology convert -o` takes only a name with `.json` or no extension, since no other could be read back. Rename the file, or redirect standard output.
- GML labels now decode references such as `&#252;`. That renames those routers: change their names in scenarios, inventories and `network.numbering`, and rename their generated files.
- `ping` prints each answer as it comes, and then a line for each path. Have scripts read `--json`, which is unchanged.
- `ping`, `traceroute` and `show` exit 1, not 2, for an address whose router is unreachable, as they do for its name.
- `config generate` renames a retired router's file to `NAME.toml.retired`, and brings it back with the router. Scripts that look for that file need the new name.
- `config check` refuses more of what cannot work: a port, `state_dir`, `control_socket` or `tun` that is used twice on one host, a `peer` or `neighbor` that is the
  router's own port, a repeated name, and a name that is another router's id. Its message says what to change.

### Promises and safety

- The search for disjoint paths, in routers and in `plan`, is about ten times as fast in dense networks.
- After an interrupted `config generate`, the next run also lists the files that the first one wrote.
- No command writes its output over its own input.
- A `cost`, `drain`, `undrain` or `reload` that gets no answer says that it may still apply.

### Tools

- Ctrl-C makes `ping` and `traceroute` print their results so far.
- Among equal routers `plan` proposes the farthest from any upgraded one.
- There are notices for a map in which only some links have a cost, and for demands that leave routers out. Scenarios print their map's notices too.
- `--socket` and `--json` may stand before the command.
- `topology info` is faster on large networks, and `config generate` says why a neighbour cannot be reached.

## 0.3.0

Routers of 0.1.0 to 0.3.0 work together, so upgrade them one at a time. Configurations, state folders and saved runs open unchanged.

### Upgrade steps

- A router that is pinned to one core for each worker, with no CPU quota, now stays awake while packets flow and nothing else wants those
  cores. That cuts a hop's delay to a fifth, and shows as busy cores. To have it sleep as before, set `batching = "never"`.
- A scenario's probes are now all traced, whatever `traffic.traced` says.
  To keep its traces as small as before, set `probes.traced` and go without outages.
- A router that stops logs its links as `down (stopping)`, not `down (reconfigured)`. Change any filter that matches the old words.
- All hosts of one lab run need the same version, since they place routers differently.

### Promises and safety

- A healthy link that is costed out for a moment loses fewer packets. A packet that only a late table turns back waits up to
  100 ms for the next, and is counted as `held`. One that is bound for a failed link heads for its egress.
- A run of brief cuts is no longer taken for false alarms.
- A cold start on a machine that is short of CPU no longer feeds on itself.
- A hub with many jumbo-frame links and stock socket buffers no longer costs out healthy links.
- An ICMP error costs out only the link that it quotes.
- With `CAP_NET_ADMIN`, a busy worker's socket buffers grow with its rate from 4 to 16 MiB, so it loses less when its host stalls.

### Speed and memory

- A router's crash, pause, stop or restart costs the network less CPU.
- A router's memory creeps up far less under churn, and is about a sixth smaller. The pieces of a packet whose link failed are
  given up, and counted as `incomplete`, within 2 s.
- A forwarding thread that is starved of CPU returns from nice 5 to 0 until it has caught up. The unit allows that with `LimitNICE=+0`.
- Four workers forward 9 to 17% more with intel-ipsec-mb 1.3.

### Tools

- The lab's `socket_overflows` includes a run's first moments.
- `plantain check --faults` takes `at = [earliest, latest]` for a fault whose time is not known exactly.
- A lab's host list takes `mbit=N`, and placement keeps within it where it can. `plantain lab place` says beforehand what each host will need.
- A lab that joins a run on a newly booted host no longer hangs at its end.
- Reports no longer count a packet that a draining router passed on as `held_by_paused_router`.

## 0.2.0

Routers of 0.1.0 and 0.2.0 work together, so upgrade them one at a time. Configurations, state folders and saved runs open unchanged.

### Upgrade steps

- A value given twice in a JSON, GraphML or GML topology is refused, where one of the two used to win. Delete the other.
- `control_cpu_ms_per_change` is null, not 0, where it cannot be measured, and `control_cpu_unknown` says why. Let scripts accept null.
- All hosts of one lab run need the same version, since they place routers differently.
- Beat ports now also get control datagrams. A filter that looks inside datagrams must let them pass.

### Promises and safety

- A router that is short of CPU seldom has its links costed out. `stand_in_turns_total` counts such moments.
- A link that keeps reordering datagrams is no longer taken for a lossy one.
- The sending end of a link that is cut one way gives it up in time even on hosts that stall.
- A router without `CAP_NET_ADMIN`, on a host with the stock `net.core.rmem_max`, no longer loses packets in a short stall: it receives on
  ten sockets, in order. A TUN device's stock queue of 500 packets is raised to 2,000.
- A restarted router fetches a large table over a long link ten times as fast.
- A router stopped through `timeout`, or any supervisor that signals both it and its group, no longer skips its drain.
- No spelling of a TOML key can crash a router on reload. Reflected hellos raise no duplicate-id alarm.
- GraphML weights that NetworkX declares once for each type are all read.

### Speed and memory

- Stamped packets are carried round a failed or suspect link by the routers beside it, marked, and no longer die until their source has heard.
- A change wakes fewer routers and costs each less. A restarted router is reachable about 50 ms sooner.
- A router gives idle buffers and free heap back to the kernel every 10 s.
- A router with a core to itself no longer mistakes a slow wake-up for crowding. Builds that use OpenSSL for tags forward faster.
- `plan`, `topology info`, and the tables of `show routes` and `show database` are several times quicker on large inputs.

### Tools

- `config generate` edits existing files in place. Comments, layout and file modes stay, each edit is listed with the value it replaced
  (`changes` in JSON), and the former file is kept as `NAME.toml.previous`.
- The systemd unit waits until the router is ready, so `ExecStartPost` can configure its TUN device, and it does not restart a router whose
  configuration is bad. A clean stop logs no warnings.
- A lab on several hosts places routers by expected load, takes `cores=N` in the host list, and reports `hosts_saturated`.
- `control_cpu_ms_per_change` is measured only against time in which the routers were really quiet, counts routers that were killed, and comes
  with `control_cpu_doubt_ms`.
- The JSON entries of `show routes` and `show database` gain `prefix_count`. Every TOML file may be 64 MiB.

## 0.1.0

The first release.

- `plantaind`: a link-state router in legacy or multipath mode, for IPv4 and IPv6 over authenticated UDP.
- `plantain`: operator commands, configuration generation, rollout planning, a lab, a simulator and a trace checker.
- Topologies in JSON, GraphML, GML and REPETITA.
- A Debian package with a systemd unit, a self-contained build, manual pages, Bash completion and a Wireshark dissector.
