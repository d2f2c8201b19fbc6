# `config generate` swapped a region's keys, or left a link on the network's

- **Found by** an independent model-run test of the operator's tools.
- **It showed** when a repeated run gave a router another region's secret. `--link-keys` also passed over a link with `key_ids = [1]`, and two runs at once gave a link's ends different secrets.
- **Cause.** A router with a file of its own had forgotten its earlier `key_file`. Any named key counted as a link's own. Nothing locked the folder.
- **Fix.** The key file names its source in a comment, which older routers can read past. Without one, a router follows the others only if they agree and it has one of their keys. A link with only shared keys gets a new one. Runs lock the folder. `config check` compares all keys that both ends name, and routers with `[igp]`.
- **Tests.** `KeyHistory`.
- **Cost.** Routers with their own files no longer follow the others to another key file by themselves.

An independent model-run test of the first fix found that a replaced `network.keys` did not reach 0.9.0's key files. Where the folder has no other shared file it now does, and the source is noted as soon as it is known.
