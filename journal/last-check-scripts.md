# The last check of 0.11.0: old faults, upgrades and users' files

An independent model-run check, by one who wrote none of the release. It ran on 09672de0, built with its invariants on, beside a release
build of 0.10.0 (0e9c1ae3). It had four cores of a busy virtual machine.

## The scripts of earlier faults

311 scripts reproduce the faults of earlier releases on real routers. They are not the project's tests, and were written for four cores each.
Here five ran at a time, which can fail a sound router. Most that did not hold then ran again one at a time, and on 0.10.0 if they still failed.
A build or another script sometimes ran beside those too.

At first 270 held, 25 failed and 16 could not run. The scripts for borders took this release's recipe from the guide.

| Scripts | Verdict |
| --- | --- |
| 6 that set up a 0.10.0 border, and 1 whose link crosses a relay | They hold with the changelog's steps applied. One of them showed K90 in one run of three. |
| 3 that need releases before 0.10.0, and 1 that needs another intel-ipsec-mb | Not run. |
| 1 that gives 900,000 prefixes 20 s to cross 1 Mbit/s | It cannot run since flooding is paced, and could not on 0.10.0. |
| 9 that held when run alone | They lacked CPU. One showed 0.6% of a fast flow reordered by helping workers when crowded, and 3 packets of 540,000 alone. |
| A large table that floods beside data | **A fault, of 0.10.0 too. [Mended](bug-flooding-overruns-slow-link.md).** |
| 4 accepted limits: sources, rings of legacy routers, a full legacy link, cuts on a ring | As on 0.10.0, by its record. |
| 15 others | Known issues or limits, below. |

| Subject | 0.11.0 | 0.10.0 | |
| --- | --- | --- | --- |
| A sudden queue of 2 s takes a link down | 2 of 2 networks | 0 of 2 | **Worse.** K36, probably the price of withdrawing a silent link within 1.6 s |
| A full link with 3% loss stays `up` | 8 of 8 | 1 of 8 | **Worse.** K41, and slight loss is no longer advertised |
| Three ways at 96%, lost after 2 s | 2.6% | 0.2% | **Worse** in this one run. K21 |
| A small excess on 1 Mbit/s | 1 of 8, 1.5% lost | 3 of 8, 0.2% | K21 |
| Bursts of loss on 1 Mbit/s, alone and eight at once | 4.7%; 6 to 12% | 0.7%; 9 to 16% | K31, which said 4% |
| A mended link goes on dropping | 1 of 18 | 1 of 6 | K32 |
| A restart behind a long, lossy link takes over 2 s | 2 of 40 | 1 of 40 | K58 |
| Twelve routers on one core, lost of 2,800 after an overload | 97 | 585 | K18; the core was too slow for its steady load |
| 588 overlapping changes in 40 s, lost of 320,000 | 127 | 118 | A documented limit |
| Dense stalls, packets reordered | 1 | 2 | No worse |
| A slow, long link; a policer's bucket; last resorts; a stalling sender; tightly packed large flows | They failed | Not run | K33, K42, K52, K19, K25 |

Sixteen saved schedules were replayed. The one that broke promise 2 on 0.10.0 holds, three break recovery on both releases, and twelve hold on both.
The 420-router schedule that once broke promise 2 held promises 1 and 2 in the simulator, at a tenth of its traffic. Five scenarios that try to fool
the checker got the same verdicts from both releases. Of 1,000 fresh random schedules, 4 broke recovery, against 0.10.0's 3.

## Upgrading and going back

**Five routers** in network namespaces had link keys in mid-roll, encrypted and standby links, several workers and a legacy router. They carried
about 450 UDP packets a second of both IP versions, and TCP. One had a rollback in force, one a commit open, one a commit confirmed, and two were drained.
They went to 0.11.0 and back one at a time, and three went forward again, with new commits before each pass.

- Every drain, rollback and confirmed setting survived, and the open commit rolled back, as at any restart.
- A transit router's change lost nothing, and nothing was delivered twice. A single-homed customer lost 30 to 41 packets at its router's upgrade, and about
  500 in the second's wait that going back needs.
- Each release's `plantain show` read the other's router.
- The generator finished 0.10.0's key roll, and restored a removed link and router with their hand-made settings. So did 0.10.0 after it.
- A run that 0.10.0 saved got the same verdict and counts. Only its lateness differs, as the changelog says. 120 older scenarios were read.

**Three borders** of the guide's example were converted and taken back under traffic, twice with BIRD and twice with FRR.

- **Going back broke BGP.** A stopped border leaves `unreachable` routes to the others' loopbacks, and the guide's commands kept them. Under 0.10.0, BIRD's
  iBGP then never came up, and with FRR a cut-off border's traffic did not move. The commands now flush them, and every route and rule ended as it had begun.
  The test in `test_going_back.py` failed first.
- The guide never removed the default routes that its first step adds. Now it does; that step was not run.
- Where another way existed, a shut session lost up to 6 of 150 packets. One FRR border's return to 0.10.0 lost 0.5 s of its customer's traffic, untraced.
  A border that has just gone back logs two packets as `malformed_record`, probably pairs' notes that were sent before its release was known.

## Users' files

Ten sample files were written again in 229 ways, as Windows, editors and people save them: a router's file, an inventory, a scenario, four formats of
topology, demands, weights and a list of routers. None was misread, and none crashed a program. One ordinary form is refused: a router's name whose accents
are separate characters in the inventory but not in the map. The message lists the expected name, which looks the same. It was left so, since names are compared as bytes.

## Again on the merged router

On 9f930504, before the last changes to links, such as the removal of the rule for a starved neighbour, 102 of the scripts ran again, four at a time beside the upgrades: borders, hosts, packets, the edge, links and the oldest faults. 98 held, and one is the accepted
limit on sources. The other three then held alone.

| Script | When crowded | Side by side with 0.10.0 |
| --- | --- | --- |
| A fast flow through helping workers | 1.9% reordered, while its egress's socket overflowed | 3.2% and 0, against 1.2% and 0 |
| Datagrams beside one that is too big | 1 of 500 lost, as was 0.8% of the other traffic | None lost in two runs of each |
| A large table beside data | None lost during the flood. At 11 s the link was called degraded, and lost 227 packets. That is like K42, but was not traced. | None lost in four runs; 0.10.0 lost a quarter in two of four |

The five routers' upgrade and return, BIRD's borders and the users' files gave the same verdicts as before. Single-homed customers lost 42 to 51 packets at
the upgrade, and 448 to 580 going back. Two saved schedules still break recovery, and fourteen hold.

## Not run

The other 209 scripts and FRR's borders' return on the merged router, among them those of keys, operators, stock routers, overload and most known issues. On either commit: the 420-router schedule on real routers; the scripts' controls; an upgrade under systemd, or among stock routers; and a second run of most scripts that held.
