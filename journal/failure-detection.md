# One stage of failure detection, or two

## The problem

For a silent failure, detection is most of the outage: 45 to 60 ms of a median of 56. A short timeout
is only safe if a false alarm is harmless, and on a crowded machine there are false alarms.

## Options

One stage withdraws the link and its session on a timeout. Two stages first cost the link out and keep
it, and withdraw it much later. Both are the same code: `dead_ms = suspect_ms` gives one stage, so
[experiments/one-stage-detection](../experiments/one-stage-detection/README.md) is only a command.

Corvel on an otherwise idle 32-core EPYC, on commit `66eb812`, with patience (below) and the stand-in thread.
Three seeds of each, in turn, with 30 isolated cuts and 25 to 30 told failures in all. Times are in ms.

| Cores, packets/s | Timers | Runs that held | Cut, median / worst | Told, median / worst | Undelivered | Withdrawn, costed out |
| --- | --- | --- | --- | --- | --- | --- |
| 32, 500,000 | two stages, 45 and 800 | 3 | 56 / 138 | 4 / 52 | 0.035% | 0, 0 |
| | one stage, 45 | 3 | 56 / 90 | 4 / 31 | 0.034% | 0, 0 |
| | one stage, 200 | 3 | 224 / 250 | 6 / 42 | 0.12% | 0, 0 |
| 8, 200,000 | two stages | 2; seed 3 broke a promise | 214 / 1,406 | 24 / 532 | 1.3% | 0, 0 |
| | one stage, 45 | 0: none ended in 48 s | | | | |
| | one stage, 200 | 2; seed 3 was not judged | 327 / 3,896 | 251 / 4,620 | 10% | 0, 0 |

With CPU to spare, one stage at 45 ms is as good as two, and its worst cut is shorter, since it has no patience to
unlearn. Without, it does not get through a run that takes the others under 40 s: each false alarm costs a handshake and
a summary. One stage at 200 ms is four times as slow when roomy, and when crowded it lost eight times as much, though it
raised no false alarm either; a `dead_ms` of 200 also makes quiet links beat every 25 ms, not 60. So two stages. Eight cores are 52
routers each, about twice what the lab's `--fit` allows at these timers, and two stages are at their limit there.

Earlier single runs on a shared machine, before the stand-in, showed what patience buys: on 6 cores it cut the healthy
links withdrawn from 290 to 4, and those costed out from 21,740 to 1,352.

## The wrong guess: "a false alarm is harmless"

One is: the link still carries what is sent to it, and the previous port catches packets that are turned
back. Thousands are not. Each is two advertisements flooded to 420 routers, about 0.2 s of CPU, which
makes every control thread later and causes the next. `scenarios/faults.toml` showed it on 20 cores: a
burst of link-ups lit it in half of the seeds, flips rose from 64 to 1,200 a second within 2 s, and in two
the network had not recovered 10 s after the last event. Our first patience, per link, capped at 135 ms
and blind to longer silences, stopped learning exactly when it was needed.

Now a silence that hid no lost beat triples the allowance at most, each repeat may triple it again, up to
400 ms, and the router's own lateness counts for all of its links. The same seeds then passed.

It was still not enough. With 1,260 routers on 57 two-core machines, 296 real changes drew 2,913 false
alarms, and recovery took 2.9 s. Two flaws: a link learned only if a *beat* ended its silence, and in a
storm it is flooding that ends it; and that is about one alarm for every two link ends, so most were a link's
first. Lateness is now measured from beat to beat, and every router learns from the brief suspicions that it
sees in others' advertisements. That was not enough either: see [stand-in.md](stand-in.md).

We also had the memory wrong in the other direction. At a flat 10 s, lateness during start-up doubled the
detection time of the first cuts (about 90 ms). It is now 2 s for each incident, up to 10.

## Patience adds up

One simulated schedule in about 50,000 (seed 4046380) used a failed link 70 ms past the 2 s. The link was a router's last, and cut one way. Its
receiver was patient, and only said that it was deaf once it had costed the link out. The sender's 800 ms began then, and it stalled so often that
forgiving its own lateness added 670 ms. The receiver had given up a second earlier, and had nobody to tell. Now it says that it is deaf after the
plain 45 ms, and says goodbye when it gives up. The first is there for a goodbye that is lost.

## A hub that drowned in beats

One schedule in 100,000 (seed 4080086) downgraded a packet in a stable network. A 100-port hub with an MTU of 9,000 and stock socket buffers
had restarted, so all its sessions began together, and every 240 ms all its neighbours sent their full-size beats together: 900 kB into 426.
The socket dropped 1,425 datagrams in 9 s, and now and then three in a row were one link's.

| | Dropped | Healthy links costed out |
| --- | --- | --- |
| Before | 1,425 | 4 |
| An overflow of the beat socket teaches patience | 1,593 | 0 |
| And neighbours take turns, by the hub's port number | 96 | 0 |

The first fix alone passes, but would leave that hub slow to find cuts for ever, and blind to lossy links, since loss is not counted
while its own sockets overflow. The second alone would leave 255 ports, or junk, to do the same again. Only the beat socket counts: a router
whose data socket overflows must still find a cut at once.

## What it costs

On a machine that really is late, a real cut is found later, in up to 400 ms. A router that is paused twice
within 2 s is found in 135 ms the second time. On a quiet 32-core machine no run has costed out a healthy link
at 50 changes a second or fewer.
