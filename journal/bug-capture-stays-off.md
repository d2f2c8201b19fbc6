# A circuit stayed uncaptured

- **Found by** an independent model-run test of field use.
- **It showed** for a circuit that went by its altname, once its interface was made anew; and for 30 s after rules were removed beside 3,000 circuits.
- **Cause.** Linux ties a rule to an altname only as it is added. The rest between looks had no upper bound.
- **Fix.** Rules name the interface's own name, looked up each time. Looks are at most 750 ms apart.
- **Test.** `test_capture_upkeep.py`.
- **Cost.** A listing of interfaces in each look, and more CPU with thousands of circuits; not measured.
