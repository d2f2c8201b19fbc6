# Advertising only what the host can deliver

## The problem

With its TUN device deleted, 0.6.0 kept its prefixes and dropped everything for them, though a second router owned them too. A dual-homed
customer whose circuit failed was lost for good, since prefixes came only from the file.

## The device

Netlink cannot judge it: a device that is moved to another namespace, as the lab does, looks deleted and still works. Its queue can. `poll`
gives an error once the device is gone, and says "writable" exactly while it is up, wherever it is and without privileges. Nothing wakes a
poller when it goes down, so a thread looks every 40 ms.

A device that is down is left down: someone meant that. A deleted one is made again after a second, and its prefixes return with it.
Its addresses and routes do not, and the log says so. Restoring them was rejected because it would fight whatever manages the host's network.
A device made beforehand with `ip tuntap` keeps them across the router's restarts.

What it cost elsewhere: moving a device takes it down for a moment, so `lab up` returned while a host's prefixes were withdrawn, and a first
ping failed. The lab now waits for `prefixes_withheld` to clear.

## The library

The first version used libmnl. Debian ships no archive of it, so `make dist` could not have linked. libnl's core has one. libnl-route's
cache was not used, since it too must be told when the kernel removes routes in silence.

## Following a table

This is the first design. [Its readings lost routes](bug-ipv6-routes-lost-at-a-reading.md), and it was replaced.

Notices alone are not enough. The kernel removes IPv4 routes without one when an interface goes down, an address goes, or a next hop object
loses its carrier, and it may hold back a carrier's notice for a second. So the router keeps a copy of the table and applies route notices to it.
It withdraws from the copy as soon as a carrier is lost, asks every 40 ms about the carriers that may be reported late, and reads routes again
when in doubt. An overflow is one more doubt. All of this has its own thread, because a netlink request can wait for a kernel lock.

Milliseconds from the end of the `ip` command until a neighbour's `show flow` changes, six times each, on a heavily loaded machine:

| Other routes in the table | Read again | Route added | Removed | Carrier lost | Carrier back |
| --- | --- | --- | --- | --- | --- |
| 0 | everything | 3-11 | 3-11 | 2-11 | 3-11 |
| 200,000 | everything | 1-7 | 2-8 | 2-18 | 403-563 |
| 0 | that interface's routes | 3-29 | 3-30 | 2-21 | 4-10 |
| 200,000 | that interface's routes | 5-18 | 5-17 | 3-48 | 41-196 |

The second way is in use. A returning carrier waits for the read, since its routes may have gone meanwhile, and the kernel still walks the
whole table to answer. An overflow, a change of IPv4 address or next hop object, and a used interface that is shut down still read everything,
and other changes wait for that.
