# A long link that had flapped was held down for too long

- **Found by** an independent model-run test of the links.
- **It showed** on a link of 300 ms, whose pair spread only 5.1 s after the repair.
- **Cause.** The hold of 3 s began once the link was up, which takes two round trips, and its news then had to travel and settle.
- **Fix.** The longest hold is shorter by those round trips, beyond the first 100 ms of each (L4). In virtual time a third router can use the link after 3.9 s, not 4.9 s.
- **Not chosen.** Counting the hold from the session's start would skip it for a link that drops only data, whose session begins long before its repair.
- **Test.** `Triangle.TheLongestLinkIsUsableWithinFiveSecondsThoughItHasFlapped`, which leaves real hosts half a second. Twelve simulated triangles held promise 4 even without the fix.
