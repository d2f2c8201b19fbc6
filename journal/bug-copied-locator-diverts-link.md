# A copied locator diverted a roaming link

- **Found by** a model-run review of roaming.
- **It showed** when a copy from another address arrived ahead of the original.
- **Cause.** The first copy moved the port, and the original was dropped as a replay.
- **Fix.** Duplicates count as signs of their address. A port moves only once its present address, or the link, is silent, and returns if the old address is heard again.
- **Tests.** `Roaming.ACopyThatOvertakesEachLocatorDrawsNothing`.
- **Cost.** A move waits for the next quick beat, and on an idle link for 110 ms after the last locator.

A challenge to the new address was rejected, since whoever can race a locator can relay that too. Always waiting 110 ms made a busy link's move too slow for its test. Letting each port wait for itself left one behind the others at times, which `test_nat.py` caught. Whoever carries a session's datagrams from its start cannot be told from a NAT.
