# The wire's checker fell behind the format, and its tests could fail by chance

No router was at fault.

## The format

Fifteen tests of `test_wire.py` failed. The decoder took each 24-byte separator for a datagram whose tag fits no session, 7,500 to 30,000 times in a run.
It also took every record of an unknown kind for a probe, which pairs' notes then became. Both were in the wire documents, and it was taught from those alone.
A note is now followed like a packet, so it is judged for loops and hand-overs. A separator with content, and a record of an unknown kind, are flaws.

## A window that began as a wait ended

In the `restarts` ordeal, a router that is the only way to a prefix's owner gets `SIGTERM` at 16.5 s. Traffic keeps coming, so it forwards until 18.1 s (rule R7).
The owner is then awaited for 1 s (R15, T10) before a shorter prefix takes over. The checker counts the router as gone from the signal, and another event at 17.1 s opens its window.

| Run | The shorter prefix has all packets from | Judged from | Result |
| --- | --- | --- | --- |
| Alone on four cores | 19.115 s | just after 19.1 s | held |
| Beside two other networks | 19.215 s | 19.160 s | lost 3 of 87 |

The packets are lost for 1.1 s, from the router's real departure. Options:

- **Shorten a wait in the router.** The first saves distant sources' packets, and the second keeps a restarted owner's packets from a wrong exit. No.
- **Date each stop by its goodbye.** That would shorten every window after a stop, for every check.
- **Excuse only that prefix's dropped packets, until 3.1 s after the signal.** Chosen. That is 1.5 s from the departure, where the promise gives 2.
  A packet that leaves on any link is judged as before, and so is a prefix with another owner.

`test_a_shorter_prefix_waits_only_for_an_owner_that_a_recent_stop_cut_off` has its bounds. The failed record now passes, and its doctored copy still fails.

## Routers without the trail rule loop at a false alarm

`test_both_checkers_see_loops_without_the_trail_rule` demanded that such routers break promise 1 and no other. On a busy host, a false alarm in a quiet window made two packets loop
until an upgraded router dropped them, and that broke recovery too. Recovery may now break in that run only if there was a false alarm, and every stable drop is a loop's.
The run with the trail rule is judged in full, as before.

## A slow packet met the next event

With spinners that took all four cores for up to 120 ms, 8% of the time, two of six networks broke recovery, each by one packet. Both were sent 151 to 155 ms before an event,
and the capture shows both still crossing links after it. The checker allowed 150 ms from sending, while the promise excuses whatever the next change catches on its way.
The 150 ms now count from the packet's last sighting within its first second. So a packet is excused only on the capture's word that it was still under way.

## Checked by another

An independent model-run check read the three replacements, and did not run them. It found the first sound but not identical, since that prefix's drops are excused for 0.5 s
beyond the documented 2.6 s. The second is as strict about the product. The third excuses more than before, as the promise does, and a black hole still fails.
