# The journal

One entry for each design decision or traced fault: the problem, the options with their numbers, and what failed. Entries describe the code of their day.
Under each subject, decisions come first and then faults (`bug-…`).

Older entries and the patches in `experiments/` use names that have since changed. Files followed their classes, and [the glossary](../docs/reference/glossary.md) has the words.

| Then | Now |
| --- | --- |
| `Database`, `OrderedViews`, `DoubtList` | `Lsdb`, `OrderedFib`, `UnconfirmedFailures` |
| `Absentees`, `Newcomers`, `Whereabouts` | `ExpectedRouters`, `InitialSync`, `PeerEndpoint` |
| `Minorities`, `LightFlows` | `ProtectedTraffic`, `SparseFlows` |
| `LinkStanding`, `LinkVerdict`, `WayRound` | `FlapDamping`, `LaneStatus`, `AlternatePath` |
| `Witness`, `Inquiry`, `Testimony` | `IndirectProber`, `IndirectProbe`, `IndirectReply` |
| `Sentinel`, `…Figures` | `Supervisor`, `…Stats` |
| `ShrinkWatch`, `SizeWatch`, `ReorderingWatch` | `DegradationDetector`, `MtuBlackHoleDetector`, `ReorderingWindow` |
| `PulseWatch`, `AlarmWatch`, `StartWatch`, `StopWatch` | `IdleLinkMonitor`, `FalseAlarmMonitor`, `StartupMonitor`, `ShutdownMonitor` |
| Any other `…Watch` | The same subject, as a `…Detector`, `…Monitor`, `…Checker` or `…Validator` |

## Paths and balancing

- [Any ends](any-ends.md)
- [Parallel links of equal cost](bundles.md)
- [Searching for carriable paths](carriable-search.md)
- [Hard pairs, in time](hard-pairs.md)
- [Hashed or self-decoding path IDs](hashed-path-ids.md)
- [Full or incremental path computation](incremental-paths.md)
- [Large flows are placed by size](large-flows.md)
- [Shares that follow load](load-balancing.md)
- [One port over a LAG](one-port-over-a-lag.md)
- [How flows are shared among paths](path-weights.md)
- [Prices that go by what other links have flooded](price-steps.md)
- [The trail, or a topology version in each packet](trail-or-versions.md)
- [A source forgot its prices and detours](bug-detours-forgotten.md)
- [A drained router sent to a prefix's far owner](bug-float-distances.md)
- [Pairs stopped spreading beside a path that others overload](bug-full-path-stops-spreading.md)
- [Two links stayed at the highest price, and only one was full](bug-highest-prices-tie.md)
- [A large flow stayed on a link too thin for it](bug-large-flow-stuck-on-thin-link.md)
- [A few large flows never came to rest](bug-large-flows-never-settle.md)
- [A lossy or drained link ended balancing elsewhere](bug-last-resort-ends-balancing.md)
- [Links pushed load back and forth, though there was room](bug-load-pushed-back-and-forth.md)
- [A surge that had passed kept traffic on a bad link](bug-past-surge-strands-traffic.md)
- [Prices never came to rest beside a way that no source could use](bug-prices-race-beside-a-useless-way.md)
- [Prices rose too slowly, outlived their cause, and kept steady traffic moving](bug-prices-too-slow.md)
- [A worker kept the views of its last search for a way on, and the small soak failed](bug-searches-keep-old-views.md)
- [A stall or a false alarm stopped a pair from spreading](bug-stall-stops-spreading.md)
- [A surge over ways with no stated rate loses past 2 s](bug-surge-over-unrated-links.md)
- [A thin second path lost packets with no fault](bug-thin-second-path.md)

## Link state, prefixes and restarts

- [Flooding without staying awake](calm-flooding.md)
- [What a change costs each router](cost-of-a-change.md)
- [An extensible wire, and sequences that cannot run out](extensible-wire.md)
- [Prefix deltas](prefix-deltas.md)
- [Prefix groups, generations and aggregates](prefix-groups.md)
- [Sessions and restart without trusting a disk or a clock](sessions-and-restart.md)
- [Fewer wake-ups and datagrams under steady churn](thinner-floods.md)
- [A clean restart sent an owner's packets to a default route](bug-clean-restart-leaks.md)
- [Offers to dead neighbours delayed flooding](bug-dead-neighbors-block-flooding.md)
- [Draining a router put its traffic back on its drained link](bug-drain-hides-drain.md)
- [A router's drain skipped its ports from 96 up](bug-drain-skips-high-ports.md)
- [Flooding ignored a link's rate](bug-flooding-overruns-slow-link.md)
- [Packets went to a shorter prefix's owner](bug-half-applied-prefixes-misdeliver.md)
- [A router behind a half-up link was expected for good](bug-half-up-link-awaited-for-good.md)
- [A large advertisement never crosses a link that drops large datagrams](bug-large-part-never-crosses.md)
- [The wire checker took a late copy for a router's newest advertisement](bug-late-copy-taken-for-newest-advertisement.md)
- [Flooding stopped for good when a link grew longer](bug-longer-delay-wedges-flooding.md)
- [Neighbours that restarted together sent packets to a shorter prefix](bug-neighbours-restarting-together-leak.md)
- [News that changed forwarding travelled a hop a beat](bug-news-flooded-too-quietly.md)
- [Overlapping changes of cost lose a few packets](bug-overlapping-cost-changes.md)
- [A route that lived for 20 ms made a later restart drop traffic for good](bug-part-that-was-never-advertised.md)
- [A restart in front of a long link sent packets to a shorter prefix](bug-restart-before-a-long-link-leaks.md)
- [A restart behind a slow link waited for every prefix](bug-restart-behind-slow-link.md)
- [A restarted owner drew packets before it had its prefixes](bug-restarted-owner-draws-packets.md)
- [A retired router that returned was left out of graphs](bug-retired-router-not-taken-back.md)
- [A restart just after a cost change lost packets between other routers](bug-return-during-change.md)
- [A stall sent a shared prefix's packets to its farther owner](bug-stall-moves-shared-prefix.md)
- [A planned stop lost the packets of distant sources](bug-stop-loses-distant-packets.md)
- [The new waits for a restart were too short, or had no cause](bug-waits-for-a-restart-too-short-or-long.md)
- [After a stall, a router dropped traffic between its own customers](bug-woken-router-drops-its-own.md)

## Links: rates, loss and repair

- [Links that acknowledge](acknowledged-links.md)
- [Finding a link's rate, and telling full from broken](congestion.md)
- [Sessions and verdicts on a flooded link](flooded-links.md)
- [Leaving a link that cannot carry its traffic](leaving-a-link.md)
- [Sparing light flows beside TCP](light-flows.md)
- [One state machine for a link's health](link-health.md)
- [Measuring what a link's leaving does](link-trials.md)
- [Telling a lossy link from a clean one](lossy-links.md)
- [Faults that were left in the verdict on shrunken links](probes-and-buckets.md)
- [Proving a rate from the first dip](proving-a-rate.md)
- [One rate controller that does not wait for its answers](rate-controller.md)
- [Repair or only detect, and in order or at once](repair-order.md)
- [A budget for a link's own traffic](report-budget.md)
- [Default routes stayed on a link that had shrunk](shrunken-links.md)
- [Slow links, and why drawn schedules still fail](slow-links.md)
- [A surge into a policer's bucket got a long link graded lossy](bug-bucket-graded-lossy.md)
- [A policer's bucket is taken for the link's rate](bug-bucket-taken-for-a-rate.md)
- [A full link elsewhere brought a shrunken link back](bug-bystander-returns-shrunken-link.md)
- [A full link with a deep queue collapsed](bug-deep-queue-collapse.md)
- [Duplicates made a link's loss read as none](bug-duplicates-hide-loss.md)
- [Earlier failures lengthened the hold for a first relapse](bug-failures-lengthen-a-relapse.md)
- [A delay or a blip was taken for a full link](bug-false-rates.md)
- [A first jumbo datagram silenced a slow link](bug-first-jumbo-silences-slow-link.md)
- [Flooding got a full, slow link graded lossy](bug-flooding-gets-a-full-link-graded.md)
- [A queue that filled both ways was taken for a wavering delay](bug-full-queue-taken-for-wavering.md)
- [One spell of loss kept a link out for 30 s](bug-grade-flaps-into-long-hold.md)
- [A link that repair made whole was left for a way that was too small](bug-harmless-link-left-for-a-small-way.md)
- [Heavy random loss was taken for a flood](bug-heavy-loss-taken-for-a-flood.md)
- [Holds outlasted the dips that had caused them](bug-hold-outlasts-a-mended-way.md)
- [An idle link hid blocked flooding, and a change of its delay](bug-idle-link-hides-faults.md)
- [A link of small datagrams dropped its own reports](bug-large-reports-vanish.md)
- [Late hosts took a shrunken link for a lossy one](bug-late-hosts-learn-no-rate.md)
- [A faulty link was kept for a far larger overload that its traffic would miss](bug-link-kept-for-an-overload-it-would-miss.md)
- [A link stays out for a guess that is no longer true](bug-link-stays-out-for-an-old-guess.md)
- [A long link that had flapped was held down for too long](bug-long-link-held-too-long.md)
- [A long link that began to lose was left after 4 s](bug-long-lossy-link-left-late.md)
- [After repeated dips, a link that was needed returned late](bug-long-probe-after-each-dip.md)
- [A lossy link was needed too soon, or given up too soon](bug-lossy-link-needed-wrongly.md)
- [A link that lost only data came back every three seconds](bug-lossy-link-returns.md)
- [Many workers throttled a long lossy link when traffic began](bug-many-workers-on-a-lossy-link.md)
- [A lossy link was used, or left, for the wrong reasons](bug-need-of-a-lossy-link.md)
- [Padding took the room of another link on the same uplink](bug-padding-fills-shared-uplink.md)
- [A pause set the resend timer to seconds](bug-pause-inflates-resend-timer.md)
- [Policers were not paced, or not steered round](bug-policers.md)
- [A mended link that reorders stayed out](bug-probe-fails-on-reordering.md)
- [A probe overflowed the queue that it was testing](bug-probe-overflows-a-short-queue.md)
- [Packets waited for a paused neighbour though their route had moved](bug-queue-waits-for-paused-neighbor.md)
- [Queues dropped bursts, and a stall's backlog, on a link with room](bug-queues-drop-with-room.md)
- [A removed `capacity_mbps` was flooded for another minute](bug-removed-capacity-still-flooded.md)
- [A link that only reordered was filled with repairs](bug-reordering-fills-link.md)
- [Sudden reordering got a link graded lossy](bug-reordering-graded-as-loss.md)
- [Repair fell behind heavy loss](bug-repair-falls-behind.md)
- [Repairs overflowed a short queue in every round trip](bug-repairs-overflow-a-short-queue.md)
- [Repeating one recorded datagram stopped a slow link](bug-repeated-datagram-stops-link.md)
- [Reports and polls filled a slow link, and left a debt](bug-reports-fill-slow-links.md)
- [A restart forgot that a link had shrunk](bug-restart-forgets-shrunken-link.md)
- [Two shrunken links hid an idle third](bug-second-shrunken-link.md)
- [An outage of 22 ms was taken for a full link](bug-short-blip-taken-for-full-link.md)
- [A shrunken link lay idle while its way round overflowed](bug-shrunken-link-lies-idle.md)
- [A shrunken link lay idle beside a way that was too small](bug-shrunken-link-not-shared.md)
- [A shrunken link came back when it should not, and stayed out when it should](bug-shrunken-link-returns-wrongly.md)
- [A link that shrank three times stays out after its mend](bug-shrunken-link-stays-out.md)
- [Traffic tried a shrunken link every ten minutes](bug-shrunken-link-tried-every-ten-minutes.md)
- [A slight loss beside another fault cost most of the traffic](bug-slight-loss-beside-other-faults.md)
- [Legacy routers stayed on a link that had shrunk by under a fifth](bug-slightly-shrunken-link-kept.md)
- [A link that a slow policer shrank kept its traffic](bug-slow-policer-keeps-its-traffic.md)
- [The fallback to small datagrams came late, ended wrongly, or never ended](bug-small-datagram-fallback.md)
- [A learnt rate outlived its cause](bug-stale-rates.md)
- [A stall kept a remade device's prefixes withdrawn ten times as long](bug-stall-multiplies-a-rest.md)
- [Stalling hosts took a nearly full link's room](bug-stalls-take-a-links-room.md)
- [TCP in both directions got a sound link graded lossy](bug-tcp-gets-a-sound-link-graded.md)
- [TCP takes a link with a deep queue down](bug-tcp-takes-shaped-link-down.md)
- [Transfers cost light flows their packets](bug-transfers-cost-light-flows-packets.md)
- [A trial did not slow a slow link down](bug-trial-did-not-slow-down.md)
- [Trials that had nothing to gain](bug-trials-with-nothing-to-gain.md)
- [A wavering delay taught ever lower rates](bug-wavering-delay-teaches-a-rate.md)
- [A shrunken link is kept for load that runs the other way](bug-way-round-busy-backwards.md)
- [A link that the traffic would not take kept it on a faulty one](bug-way-round-judged-by-unused-links.md)
- [A way round that had been full stayed idle for good](bug-way-round-stays-idle.md)

## Failure detection and outages

- [A router's death as one piece of news](accusations.md)
- [Asking the control thread of a silent neighbour](echoes.md)
- [A worker that is back from a stall answers at once](overdue-answers.md)
- [The outages of 0.11.0, beside three others](last-outages.md)
- [One stage of failure detection, or two](failure-detection.md)
- [What a false alarm costs](false-alarms.md)
- [Two false alarms, 1.4 to 1.8 s apart, can strand a packet](bug-two-false-alarms-strand-a-packet.md)
- [A link that answers nothing is withdrawn within 1.6 s](leaving-a-failed-link.md)
- [Stamped packets at a failed link](local-repair.md)
- [Planned changes that lose nothing](ordered-installs.md)
- [What ordered installs and the previous port each save](ordering-and-fallback.md)
- [Did 0.3.0 lengthen outages?](outage-regression.md)
- [What each step of repair gains, and how it compares with FRR](outage-steps.md)
- [When a pair must wait out an alarm](patience.md)
- [When a whole router fails or returns](router-changes.md)
- [A path for a packet that a failure has trapped](trapped-packets.md)
- [Proving a failure instead of waiting for it](witness.md)
- [Why proofs gained nothing on real hosts](witness-on-real-hosts.md)
- [False alarms fed on themselves when the main job's traffic began](bug-alarm-storm-at-onset.md)
- [The recipes' BFD turned one customer's overload into everybody's outage](bug-bfd-flaps-under-overload.md)
- [A restart beside a long link that drops data lost packets for 3 s](bug-blocked-link-awaited-too-long.md)
- [Behind a half-working link, a backup prefix took over after more than 2 s](bug-half-working-link-delays-backup.md)
- [A link that dropped one class one way was withdrawn after 8 s](bug-heard-link-withdrawn-late.md)
- [One blocked port left a router stale, or a link flapping](bug-one-control-port-blocked.md)
- [While a socket overflowed, no failure was found](bug-overflow-hides-failure.md)
- [Packets stayed in a failed link's queue though their route had left it](bug-queue-left-on-a-failed-link.md)
- [A restart was taken for a missed alarm, and the simulator denied that the link was lost](bug-restart-taken-for-an-alarm.md)
- [A late host got its sound links held down](bug-stall-holds-links-down.md)
- [A packet that waited at its ingress was passed by its own flow](bug-waiting-packet-passed.md)

## Customers' packets

- [Making rule P3 cheap](cheap-deliveries.md)
- [Fragments pass unheld](fragments-pass-unheld.md)
- [Fragments that will never be whole](fragments-share-a-fate.md)
- [Restarts that customers do not see](invisible-restarts.md)
- [Jumbo packets](jumbo-packets.md)
- [A burst of interleaved fragments left no datagram whole](bug-burst-of-fragments-overfills-queue.md)
- [A step of the wall clock dropped queued packets](bug-clock-step-drops-packets.md)
- [The egress spliced two datagrams, and lost sound ones](bug-egress-splices-datagrams.md)
- [A flow is reordered when its route changes](bug-flow-reordered-at-a-route-change.md)
- [Fresh fragments were taken for handed-back ones](bug-fresh-fragments-refused.md)
- [A busy ingress dropped fresh packets as stale](bug-fresh-packets-taken-for-stale.md)
- [A full queue broke datagrams whose fragments interleaved](bug-full-queue-breaks-datagrams.md)
- [Workers that helped each other reordered a flow](bug-helpers-reorder-flows.md)
- [ICMP errors vanished, or left by the wrong side](bug-icmp-errors-never-arrive.md)
- [Joining lost a packet that fitted, and recut tiny TCP segments](bug-joining-loses-packets.md)
- [A handed-back packet looped while the router's device was full](bug-late-return-loops.md)
- [The memory of deliveries was never freed, and old entries came back](bug-memory-of-deliveries-kept.md)
- [Fresh packets were refused, and returned ones delivered again](bug-packets-refused-or-delivered-again.md)
- [Several workers reorder a flow of which only some datagrams are fragmented](bug-partly-fragmented-flows-reorder.md)
- [Repair moved an IPv4 fragment too far from its siblings](bug-repair-parts-fragments.md)
- [A restarted router delivered returned packets again](bug-restart-forgets-deliveries.md)
- [Behind a narrow path with no ICMP, a link lost packets for good](bug-segments-pass-a-narrow-path.md)
- [Without root, ICMP errors vanished behind a reverse path filter](bug-service-user-loses-icmp-errors.md)
- [Each worker and class lost a packet to find the same size limit](bug-size-limit-found-by-each-stream.md)
- [A resumed router sometimes delivered all that its device held](bug-stale-packets-in-the-device.md)
- [An answered flow changed worker, and was reordered](bug-tun-flow-changes-worker.md)
- [What overflowed the TUN device was in no counter](bug-tun-overflow-not-counted.md)
- [A flag for any wait refused honest repeats, and still missed returns](bug-waits-on-the-way-back.md)
- [Every router with a TUN device warned of lost packets](bug-warning-for-the-hosts-own-solicitations.md)
- [Several workers reordered a GRE tunnel](bug-workers-reorder-tunnels.md)

## Hosts, borders and BGP

- [Meeting BGP in the kernel's tables](bgp-tables.md)
- [Linux names a border's exits](borders-name-the-egress.md)
- [A customer's backup circuit is in place beforehand](backup-circuits.md)
- [BIRD missed a loopback's change while it wrote a full table](bug-bird-misses-a-second-cut.md)
- [Leading traffic into the device by rule](capture-by-rule.md)
- [What the host does with a prefix that is not installed](held-prefixes.md)
- [Advertising only what the host can deliver](kernel-routes.md)
- [Each link on its own wire, and never over the network itself](link-addresses.md)
- [Who removes a dead or frozen router's routes](sentinel.md)
- [The source check, and packets that come back](source-check.md)
- [Forwarding while a table is still being read](unread-routes.md)
- [BGP's news reached a returning border as late as it had been away](bug-bgp-news-late-after-an-outage.md)
- [BGP's routes did not return after the device bounced](bug-bgp-routes-lost-with-the-device.md)
- [A border swallowed its host's ICMP errors](bug-border-swallows-its-icmp.md)
- [A circuit stayed uncaptured](bug-capture-stays-off.md)
- [A child process reordered the workers' sockets](bug-child-reorders-sockets.md)
- [BGP kept a dead border's routes](bug-dead-border-still-resolves.md)
- [Taking the TUN device down froze the control thread](bug-device-down-freezes-control.md)
- [A router whose device had no IPv6 still drew IPv6 traffic](bug-device-without-ipv6-draws-it.md)
- [The advertised prefixes disagreed with Linux, and watching cost a core](bug-edge-disagrees-with-linux.md)
- [An encrypted link carried on through other routers' devices](bug-encrypted-link-runs-through-the-network.md)
- [A link in an encrypting tunnel ran through the network](bug-encrypting-tunnel-enters-the-device.md)
- [A router with a default route admits forged sources](bug-forged-sources-at-a-default-route.md)
- [A border whose two processes stopped together kept drawing traffic](bug-frozen-service-draws-traffic.md)
- [FRR kept a border that died within 5 s of FRR's start](bug-frr-keeps-a-border-that-dies-early.md)
- [A network's gateway named no router, or the wrong one](bug-gateway-names-the-wrong-router.md)
- [Old CPUs, mapped addresses and reverse path filters](bug-host-differences.md)
- [An installed route took a link's own datagrams](bug-installed-route-swallows-link.md)
- [An installed route swallowed a roaming neighbour's link](bug-installed-route-swallows-roaming-link.md)
- [Captured IPv6 packets took the host's default route](bug-ipv6-leaks-to-the-default-route.md)
- [Reading the kernel's table lost IPv6 routes, and held up everything else](bug-ipv6-routes-lost-at-a-reading.md)
- [A circuit with a full table fails over late](bug-large-circuit-fails-over-late.md)
- [A link ran through the network itself, and stayed up](bug-link-runs-through-the-network.md)
- [A route that became much longer met the cap on what is in flight](bug-longer-route-meets-the-cap.md)
- [The main table hid routes, and the router did not know its networks](bug-main-table-hides-routes.md)
- [Beside an IGP, one address decided for every prefix of its length](bug-one-address-spoke-for-a-length.md)
- [Routes that are not unicast were misread](bug-packets-pass-a-black-hole.md)
- [A border that had been frozen lost packets for seconds after it resumed](bug-resumed-border-waits-for-frr.md)
- [A border used its upstream while routes installed](bug-routes-install-slowly.md)
- [Four kinds of route on which host and router disagreed](bug-routes-that-were-not-followed.md)
- [Changing the capture's rules sent packets upstream](bug-rule-change-leaks.md)
- [A box with many circuits forwarded 17 to 70 times fewer packets](bug-rules-grow-with-circuits-and-lengths.md)
- [A stalled exit's packets took another upstream](bug-stalled-exit-changes-upstream.md)
- [A stopped border's host sent the backbone's packets upstream](bug-stopped-border-leaks.md)
- [Joined TCP with no sum begun was dropped, and two routers could share a device](bug-tun-device-leads.md)
- [A second worker's tunnels never came up](bug-tunnel-misses-its-rule.md)
- [A router advertised what its host could not deliver](bug-undeliverable-prefixes-advertised.md)
- [A starting border passed a black hole that it had yet to read](bug-unread-black-hole.md)
- [A border that woke from a pause sent others' packets upstream](bug-woken-border-leaks.md)
- [A working prefix was withdrawn for good](bug-working-prefix-withdrawn.md)

## Classes of traffic, standby links and risk groups

- [Where tags and risk groups are flooded](port-labels.md)
- [Pairs that share the fewest risk groups](shared-risk.md)
- [A standby link is a penalty between clean and drained](standby-links.md)
- [Classes have paths of their own, and transit routers know nothing of them](traffic-classes.md)
- [A link that dropped one class stayed up](bug-class-black-hole.md)
- [A class left a link that had room for it](bug-class-leaves-without-need.md)
- [A limit on a light class, or behind a deep queue, throttled the link](bug-class-limits.md)
- [A class lost packets on a full path, beside one that it may use](bug-class-stays-on-a-full-path.md)
- [Classes escaped three rules that other traffic keeps](bug-classes-break-other-rules.md)
- [Legacy routers stayed on a link that limited the lower-effort class](bug-lower-effort-limit-not-left.md)
- [An overload in the assured class costed out a sound link](bug-only-class-set-apart.md)
- [An overloaded ingress dropped voice too](bug-overloaded-ingress-drops-voice.md)
- [A link that limits one class passed its probes](bug-probe-misses-a-limited-class.md)
- [The search for a pair gives up among scattered risk groups](bug-search-gives-up-among-scattered-groups.md)
- [With several workers, a full link dropped voice while bulk passed](bug-voice-loses-to-other-workers.md)

## Stock routers

- [BGP's routes among stock routers](bgp-among-stock-routers.md)
- [Several OSPF areas, or IS-IS levels](stock-areas.md)
- [Failures among stock routers](stock-failures.md)
- [Paths that cross no stock router twice](stock-paths.md)
- [Surviving a stall under the stock socket limit](stock-socket-buffers.md)
- [Tunnels among routers that hash only addresses](stock-spare-sources.md)
- [Which tunnels, and how their ends find each other](stock-tunnels.md)
- [Unnumbered links at a box](stock-unnumbered-links.md)
- [Upgrading two boxes stopped the jumbo packets that the IGP had carried](bug-boxes-refuse-jumbo-packets.md)
- [Another box's default route took what the IGP had a longer route for](bug-covering-prefix-beats-the-igp.md)
- [A firewall's reload made a black hole of a crashed box](bug-firewall-reload-blackholes-a-box.md)
- [A loose source filter ended the surviving tunnel](bug-loose-filter-ends-a-tunnel.md)
- [A box with a full table behind a discarding default lost a prefix for seconds](bug-many-throws-stall-a-box.md)
- [A prefix that the IGP had moved was still carried to its old box](bug-moved-prefix-goes-there-and-back.md)
- [Traffic took a thin backup though the IGP's route worked](bug-thin-backup-beside-the-igp.md)
- [A tunnel filled one of several equal links](bug-tunnel-fills-one-equal-link.md)
- [A change of release put an undone trial back, on a box with `[igp]`](bug-upgrade-forgets-undo-beside-igp.md)

## Keys, encryption and NAT

- [Encrypting links](encryption.md)
- [A key for each link](link-keys.md)
- [A port names its neighbour, and `config check` looks for stolen prefixes](named-neighbors.md)
- [A neighbour behind a NAT](roaming.md)
- [What a sender with no key could still do](strangers.md)
- [A copied locator diverted a roaming link](bug-copied-locator-diverts-link.md)
- [The duplicate-id alarm missed twins, and fired for none](bug-duplicate-id-alarm.md)
- [A long encrypted link returned late](bug-encrypted-link-returns-late.md)
- [An interrupted first `drop` put links back on the network's key](bug-first-drop-returns-to-network-key.md)
- [`config generate` brought a withdrawn key back](bug-generate-restores-withdrawn-key.md)
- [`config generate` swapped a region's keys, or left a link on the network's](bug-generate-swaps-shared-keys.md)
- [A hello that was held back drew a summary in plain text](bug-held-hello-draws-plain-summary.md)
- [An interrupted roll threw the new keys away](bug-interrupted-roll-keeps-old-key.md)
- [A link with its own key came up through the network itself](bug-link-keys-pass-the-guard.md)
- [An encrypted link returned in plain text beside its stand-in](bug-link-returns-plain-beside-stand-in.md)
- [A newer intel-ipsec-mb crashed the router](bug-newer-ipsec-mb-crashes.md)
- [Old keys were not wiped, and keys were renewed by age alone](bug-old-keys-linger.md)
- [Renaming a router handed its link keys to others](bug-rename-spreads-link-keys.md)
- [A roaming end of 0.8.0 dropped lanes that Linux had joined](bug-roaming-lanes-are-joined.md)
- [A roaming link returned late after its fixed end restarted](bug-roaming-link-returns-late.md)
- [A correct roll, or a move, ended the session](bug-roll-or-move-ends-session.md)
- [Encrypted packets were sent again in plain text](bug-secrets-resent-in-plain-text.md)
- [A stranger's hellos took links down](bug-strangers-take-links-down.md)
- [A stranger can join two ports that name no neighbour](bug-unnamed-ports-can-be-joined.md)
- [A wrong key passed its trial on an encrypted link](bug-wrong-key-passes-trial.md)

## Configuration, reloads and the process

- [Memory of one router](daemon-memory.md)
- [Keeping the control thread free](daemon-threads.md)
- [Reading users' files, and shipping the programs](input-and-packaging.md)
- [A router with no room for the network's prefixes, or for its own files](no-room.md)
- [One fallback, so that a wrong verdict loses nothing](one-fallback.md)
- [Only originals undo a trial](only-originals-undo.md)
- [Undoing a reload that nobody confirms](reload-on-trial.md)
- [`config check` and `show` disagreed with the router](bug-commands-disagree-with-the-router.md)
- [The control thread could wait on the kernel, and two queues had no bound](bug-control-thread-waits.md)
- [A copied state folder forgot an edit, and a backup undid confirmed files](bug-copied-folder-forgets-edit.md)
- [A drain was confirmed but not stored](bug-drain-confirmed-but-not-stored.md)
- [A reload of a link's address lifted its drain](bug-drain-lost-at-readdressing.md)
- [A dry run passed changes that cut links](bug-dry-run-misses-cuts.md)
- [`config generate` lost settings, and made drains last](bug-generate-loses-settings.md)
- [Regenerating renumbered a link, deleted a port and left a prefix behind](bug-generate-renumbers-and-drops.md)
- [`config generate` could not write some settings, and lost a returning link's](bug-generate-writes-bad-files.md)
- [Helper threads hung unseen, or aborted the router](bug-helper-threads-fail-unseen.md)
- [A list of interfaces never ended on a host where they come and go](bug-interface-list-never-ends.md)
- [An ordinary inventory of 420 routers was refused](bug-inventory-refused.md)
- [A port with `interface = "eth0:1"` stayed down](bug-labelled-interface-stays-down.md)
- [A state folder that was moved by copying forgot an undo](bug-moved-folder-forgets-undo.md)
- [Commands that waited for a paused router applied in any order](bug-queued-commands-reordered.md)
- [A refused reload lost `follow_table`](bug-refused-reload-loses-table.md)
- [Ending `install_table` leaked for some milliseconds](bug-reload-removes-routes-before-rules.md)
- [A removed port forgot its address](bug-removed-port-forgets-address.md)
- [A slip could drain the wrong thing](bug-requests-half-understood.md)
- [A link that returned to the map lost its encryption or its key](bug-returning-link-takes-anothers-settings.md)
- [An overload aborted a router that was short of memory, and an idle one kept its frames](bug-short-of-memory-aborts.md)
- [`show routes` kept the memory of the whole table](bug-show-routes-keeps-memory.md)
- [A drained router with a slow disk started undrained](bug-slow-disk-hides-drain.md)
- [Six small faults of commands and settings](bug-small-faults-of-commands.md)
- [Nine small faults that an operator could meet](bug-small-operator-faults.md)
- [Four more ways to start without the confirmed configuration](bug-start-after-a-trial.md)
- [Stopping hung, or used freed memory](bug-stop-hangs-or-uses-freed-memory.md)
- [A reload of timers dropped links](bug-timer-reload-drops-links.md)
- [A file that was cut off during a trial moved the control socket](bug-trial-edit-moves-socket.md)
- [Two trials lost a drain, and a damaged fallback was obeyed](bug-trial-loses-drain-or-ports.md)
- [An undo dropped costs and drains that were set by command](bug-undo-drops-commands.md)
- [A whole backup started the files that had been rejected](bug-whole-backup-starts-rejected-files.md)
- [After a trial, a router started with the wrong configuration](bug-wrong-configuration-after-trial.md)

## Speed and routers short of CPU

- [Waiting for a batch, or not](batch-waiting.md)
- [Acknowledged links on busy hosts](busy-hosts.md)
- [Carrying customers' traffic through the TUN device](edge-speed.md)
- [Packets per core](forwarding-speed.md)
- [Carrying TCP's frames whole](frames.md)
- [A worker that is short of CPU grants a rate](grants.md)
- [What beats cost](idle-beats.md)
- [Lanes agreed in the hello](lanes.md)
- [What acknowledged links cost in packets per core](link-cost.md)
- [One scheduler for a worker](one-scheduler.md)
- [Overload levels off](overload-levels-off.md)
- [Prefix lookup](prefix-lookup.md)
- [One tick for an idle router](resting-links.md)
- [Rounds by the clock](rounds-by-the-clock.md)
- [Padded or spanning segments](segments.md)
- [A neighbour that is short of CPU](slow-neighbors.md)
- [A thread that only says "still here"](stand-in.md)
- [The queue of a router that TCP keeps busy](standing-queue.md)
- [A cold start that fed on itself](starved-cold-start.md)
- [Staying awake by default](staying-awake.md)
- [Sharing a tunnel among the workers](steering-tunnels.md)
- [Transit, a fifth search](transit-speed.md)
- [A neighbour that ran in turns was taken for a full link](bug-busy-neighbor-taken-for-full-link.md)
- [Cuts were eight times as slow on a busy host](bug-cuts-slow-on-a-busy-host.md)
- [Routers short of CPU collapsed](bug-overload-collapse.md)
- [A router refused its customers for 11 s after a neighbour's overload](bug-shedding-outlasts-overload.md)
- [A link that drops segmented sends without a word](bug-silent-offloads.md)
- [TCP starved beside a UDP flood](bug-tcp-starves-beside-a-flood.md)
- [Traffic stays on a starved router](bug-traffic-stays-on-a-starved-router.md)
- [Leaving a starved hub that cannot say so](starved-hub.md)
- [A router that stands still drains itself](self-drain.md)

## Scale and past runs

- [Benchmarks of earlier releases](earlier-benchmarks.md)
- [Earlier releases](earlier-releases.md)
- [The baseline: `first-working`](first-working.md)
- [What many machines showed](many-machines.md)
- [A router works only beside 0.10.0 and later](oldest-release.md)
- [One command on each host](one-command-a-host.md)
- [Past runs](past-runs.md)
- [Being fair to FRR and BIRD](peers.md)
- [Runs of 0.9.0 on many machines](runs-at-scale.md)
- [Runs of 0.11.0 at 4,200 routers](runs-at-4200.md)
- [A worker waited for the table of descriptors](bug-worker-waits-for-the-descriptor-table.md)
- [Reports of loss fed themselves](bug-loss-reports-feed-themselves.md)
- [Judging a run in which hosts starve](starved-hosts.md)
- [What a change costs among 10,000 routers](ten-thousand-routers.md)
- [Where the time goes](where-the-time-goes.md)
- [Work that was left out of 0.8.0](work-left-out.md)

## Plans, maps, the lab and the simulator

- [Generators that keep up on a full machine](cheap-generators.md)
- [Explaining a loss from one router](history-from-advertisements.md)
- [sFlow, and the fleet's digest](sflow.md)
- [Queues and stalls in the lab](lab-capacities.md)
- [A daemon for the lab](lab-daemon.md)
- [Running 420 routers on four cores](lab-fit.md)
- [Traffic with no table, and hosts with no coordinator](lab-traffic.md)
- [The live map](live-map.md)
- [Loss and delay between edge routers](pair-loss-and-delay.md)
- [What `plan` says a rollout carries](plan-capacity.md)
- [The plan's loads come from the routers' own balancing](plan-runs-the-routers.md)
- [Loads and losses in Mbit/s](plan-what-if.md)
- [A simulator that runs the router's own code](simulator.md)
- [Draining a full link raised the planned capacity](bug-draining-raises-the-plan.md)
- [A link of 1,000 Mbit/s showed as 999](bug-gigabit-shown-as-999.md)
- [`show events` missed a short cut-off](bug-history-misses-short-cut-off.md)
- [The lab and the simulator destroyed users' files](bug-lab-destroys-users-files.md)
- [With small packets the lab offered half of its `load`](bug-lab-offers-less-than-its-load.md)
- [The lab played another scenario than was written, or misreported it](bug-lab-plays-or-reports-another-scenario.md)
- [Packets lost to the host raised no alert](bug-losses-without-an-alert.md)
- [The map was not the one that the IGP routed by](bug-map-differs-from-the-igps.md)
- [`show links` and the map hid failed links, and kept removed ones](bug-map-hides-failed-links.md)
- [Hand-edited maps lost links and values in silence](bug-maps-lose-links-and-values.md)
- [`show events` blamed a pause on an operator](bug-pause-shown-as-a-stop.md)
- [`plan` answered for other routes than the routers take](bug-plan-differs-from-routers.md)
- [`plan` said that traffic fitted where routers dropped it, and the reverse](bug-plan-misjudges-loads.md)

## The project's own checks

- [Judging a run from traces](checker.md)
- [Where the time of CI goes](ci-time.md)
- [Measuring the CPU that a change costs](cpu-per-change.md)
- [Checks that had been eased, and what became of them](eased-checks.md)
- [Gates on failure rates, and a quicker way to work](failure-rate-gates.md)
- [What the fault scenarios found on real processes](fault-scenarios.md)
- [An independent check of the promises](independent-check.md)
- [The last check of 0.11.0: a record of what clients sent and got back](last-check-record.md)
- [The last check of 0.11.0: old faults, upgrades and users' files](last-check-scripts.md)
- [A campaign on one link](link-campaign.md)
- [Making the manual readable](the-manual.md)
- [Checking that no loss lasts beside room](no-loss-beside-room.md)
- [A meter whose p99 can be read](outage-meter.md)
- [Comparing what routers keep with what they would build afresh](same-as-fresh.md)
- [A judge as strict as the promises](strict-judge.md)
- [The checker rebuilds each router's view from what it stored](views-in-traces.md)
- [Tests of boxes and borders that failed by chance](chance-failures-igp.md)
- [Tests of the edge, operations and the process that failed by chance](chance-failures-edge.md)
- [Tests of links and routing that failed by chance](chance-failures-links.md)
- [The test of a burst of loss counted too few repairs](bug-burst-of-loss-test.md)
- [The checker priced a drained router's drained link as one drain](bug-checker-counts-one-drain-for-two.md)
- [The checker said FAILED of runs that held](bug-checker-fails-sound-runs.md)
- [The checker kept quiet about three things that it had not judged](bug-checker-kept-quiet.md)
- [The checker passed any loss in an overload, a lapse of spreading, and any route of a downgraded packet](bug-checker-left-three-gaps.md)
- [The checker blamed default routes that it had failed to find](bug-checker-misses-a-mixture.md)
- [The checker said `held` of runs that broke a promise](bug-checker-passes-broken-runs.md)
- [Checks that could pass a broken router](bug-checks-absorb-other-faults.md)
- [A doctored wire record left its check nothing to judge](bug-doctored-record-with-nothing-to-judge.md)
- [Tests were eased after they failed](bug-eased-tests.md)
- [Schedules and scenarios that were known to fail were played by no test](bug-failing-scenarios-were-not-played.md)
- [The test for leaks failed by chance](bug-memory-test-fails-by-chance.md)
- [The wire check took two paths for one](bug-order-check-across-paths.md)
- [The checker cut outages off at about 64 ms, and read a risk group's as 0](bug-outages-capped.md)
- [The test of a stalled router failed under ThreadSanitizer](bug-stalled-router-test.md)
- [The test that stock routers do not loop in a stable network failed on a late host](bug-stock-routers-test-on-a-late-host.md)
- [Two tests raced a paused router](bug-tests-race-a-pause.md)
- [Three more tests had been eased](bug-three-more-eased-tests.md)
- [A test of the trail rule rested on two packets](bug-trail-test-rested-on-two-packets.md)
- [The wire checker blamed routers for going round a router that really stalled](bug-wire-check-blames-routers-for-a-busy-machine.md)
- [The wire's checker fell behind the format, and its tests could fail by chance](bug-wire-check-failed-by-chance.md)
- [The checker blamed routers for a diverted packet that the next event caught](bug-checker-blames-a-diverted-packet.md)
- [Two tests of the report's page rested on a run with no false alarm](bug-page-test-rested-on-a-calm-host.md)
- [The wire check blamed a restarted router when its own thread was late](bug-wire-check-mistimes-the-labs-restarts.md)
