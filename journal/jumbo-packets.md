# Jumbo packets

**Problem.** A private line of 1,500 bytes by VXLAN needs 1,550, and 0.8.0 carried 1,500. Raising the constants alone corrupts payloads, since a piece's offset in its record had 12 bits.

## The place of a piece

A record of 10,800 bytes in datagrams of 512 needs 14 bits for `continued`, 14 for `offset` and 5 for `back`: 33, in a field of 32. These were weighed on paper, and only the last was built.

| Option | Cost |
| --- | --- |
| A longer prefix where both ends can read it | Two layouts on the hottest path, and two bytes of every datagram. |
| 13 bits for `continued`, with one value for "all of it" | On a link of 9,000 bytes some datagrams must end early, and a short one ends a segmented send. |
| No datagram under 768 bytes | A link that drops large datagrams could carry no jumbo. |
| Use that the three are not independent | None. A piece that is 16 datagrams back has under 4,096 bytes, so the spare value of `continued`'s high bits carries `back`'s fifth. Small records are written as before. |

## Who says "too big"

The ingress alone cannot: after a reload, or when a router of 0.8.0 joins, its table is late by one flood. A jumbo sent to 0.8.0 makes it discard the rest of the datagram, with other customers' packets.
So every router checks packets over 1,500 bytes against the next session's capabilities. A limit for each path was not built, since any router can come to lie on a packet's way.

## A wrong guess

Keeping every incomplete record for the 24 datagrams that a jumbo may span made the loss of a small one count later, which a test caught. A record is now kept for as many as its own size can span.
Its buffer grows to that size too, or a lossy link of small packets would have needed 3.5 times the memory.
