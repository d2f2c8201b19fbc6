# A shrunken link is kept for load that runs the other way

- **Found by** an independent model-run test of the links. **Open;** 0.7.0 stays on the link too.
- **How it showed.** A link at a tenth of its capacity went on losing 77%. Its way round was empty, but 87% full in the other direction.
- **Cause.** A link is costed out both ways, so a price in either direction makes its way round busy.
- **Not fixed, and no fix was tried.** Ignoring that direction would move the link's returning traffic to where there is no room. Costing out one direction would disagree with 0.7.0's routes.
- **Test.** `WaysRound.StillCountsLoadInTheOtherDirection`.

**Since 0.9.0** this is [done another way](leaving-a-link.md).
