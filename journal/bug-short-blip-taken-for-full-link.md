# An outage of 22 ms was taken for a full link

**Found by** an independent model-run test against a record of packets.

**How it showed.** Of 200 blips on an unlimited link with four workers, 55 to 67 delayed packets by over 300 ms, and 9 to 13 lost some. On 0.7.0, 15 to 20 and 1 or 2 did.

**Cause.** The blip was too short for a silence, and fell across two rounds. It began a trial at a third of the traffic's rate, and had of course ended by then.

**Fix.** A full link delivers between its losses. Losses with no arrival between the first and the last begin no trial. On real routers none of 200 blips then delayed packets so, or lost any.

**Test.** `Rate.AnOutageTooShortForASilenceIsNoFullLink`. **Cost.** A queue that overflows only at each burst's tail is found one burst later.
