# The lab played another scenario than was written, or misreported it

**Found by** independent model-run tests of the tools and of the operator's commands.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Churn undid a scenario's lasting cost of 200, after a flap of that link. | Any repair ended any hold. | A link or router is free only when its whole state is ordinary. | `Churn.LeavesALastingChangeAlone…` |
| `lab place` gave 18 Mbit/s for a scenario that overloads to 652, and passed hosts whose ports ran out or overlapped. | It used the base rate, and did not count ports. | It uses the peak, and counts. | `Placement.SaysWhichStatedCapacity…` |
| `lab event drain` did nothing after `plantain undrain`. | The event only rewrote a setting that had not changed. | A standing lab also sends the command. | `test_an_event_takes_effect…` |
| With that fix, an `undrain` of a stopped or paused router was lost. | The command had stored the drain, and its undoing was sent only to a running router. | Commands wait for the restart or resume. | `test_an_undrain_reaches…` |
| Repairs were charged with packets sent up to 1.8 s before them. | A packet that was held and then dropped was dated by its drop. | After a wait of over 250 ms it is dated by the wait's start. | `Outage.OfAPacketThatIsDropped…` |
| The documented Wireshark filter hid up to three quarters of downgrades. | In Wireshark 4, `!=` means that all of a frame's values differ. | `> 0`. | None; tried on a capture of 806. |

**Cost.** Random schedules draw their stalls as churn, so some seeds now get other stalls, and none on a link that was left at another cost or drained after a flap.
