# A link that returned to the map lost its encryption or its key

**Found by** an independent model-run test of the operator's tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Of two parallel links that had left, the encrypted one returned with the other's settings, in plain text. | Links were compared only with ports that the files still had. | Removed ports are compared too. If nothing tells them apart and only some were encrypted, the run is refused. |
| A link with a key of its own returned on the network's. | Removed ports forgot their `key_ids`. | It gets a new secret, under the inventory's ids if those are still free. |
| A new link inherited a dead one's drain. | The dead link's line had been taken out of the numbering, and its number was reused. | Such a port is not recalled. |
| A replacement of `key_ids` that was cut short could not be repeated. | The key files no longer had the keys that the ports named. | Where they have the new ids, it is drawn again. |
| A capacity that moved from the inventory to the map was ignored. | The record took the file's old value for the map's. | It records what the map itself says. |

**Tests.** `Generate.OneOfTwoParallelLinksReturnsWithItsOwnSettings`, `ALinkThatHadItsOwnKeyReturnsWithANewOne` and `AReplacementOfKeysThatWasCutShortCanBeRepeated`, and two in `test_generate.py`.

An independent model-run reading of the fix found four faults in it. Removed ports were not consulted when the twin left in the same run, nor by costs when as many links returned as had left. A new link on a new wire was refused. And a link whose keys are kept outside the folder made every run fail; it now keeps its ids, with a warning.
