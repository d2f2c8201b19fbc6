# Hand-edited maps lost links and values in silence

**Found by** an independent model-run test of the tools: 8 of 8 slips were misread, with exit 0.

**Cause.** igraph and our GraphML reader passed over whatever was not where they looked, and one spelling of each attribute was chosen for a whole file.

**Fix.** A GML file is proofread first: keys get their usual case, and a node or edge out of place, a misspelt `edge`, a second graph or any kind of
`directed` is refused with its line. GraphML refuses the same, and hyperedges. A key with no name or no declaration is known by its id.

**Decision.** One attribute in two spellings draws a notice, not an error: such maps used to load, and still give the same values.

**Tests.** `TopologyFile.OneFileMayMixCases`, `AGraphMlKeyWithNoName…` and `WhatWouldBePassedOver…`. The public map collections were not at hand.
**Cost.** A map that was read in part is now refused.
