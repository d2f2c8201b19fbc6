# Stalling hosts took a nearly full link's room

**Found by** a test of [queues that drop with room](bug-queues-drop-with-room.md). A link of 10 Mbit/s is offered 91% with its headers, and each host stalls five times a second for up to 60 ms.

**Causes.** While the sender stalls, the line carries only what the underlay has queued. While the *receiver* stalls the line could go on, but the sender took the link for quiet and held its data back.
And making up for 10 ms at once overflowed a short queue, which got a sound link graded lossy.

Packets lost in eight runs of 15 s, in virtual time:

| | Underlay's queue of 50 ms | Of 10 ms | Of 10 ms, at 86% | Graded, of 24 runs with 10 ms |
| --- | --- | --- | --- | --- |
| Before | 5,937 | 7,703 | 1,274 | 24 |
| Make up for 20 ms | 983 | 12,646 | 4,995 | 12 |
| A backlog goes on while the link is only quiet | 709 | 7,438 | 1,179 | 21 |
| That, and make up for 40 ms | 0 | 11,651 | 4,332 | 11 |
| That, and 5 to 20 ms, by whether the link has lately needed repairs (chosen) | 0 | 4,041 | 177 | 0 |

Voice's delay at p90 rose from 42 to 48 ms with the longer queue, and fell from 77 to 43 with the shorter.

**A wrong step.** Going on behind a *learnt* pace made a delay that wavers look like a queue: 29 of 200 links with room lost packets, against 21. So it applies only behind `capacity_mbps`.

**Left.** With a queue much shorter than the stalls, the sender's stalls take their time from the link. No sender can help that.

**Tests.** `Rate.LeavesRoomOnHostsThatKeepStalling`, `Rate.StillLeavesTooLittleRoomOnStallingHostsWithNoQueue`.
