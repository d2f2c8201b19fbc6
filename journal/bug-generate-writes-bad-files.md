# `config generate` could not write some settings, and lost a returning link's

- **Found by** an independent model-run test of the operator's tools.
- **It showed** as unloadable files for `key_ids` in `ends`, refusals for `capacity_mbps = 0` and for `key_file` with `--link-keys`, and a link that came back from retirement without its `encrypt`.
- **Cause.** The first three were cases that the editor lacked. Nothing kept a neighbour's port to a retired router.
- **Fix.** Equal `key_ids` at both ends are the link's, and an id with no key is refused. Such ports are kept in `ID.removed-ports`.
- **Tests.** `KeyHistory`.
- **Cost.** None for routers.

An independent model-run test of the first fix found that a kept port was never forgotten, and could bring an old drain back. It is now forgotten once it has returned.
