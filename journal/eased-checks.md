# Checks that had been eased, and what became of them

Each of these commits made a test pass by asking less. For each we put the old check back, made it fail, and looked for the cause.
"Crowded" is four cores shared with two or three networks of 30 routers and a search of drawn schedules, which is far worse than CI.

| Commit | Eased | Now |
| --- | --- | --- |
| `a9b53106` | The leak test took the least of four spans | Restored |
| `352ab181` | Two tests tried ten times | Restored to five |
| `d8f24493` | The witness test avoided a quick return | Restored |
| `b99a647a` | The service check ignored "cannot open" | Restored |
| `b99a647a` | The lab's events count from their planned time | Stays: the old time was false |
| `6c261593` | A wait of 20 ms near a failure excused a reordering | The old check forbade a hand-over. The excuse now needs evidence from the wire |
| `01e66355` | 213 datagrams on an idle link, not 195 | 195 holds for all but the beats that another test requires |

## The leak test

The least gain of four spans passes a leak that comes in steps, such as a vector that doubles. The test again compares two sets of rounds that lie 20 apart, at the same limits.

Put back as it was, it failed one crowded run of four. The sizes showed no queue that grew once, as we had thought, but a saw of up to 4 KB, about five rounds long.
That fits what a router remembers of former costs for 1.4 to 1.8 s (P2), read at a drifting phase. Each reading is now the least over 2.5 s without work, and the saw is gone.
In ten crowded runs the changes gained at most 192 bytes in 20 rounds, against a limit of 1,920, and the reloads at most 1,680, against 5,120. Each test takes about 12 s longer.

## Five tries

Both tests of late returns passed 37 crowded runs of 37 with five tries. Nothing else was changed.

## The witness test

Put back with its quick returns, it failed 6 crowded runs of 15, even when it read the logs and so could miss no proof. In each of those the first pause had gone to the timers, and so had all the rest.
A router that has just been paused is late, and no case opens on a link with lateness (L11). So the five tries were really one.

The paused router again returns as soon as its neighbour has noticed, and no link may be blamed for that. The proof must come before the return, and is read from the logs.
After a try without one the router is restarted, so that the next starts as the first did. Side by side on crowded cores, this and the eased test each passed 35 runs of 35.
With nine test networks on the four cores it failed 1 of 25: the timers took all five pauses, as they should on such a host. The test runs alone in CI.

## The service check

"Cannot open" is logged rightly once, when the check starts the service with no configuration. It is now required there, and no line is ignored for it afterwards.
We checked the message against the program and the filter against a made-up log, but did not boot the service.

## The time of the lab's events

The old check took an event to come after the witness that was sent just before it. That is true where the witness's own thread acts. The lab is another process, and acts at the planned time whether or not that thread has run.
In two crowded runs the thread was a median of 0.7 and 1.3 ms behind the plan, and at worst 91 and 358 ms. For that long, no router can look as if it had not been restarted.
To confirm it we took a sound capture, and made its witnesses 60 ms later. The old rule then blamed two sessions for opening without a cause, and the present one none.

The planned time is the latest that is sure to be no later than the event, short of trusting the lab's own log, which this check exists to avoid. The end of the event's span is the witness's, as before.
So the change gives up the witness's lateness, about 1 ms, at the end of a window before one of the lab's events.

## Order on one path

Without the excuse, 2 of 9 crowded runs of the lab each had one reordering in 200,000. The reason that had been given was wrong, for the capture does show what is sent into a cut link. The captures show this:

1. A neighbour is paused or restarts, and its link goes quiet. A quiet link gets only polls, so packet A stays in its queue and leaves no copy.
2. News from elsewhere moves the route, and the flow's next packet B leaves by another link.
3. About 10 to 40 ms later the quiet link is found suspect. A is taken back (L8), and follows B on the same path.

That is a hand-over, which the check has always allowed, but knew only by a refused copy. No router can rule it out. A may wait in a link's queue when the route moves, and the link may fail after that. A is then either lost or behind B,
unless every packet that is rerouted first waits for all that its old link holds, which would add the time to find a failure to the outage of flows that had escaped it.
Taking back a quiet link's queue at each change of routes would help these two cases, but not a link that goes quiet later. We did not build it.

The excuse asked only that the packet had lain in the router for 20 ms, so it passed any reordering there, such as in the queue of held packets. The wire does tell: a hand-over adds to the record's `waited`, and holding does not.
In both cases A's had risen by 32 to 40 ms and B's by none. The check now asks for that in place of the 20 ms, still only in the lab and within 2 s of a failure of one of that router's links.
A neighbour's restart now counts as such a failure. It did not before, so the eased check failed the second run too. Both captures pass, as did eight more crowded runs.

## Datagrams on an idle link

In 9 s an idle link carries 180 pulses, 9 reports and 18 beats: 207. The limit of 195 dates from before the beats, when a link that blocked all flooding stayed up.

- The pulses, one each way every 100 ms, find a failure as soon as polls do: `Pulses.ShowAFailureOfEitherDirectionAsSoonAsPolls`.
- The reports are the workers' polls every 3 s (F14), which alone find a worker that hangs.
- That leaves 6 datagrams, or one each way every 3 s. `Pulses.DoNotKeepALinkUpThatBlocksFlooding` blocks the other ports in one direction or both, and the link must be down within 3 s.
  So the session would have to end at the very moment when the next beat is due, and every beat that was at all late would take a sound link down.

So 195 in all cannot be had at F14's intervals. With beats every 1.8 s the count is 199. Letting polls stand in for pulses as well would give about 193, but needs a new capability, and workers that keep the control thread's phase. We did not build that for 1.5 datagrams a second.
The test now holds all but the beats to 195 as before, and the beats to exactly their rate, so neither can use the other's slack.
