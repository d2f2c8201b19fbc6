# A key for each link

**Problem.** In a trial of a leased link, revoking a router took three reloads on every other router, since all had one key.

| Option | Verdict |
| --- | --- |
| A key pair for each router, and neighbours' public keys in the ports | The same gain, but a second kind of key, and hellos that 0.8.0 cannot verify. Not built. |
| Link keys derived from a master key | `config generate` would need no state, but one link could not get a new key by itself, and a stolen router that is put back would get its old ones. |
| `key_ids` on a port, and a key file for each router | Chosen. The wire does not change. |

**Rolling.** The first plan was one flag that takes the next step. A run that is cut short and repeated would then take two steps with no reload between, and links would go down.
So the operator names the step, and each is idempotent. That needs to know which of two keys is the newer: the order in the key file says so. A test repeats each step after undoing one router's file.

A port without `key_ids` still accepts all of its router's keys. Leaving out those that other ports name looked safer, but while a link moves from the network's key to its own, its port names both, and the other ports would lose theirs.

**Result.** Three running routers went from the network's key to link keys and rolled those, in 18 reloads, without losing a packet. Removing the end of the chain changed one other router's files.
