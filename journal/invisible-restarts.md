# Restarts that customers do not see

## The problem

A model-run trial restarted a single-homed edge while its customer was being connected to. Far routers answered "network unreachable", so 58 of 4,500 connections failed outright.
The restart also lost the device's queue and the memory of deliveries. For want of that memory the next life [refused honest packets](bug-restart-forgets-deliveries.md) for a second, and still delivered some twice.

## What was built

| Step | Mends |
| --- | --- |
| No ICMP error for a router that is starting, expected or stopped | The refused connections |
| Packets for an expected router wait, at their ingress or where their way ends | Loss towards the customer |
| A keeper process holds the device open, and the old life stops reading it at its goodbye | Loss from the customer |
| The memory lies in a file in memory, which the keeper holds too | Copies, and the second of refusals |
| A neighbour's hello says that the link has been down for 2 s | The second of refusals after a slow restart or a reboot, when there is no keeper to ask |
| The old life delivers for its longest round trip and 25 ms, and no less than the 50 ms that it did | Loss on links of over 50 ms |

## Figures

Three routers in a line, 1,000 packets a second each way, on three cores that a build and other tests were using. Each cell has three runs, and the two releases ran one after the other. The steps were not measured apart, except the last, whose test fails without it.

| Packets lost | 0.10.0 | Now |
| --- | --- | --- |
| SIGTERM, outwards | 132, 229, 209 | 0, 0, 0 |
| SIGTERM, inwards | 178, 250, 226 | 0, 0, 0 |
| The same inwards, over two links with round trips of 20 ms | 154, 173, 155 | 0, 0, 0 |
| SIGKILL, outwards | 365, 188, 169 | 0, 0, 0 |
| SIGKILL, inwards | 380, 205, 170 | 25, 35, 15 |
| ICMP errors at a restart | 22 to 70 | 0 |

The packets that were lost now come late: by up to 112 to 158 ms after SIGTERM, and 38 to 91 ms after SIGKILL. What a crash loses had been sent on its links, and may not be sent again without proof that it was refused.

## Who keeps the descriptors

| Option | Outcome |
| --- | --- |
| systemd's store of descriptors | Given up on paper. It needs a second mechanism for other managers. It also holds the device for as long as starts keep failing, and 0.10.0 could then never open it. |
| The router executes its new program | Given up on paper. It serves no crash, and no plain stop and start. |
| A file under `/run` for the memory | Given up on paper. A full file system ends the router with SIGBUS, a disk under it stalls the workers, and it keeps no device. |
| A keeper process | Kept. One mechanism serves every case, and it ends by itself. The unit needs `KillMode=process`. |
| Handing over sessions too | Given up on paper. It would end the delay, but a stale copy repeats nonces, so it can never serve a crash. |

The keeper's abstract socket is named for the device, so a new `id` or `listen` still finds it. Each end checks the other's user.

**The memory's layout** is now an interface between releases. A file with another layout number is not used, which costs what a lost memory does. Every write to it was already one atomic word, so a crash needs no repair.
Writing it out at a stop would have served no crash, and a log beside private tables would have cost each packet a store and each start a replay.

Linux gives a shared file no huge pages by default, so large tables ask for them with `MADV_COLLAPSE`. At 3 million deliveries a second, three alternating runs took 92 to 110 ns a packet, against 107 to 111 in private memory.
The longest pause, as a table grew, was 22 ms against 5 to 10; one run of each had 200 to 320 ms, on a shared machine.

**The device's queue** holds packets of unknown age, and one of them may be a return that its egress has forgotten. So the file also says until when the last life had read, and the usual rule drops what may have waited 0.9 s.

## Wrong guesses

- **That every device should be kept.** Two tests set a device's address after each start, as 0.10.0's docs allow, and failed on the address that was still there. A device that the router makes is now kept only with `[capture]`.
- **That holding at the ingress is enough.** It hears the goodbye last. Behind 20 ms, 0.10.0 dropped 18 to 29 packets in transit, so those wait too.
- **That a router which can be reached is ready.** One that reads its prefixes from the kernel dropped 100 released packets as not its own. They now wait until it has read them.
- **That what has waited may go wherever a new packet would.** When an owner was given up, its held packets would have gone to a default route in one burst. They are dropped.

## Two later faults

- **A frozen keeper** held the device, and no next life could start. That life now kills a keeper that has not answered in a second. Linux names as a client's peer the process that last listened, which was the router, so the keeper listens again. Waking it would do for a signal, but not for a frozen cgroup.
- **"It is malformed"** was logged at most quick restarts. The first guess was the veil on a session's first items. In fact the socket for pulses is bound before the workers', and until then gets all that neighbours still send to the last life. Such data now counts as of an earlier session.

## Left

- If the keeper is killed with the router, or the last life was 0.10.0's, the old refusal applies, with its gap: a copy that enters by an owner of its source is delivered. Closing that needs [a second of total loss](bug-waits-on-the-way-back.md).
- Each worker holds 8 MiB, which is 100 ms of 670 Mbit/s, and the device 2,000 frames, which must last for the old life's 50 ms and the start. A busier edge loses the rest, silently.
- The access port's socket is not kept. Routers of 0.10.0 hold nothing, and still answer "unreachable".
- A router that has stopped for good is never called unreachable, since nobody can tell it from a slow restart.

## Under the packaged unit

`tests/system/service` now restarts the booted service amid 800 pings from its own host. All were answered, and the device kept its index, both at `systemctl restart` and at a kill of the router alone (one run each).
Its check that a killed service's routes are flushed was stale, since routes now outlast a crash on purpose, and is gone.
With `KillMode=control-group` the new check fails.

## A queue that was dropped as `no_prefix`

On a busy host, the test of a planned restart lost the whole queue of the device, 131 packets. The new life's wait ends once it reaches its neighbours, and their prefixes enter its table a slice later.
A worker that read the queue between the two found no owner, and so neither held the packets nor spared their senders an ICMP error. An address that a newcomer may own now counts as `restarting`, and waits.
