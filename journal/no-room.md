# A router with no room for the network's prefixes, or for its own files

**The problem.** Under `RLIMIT_DATA`, a neighbour's 500,000 prefixes ended a router with `std::bad_alloc`. So did a dry run of a million, in 7 of 8 lives:
the reloader caught its own failure, but any thread that allocated in that moment did not. A refused reload kept 170 MiB resident.

## Prefixes

[An earlier try](bug-short-of-memory-aborts.md) only skipped the parts. The router then sent their packets to a default route's owner, and so would any router that hears of them only through it.

| Option | Verdict |
| --- | --- |
| Withdraw all links, and wait | Right, but no better for traffic than ending. Not built. |
| Drain, as IS-IS's overload bit does | A drained router is still the last resort, so those behind it choose wrong exits for good. Not built. |
| Flood "I lack this owner" | Routers of 0.10.0 would not understand it. Not built. |
| Treat the owner as a newcomer, and cut only the neighbours that lack the parts too | Chosen (rule F15). It needs nothing new on the wire. |

The topology cannot say who lacks them, since two routers that are both short may form the cut. A neighbour that has a part offers it again, so offers are the evidence.

A million IPv4 prefixes take 21 MiB, and IPv6 ones 34. The router asks for 27 bytes a prefix and 8 MiB beyond that: while an owner lacks parts, all that it withdraws is listed until its generation adds up.
A first guess of 64 bytes refused a million IPv4 prefixes with 60 MiB to spare. Small networks never ask, since the first 16,384 are free.

**Wrong guesses.** Empty parts were taken to cost nothing. The 18,000 that a withdrawn table leaves take 3 MiB, and ended a router with nothing to spare.
And a limit that is lowered to what a router already uses leaves it no room even to refuse, so it now keeps 4 MiB of address space, which the first failed allocation gets.

**Found by an independent model-run check.** Only equal digests ended a lack, and they never come beside a neighbour that is short too. A router that had room again then cut all its sound links, for as long as that lasted.
It now also remembers which parts it refused. And it went on counting on room that it had once been granted, after the table had shrunk.

**Cost.** A limit within 35 MiB of what a million prefixes need now refuses some of them, where they just fitted. Neighbours send the missing parts again and again. Those behind the router can choose a shorter prefix until they are cut.

That took 2 to 4 s at first, since a round had to be long enough for a slow neighbour to offer the *newest* part. But any newer offer shows that a neighbour is not cut off, and news is offered at once. So a round is 0.5 s, and spares a neighbour that has advanced in it.
Equal digests would be quicker evidence still, but say nothing of a neighbour that holds more than this router and has only later lost its way round.

## Files

Each large step asks first: reading the text, parsing it, listing changes, advertising. The parser's need is counted from the text's punctuation. A factor on the file's size would have to fit a list of digits, at 40 times, and so refuse prefixes, at 7.
Prefixes are now read without a handle for each, so a million peak at 134 MiB. The first estimate for them was 268, and refused what 0.10.0 took.

A check on writing out the configuration at first made `confirm` fail, since that hashes it. The hash is now taken piece by piece.

Parsing in a child process was not built. It would also return the address space, of which glibc keeps about 90 MiB in the reloader's arena after such a file. Resident memory does return. But the result would need a format of its own, and a real reload needs the memory anyway.

**Left.** A cgroup's limit is not seen. A kernel table that a router reads for itself is not held to the limit. A router that took a million prefixes and gave them up stays at 56 to 68 MiB.

**Tests.** `ShortOfMemory.*`, and `test_short_of_memory.py`.
