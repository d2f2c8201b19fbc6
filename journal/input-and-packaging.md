# Reading users' files, and shipping the programs

## toml++ crashes on some malformed files

A router reads its file again on reload, and a bad file must leave it running. We assumed that a well-kept library
needed no fuzzing and at first fuzzed only our own decoders. A fuzzer for the whole of `load_config` failed within
30 s, and reading toml++ 3.3.0 and trying long keys showed two more faults:

| Input | What happened |
| --- | --- |
| a table header with no key, as `[=` | A failed assertion; in a release build, a false assumption handed to the optimiser. |
| some non-ASCII letters outside quotes | `__builtin_unreachable()` in its test for white space. |
| a key with 300,000 dots | Stack overflow. |

Another library would have meant rewriting the strict reader, with no promise of fewer faults. Instead
`input/toml_library.hpp` redefines two macros and `parse_toml` limits dots. The fuzzer then ran 200,000 inputs clean.

That first limit counted dots between commas without knowing what a string was, so `",".",".",` reset it and overflowed the
stack again. A limit for each key would not have been enough either: 120 nested inline tables, each under a key of 400 dots,
are as deep. And toml++ finds the tables that dotted keys and `[[headers]]` make by a linear search, so 100,000 shallow ones
take quadratic time. The guard now skips strings and comments, and allows 500 key dots and different headers in the whole
file. One number bounds the depth and all those searches, and no file of ours needs ten.

## A value given twice

nlohmann/json, pugixml and igraph all let one of two values win in silence. For JSON, the library's parser callback sees
each key, but at the end of every object it scans the enclosing list, so we extend its SAX builder instead. Looking for the
same fault in GraphML found another: NetworkX declares `weight` once for each type of value, and we read only the last
declaration, so whole-number weights were silently replaced by distances.

## Editing a configuration in place

`config generate` used to load a file, change the settings and write it anew, which lost comments, layout, explicit defaults
and the file's mode, and overwrote a hand-set cost without a word.

| Option | Why not |
| --- | --- |
| Refuse a file that has comments | Operators comment every port, so the command would be useless to them. |
| Write anew and attach comments to the same keys | Guesses what each comment belongs to, and still loses the layout. |
| A generated file included by a hand-written one | A new format, and `interface` and `mtu_bytes` belong inside generated ports. |
| **Replace only the bytes of each changed value** | Chosen. toml++ keeps no comments, but it gives every value's position. |

The edited text is loaded again and must equal what was wanted, or nothing is written. That check caught the one slip that
random edits of six layouts found: a setting inserted at the start of a line that was being commented out.

## A run that is cut short

An interrupted `config generate` had rewritten some files, and the next run listed only the rest. Staging every file and renaming
them with signals held off would still lose the list to `kill -9`, a failed rename or an output that cannot be written.
So the names go into `network.unlisted` before any router's file is touched, and that is deleted once the list is out.

## Arm

The cross-compiled build needed no change. Under qemu-user, 4 of 305 unit tests failed, all of them about sockets: overflow counts,
the path MTU and sharing a port. We suspected the emulator's socket options and not the code, so `tests/system/arm` boots Debian's Arm
kernel for the tests that use sockets, and there they pass. An emulator on x86-64 does not reorder memory as Arm may, and says nothing of speed.

## The unit under systemd

`systemd-analyze` had passed the unit, but booting it (`tests/system/service`) was the first time that anything waited for
it. With `Type=exec`, systemd calls a service started as soon as the program is running: before the configuration has been read and before
the TUN device exists to be given an address. The router now reports when it is ready, and a bad file is not retried.
The run also showed two warnings in the log for every clean stop. The hardening needed no change.

Trying the three-router example under `timeout` showed a worse fault. It signals the process and then its group, and the router
took the second SIGTERM, 0.3 ms later, as an order to skip its drain. Signals within 100 ms now count as one.

## Fuzzers that could not get in

The first advertisement fuzzer ran 7.8 million inputs and found nothing, and it never could have: every mutation
broke the content hash. Correcting the hash in the harness raised its features from 473 to 925. For the same reason the
control and data fuzzers hold the session key and sign what they send, and every fuzzer refuses to start if one of
its seeds is rejected.

## Commands on inputs they were not tuned to

Each command was timed on small and large inputs, on eight cores of a shared machine. `config generate` and `config check`
grew in proportion up to 42,000 routers (3.5 s and 1.8 s) and a million prefixes (1.2 s and 0.9 s). Five cases did not do as well:

| Command | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| `topology info`, 42,000 routers at random | The bound that spares most searches for the diameter spares none where all routers are about as far out. | 64 searches share one pass, on every core. | 26 s | 1.1 s |
| `topology info`, a ring of 64,000 | The same, and searches on a ring share no steps. | Two searches do for a whole chain of routers with two links. A double ring has no chains, and still takes 12 s of CPU. | 13.6 s of CPU | 0.2 s |
| `plan`, Kdl | Sixteen stages searched up to 120,000 pairs each. | See below. | 24 s of CPU | 6 s |
| `plan`, a tree of 10,000 | It searched every pair to learn which have two disjoint paths. | The walk that counts bridges tells that. Each pair that a stage samples is still searched, so a core of 2,500 with 7,500 stubs takes 65 s of CPU. | over 30 s | 2.6 s |
| `show routes`, a million prefixes | The router spelt out every prefix for a table that shows two. | It is told how many are wanted. | 0.76 s | 0.08 s |

A stage of `plan` used to sample its whole answer, and most of the noise came from which sources happened to hang on one
link. That part needs no search, so it is now summed exactly and only the share that legacy routers carry is sampled, from
a twelfth as many pairs. Against exact values for Kdl's random orders (3.13, 12.96, 29.11 and 52.28%), the worst error fell from
0.98 to 0.13 points. The price is that two stages which were exact are now off by 0.01 and 0.13.

## GML through igraph

igraph is the only GML reader in Debian's C and C++ libraries that we found. Its shared library loads 23 others,
among them LAPACK and ICU, which would slow every operator command and rule out a static build. Linking its archive
takes only the reader, and adds no shared library. igraph is under the GPL, which binds `plantain` but not `plantaind`.

## Static or shared

Median of 11 idle routers on the Abilene map, from `smaps_rollup`:

| `plantaind` | private memory | proportional share, 11 routers | file |
| --- | --- | --- | --- |
| shared libraries | 588 KiB | 743 KiB | |
| static PIE | 384 KiB | 945 KiB | 16 MB |

Static linking saves about 200 KiB a router, 5% of what one needs on Corvel. That is too little to give up
Debian's security updates, so the package uses shared libraries and only `make dist` is static. Debian has no archives of
fmt and spdlog, so that build compiles them from their headers.

## Keeping port numbers

`config generate` could have read the old numbers back from the routers' files. But a file forgets a port when its
link is removed, and the next new link would take that number while path IDs that name it may still be in flight or
in a paused router. So the numbers are kept in a file of their own that only grows.
