# One command on each host

## The problem

A run on many machines took four things of the user's own: a script to agree on time 0, a guess at how long the cold start would take, a way to copy
every host's folder, and a file that said when each host had been killed, frozen or cut off. Each had cost us runs. Two had hosts whose traces were never gathered,
one had not converged by its time 0, and one verdict hung on when exactly a partition had ended ([many-machines.md](many-machines.md)).

## Starting and gathering

These were weighed on paper.

| Option | |
| --- | --- |
| A coordinator that logs in to each host | Needs credentials, and runs commands that come over the network. |
| Hosts push their traces to host 0 | One that has been acknowledged exits, so its traces die with host 0's disk. Host 0 must also take whatever it is sent. |
| **Host 0 fetches, and hosts keep their traces on offer until they hear the verdict** | Chosen. A question names one of three files by number, and an answer holds 256 KiB. |

The server is the one behind the control socket, and the client is Asio's stream. Messages have fixed sizes and a tag, whose key follows from the first routing key,
the release, the scenario and the list. So a host with another scenario is simply not heard, and the error can only list what may differ.

Time 0 comes about 2 s after the last host has converged. Any lab that knows it tells it, so a host 0 with an empty disk learns it as the others do.
Nobody asks anything during the run.

## Finding the faults

Labs whose routers are neighbours exchange a pulse every 25 ms, and each keeps the spans in which it heard each other. Routers' own verdicts could not serve,
since a router that withdrew a healthy link would excuse itself. A silence must last 1 s, or 40 pulses: an underlay that routers overload loses some, but not all.
A lab that is started again says so in its pulses, so a power cut of any length is found.

A partition becomes an event on each link between the two hosts. Sides would not do, since a real partition does not end everywhere at once.

The traces of a lab that was cut short are not judged. They are mapped files, so a power cut can take any of their pages, and an old header looks complete.
Missing arrivals would then read as losses. The price is that packets from and to that host go unjudged until it is back. With `--start` they are judged as before.

## What failed

| First version | Found by | Now |
| --- | --- | --- |
| Silences were cut off at the scenario's end, so a partition in the last second was too short to count | The test of gathering through a partition | Pulses count until the sinks close |
| A host 0 that came back to its finished folder knew no time 0, and a second host that came back waited for it for ever | A test with both faults | Its being finished says that the run is over |
| A cut of one way was known only to the host that heard nothing. That host lost power later, and recovery read as broken for 40 destinations | 48 routers on 16 namespaces, with the faults of `bench/hosts/run.py` | A pulse echoes the last one heard, and contact takes both ways |

That run then held, told only of its lossy host. Four power cuts, two freezes and two partitions were made on whole seconds, and the times in its notes are within 10 ms of those
for the starts and 90 ms for the ends. A cut between two hosts that are both lost later still has no witness.

## Judging at full size

No real run has this size yet, so we made up the traces of `hosts/x10-full.toml`, cut to 45 s: 200 hosts, 20 million flows and 103 million packets, of which 4.6 million were traced along their default routes and 197,000 were lost.
On four cores, judging them took 13 s and under 2.3 GB, and packing one host's took 7 s and gave 0.6 MB. The checker needed no change. Those traces held no path IDs and no records of control, which add to all of these.
