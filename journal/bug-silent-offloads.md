# A link that drops segmented sends without a word

**The problem.** A filter that drops whatever is over 1,500 bytes on a veth stands for a driver, hypervisor or policer that loses a segmentation burst. The sender fell back only on an errno.
Polls and lone datagrams passed, so the link stayed up, and repairs left in bursts too: 17 to 42% of 32 Mbit/s was lost for good.

| Option | Outcome |
| --- | --- |
| Infer losses in the socket layer, from counters that repeat | Given up on paper. It sees no successes, and the simulator could not test it |
| Use bursts until they fail five rounds running | Kept for a link that turns bad. By itself, every session would begin with five rounds of nearly total loss, and so would every retry |
| Also try each size once before using it | Chosen. A link that is bad from the start loses no packet and gets no grade. A sound one reaches 64 datagrams in six round trips |

The witness of a burst is its second datagram. The first survives some faults, and the last is what a short queue drops, which would turn the offload off on every full link.
Sizes, and not one switch, are kept because some drivers fail only above a length; the same rule then finds the largest that passes, to within a factor of two.

A burst is cut into parts after it is taken from its queue, so pacing and the turns of classes do not change.

**A wrong guess.** Links with 30 ms of delay were costed out in the new test, and trials' losses were blamed. The cause was the test's own jump in delay.
Leaving those losses out of the link's figures was built, and removed: the tests pass without it, and it changed what a heavily lossy link concludes about its rate.

**What is left.** An independent model-run test dropped only every second burst. The offload then stays in use, since bursts of that size do arrive. Repair hid the loss from UDP and TCP, and the link was graded lossy, which it is.
