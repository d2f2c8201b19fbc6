# Ending `install_table` leaked for some milliseconds

- **Found by** an independent model-run test of hosts and BGP: 5 to 13 packets of each stream went upstream at each such reload.
- **Cause.** One thread removed the routes at once. Another changed the rules up to 40 ms later.
- **Fix.** The routes stay for a second more. That is a wait and no handshake, so rules that take longer to write would still leak.
- **Test.** `test_a_reload_that_ends_install_table_leaks_nothing`, which failed before.
