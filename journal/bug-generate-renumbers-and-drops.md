# Regenerating renumbered a link, deleted a port and left a prefix behind

**Found by** independent model-run tests of a carrier's deployment and of the operator's tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Removing the first of two parallel links gave the second its ports: 2,560 of 3,224 packets were lost between the two reloads. | Links were matched by their order alone. | `parallel_links.cpp` knows a link by its addresses and interfaces, then, if links came or went, by costs and capacity, and last by order. If nothing tells which of two different ports went, the run is refused. |
| A port added by hand under the number of a link that was gone was deleted. | Only the number was checked. | A port that is to go, or that its neighbour lacks, must lead where the numbering says. |
| A prefix moved in the inventory stayed at its old owner too. | An absent `prefixes` means "keep". | Refused, unless the old owner's `prefixes` are listed. Two owners may be meant, so nothing is guessed. |
| After an interrupt, every run with the same process id failed. | The draft was named after the thread, and opened exclusively. | A random name. |
| By reading: a power cut could lose the key or the numbering. | Nothing was synced. | Each file and its folder are, in the order of writing. The lab's own files are not, since that would delay its events. |

**Wrong guess.** Recognising links once is not enough. After a link was put in front of two others, the next run, with no edit, matched
by order again and renumbered all three. The numbering now lists parallel links in the topology's order, which is also how 0.7.0 reads it.

**A regression**, found by an independent model-run test of these fixes: a retired router with link addresses was refused on its return, since its neighbours'
files no longer said which addresses its links had. `ARetiredRouterWithLinkAddresses…` shows it.

**Tests.** `Generate.ALinkKeepsItsPorts…`, `ParallelLinksAreKnownByTheirCosts…`, `RemovingOneOfTwoLinks…`, `APortAddedByHand…`,
`APrefixGetsASecondOwner…` and `TheDraftOfARun…`. No test cuts the power.

**Cost.** Two syncs a file, 0.7 ms each on the test machine. Two edits that used to be guessed at are now refused.

## Routers that return, and keys that are kept elsewhere

**Found by** independent model-run tests of the operator's tools.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A retired router returned with a prefix that had since moved, and took its packets. | Only prefixes that moved in the same run were checked. | All of a returning router's are. | `ARetiredRouterDoesNotTakeBack…` |
| It returned with keys that no router accepted any more. | Only new routers got the keys in use. | So does it. Where its key file would have to give way to inline keys, the run is refused. | `ARetiredRouterReturnsWithTheKeys…` |
| A `key_file` that only the router had stopped every run. | Reading a configuration read its keys. | They are read only if they can be. A new router names the same file, and no key is drawn. | `AKeyFileThatOnlyTheRoutersHave…` |

**A first version** let a router keep any keys that the others accepted. An independent model-run review found that one added in the first step of a roll was then cut off by the second.
`ARouterThatIsAddedDuringAKeyRoll…` shows it.
