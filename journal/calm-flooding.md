# Flooding without staying awake

## The problem

In 0.8.0 a change woke each router 17 times, where once would do. News no longer sped up the beats, but every router still beat quickly after it:
to see its copies acknowledged, to send its backups, and to pass on the far end's echo of the same change.

## What we built

| Change | Why |
| --- | --- |
| Only failures, prefixes and links that have lately lost are awaited (F3) | A lost planned change is repeated in place of the next beat, which wakes nobody. |
| Backups and echoes ride the resting beats, and stand for them | They had cost each router one to three quick beats. |
| Legacy stubs read far news at their next beat (F6) | They keep no paths, and either way out serves. |
| Route tables are copied and patched | Rebuilding was 14 to 16% of control's CPU among 4,200 routers; patching is 2%. |
| Databases are compared by slices under churn (F5) | The repair waited for a quiet second. |

With all of these the simulator counts 2.0 wake-ups for each router and change (`scale_bench topologies/corvel.json --per-second 2 --seconds 15`).
Only the route tables' gain was measured alone. Real routers, three runs of each in turn, on an idle AMD EPYC of 32 cores:

| | 0.8.0 | With these |
| --- | --- | --- |
| Kdl's rings, 754 routers: network's CPU for a change, ms | 3,744; 3,832; 3,831 | 2,380; 2,331; 2,319 |
| Packets lost there, of 1.8 million | 110; 79; 106 | 86; 87; 92 |
| A cut's median outage there, ms | 141; 137; 119 | 181; 137; 171 |
| A told failure's | 112; 82; 53 | 112; 112; 46 |
| `crowd_bench`, 4,200 routers, 50 changes a second: control and planner, % of a core | 2.4; 2.5; 2.3 | 1.6; 1.8; 1.7 |
| Its routes after the last new link, s | 1.04; 0.61; 0.30 | 0.84; 0.22; 0.99 |

The right column also has the new link rules, so the slower cuts may be either's. There were 11 in a run.

Paths were most of the rest. For each upgraded router and change on Kdl, in µs (`paths_churn --upgraded 0.5 --per-second 2 --isolated`, three runs on a busy machine):

| | Striking out | Searching and adopting |
| --- | --- | --- |
| Before | 663; 720; 738 | 783; 873; 892 |
| Two paths compared in linear time, and none when a failure settles | 437; 477; 496 | 781; 848; 906 |
| Also costly searches spaced by their work | 448; 468; 470 | 474; 544; 524 |

While changes never pause, a lost pair can so take 3 s to return. The real routers above had only the rule for settling.

With all of this, the new link rules and proofs of cuts, `scenarios/outage.toml` gave, in the same way:

| | 0.8.0 | Now |
| --- | --- | --- |
| Network's CPU for a change, ms | 951; 849; 855 | 169; 146; 145 |
| Packets lost, of 29.4 million | 111; 142; 89 | 144; 91; 66 |
| A cut's median outage, ms | 62; 57; 59 | 58; 50; 51 |
| A told failure's | 51; 30; 13 | 42; 8; 22 |
| Healthy links costed out | 69; 0; 0 | 14; 15; 11 |

## Wrong guesses

- **That wake-ups were all.** Without them the profile is flat: no function of ours takes over 4%, and each runs on cold caches.
  On long rings 3 ms are left for each router and change, far more than two wake-ups.
- **That a lost planned change could wait for a timeout.** That took 398 ms, where a test allows 110. Hence the repeat with the next beat.
  The neighbour reads it at its own beat, so a first loss on a trusted link can still cost 200 ms.

## Not taken

These were reasoned out, and not built.

- **Route tables in pages** would cost every packet a load, to save part of that 2%.
- **One flooding tree** makes routers near a change hear up to twice the network's radius late, which is more than the gap between their turns (O2).
- **A tree for each origin** would save some 200 duplicates a flood on Corvel. Computing the neighbours' trees costs about as much, and telling them goes stale under churn.
- **Sparing upgraded stubs.** They hold up to eight paths to each egress, so most long links lie on one, and they must strike it out before default routes move.
