# A link that answers nothing is withdrawn within 1.6 s

**Problem.** Promise 3 gives traffic 2 s to leave a failed link. Each excuse for a silence had its own limit, and the promises page had been changed to admit 3.2 and 8 s, "meanwhile the link is only a last resort".
But a last resort is used where it is the only way, and its packets are then kept from the owner of a shorter prefix. `FailedLink.*` plays each excuse that reading found, and times that choice:

| Case | Before: links of 1, 40 and 299 ms | Now |
| --- | --- | --- |
| Cut beside a host that states 1.6 s of lateness | under 1.7, 1.73, 2.5 s | 1.7 s at most |
| Only the data port cut, beside a host that states any lateness | not in 10 s | the same |
| Only the data port cut, while the sockets overflow | 3.2, 3.2, 3.5 s | the same |
| Cut one way, while a deep queue drains the other way | 1.9, 2.0, 2.5 s | the same |

The second was worse than the page said, since lateness put off the withdrawal for as long as it lasted.

| Option | |
| --- | --- |
| Lower each excuse's limit | Not built. They add up, and the next excuse would need its own. |
| End the session at 2 s | Not built. A link behind a passing burst would need a handshake and a summary through the same queue. |
| One deadline for the advertisement, apart from the session's | Chosen. No excuse moves it, and the first answer brings the link back. |

The deadline was 1.4 s at first. That withdrew a link whose host had stated 1.5 s of lateness and was silent for 1.4, which `StatedLateness.ExcusesASilenceOfThatLength` forbids.

**What no sender can know.** Answers to what left before a cut may go on arriving from a queue. The wait for the next counts from the last of them, so a queue of over 1.2 s can delay the news past 2 s.
Until it has drained, the sender sees the same datagrams as on a sound link. The promise assumes round trips well under a second.

## A goodbye that is missed

A stop may take 1.6 s (R7), and a neighbour that missed the goodbye needed 0.8 s more, or 1.6 s beside a late host. The promise counts from the order to stop. One of 50,000 drawn schedules showed it, seed 66114523.

| Option | |
| --- | --- |
| Wait less | Not built. Distant sources' packets would be lost at every stop. |
| Repeat the goodbye | Not built. A stall or a burst of loss takes the repeats too. |
| Say "stopping", and take the next silence for the goodbye | Not built. A stall in the wait would end it early, and the neighbour's own stall excuses the silence. |
| Say how long the wait may be, in every status | Chosen. The neighbour has 1.6 s to hear it once, needs no evidence, and need not share the timers. |

The status has no bit left, and 0.10.0 reads any large verdict as "suspect". But it skips unknown items, so an item needs no capability. A neighbour of 0.10.0 is as slow as before. Tests: `Stopping.*`.

## The other sentences that were eased with it

| Sentence | Finding |
| --- | --- |
| A standing queue, and not only drops or marks, lowers a second path's share | It stays. A queue stands only while a link is offered its whole rate or more. Holding the share then fills the queue, and its drops lower the share as before, so the old wording only asked for loss first. The promise's test, of two paths among so many flows, did not change. |
| `fast_reroute` waives spreading during a false alarm | It stays, as the operator's choice. It is off by default. |
| The search for paths that share no risk group may give up | No search is both complete and quick unless P = NP. Take any instance of set splitting. Build a chain of routers, with one hop for each set and in it one parallel link for each element, in that element's group. Two paths share no group exactly if the elements can be split so that every set has both kinds. That does not prove the one known case hard, so it stays a known issue. |
| A full link can be misjudged | Not shown to be impossible in general. It stays with the known issues of links. |
