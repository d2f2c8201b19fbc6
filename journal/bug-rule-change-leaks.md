# Changing the capture's rules sent packets upstream

- **Found by** independent model-run tests of hosts and of the operator's tools.
- **It showed** as 1 to 8 packets in 40 reloads; and as all packets, for good, after a router's id was changed.
- **Cause.** Old rules were removed first to last, so a late one decided alone for a moment. An earlier id's rules passed for those of another router on the host.
- **Fix.** They go last to first. Linux takes a rule with no `suppress_prefixlength` to match any, so a table's second rule states -2, which suppresses nothing. At a start or reload, rules of a router that is not running give way. Beside an IGP an earlier id's nftables table, which would end the capture, is removed too.
- **Test.** `test_old_rules_go_last_first_so_that_none_is_left_to_decide_out_of_turn` and `test_the_rules_of_an_earlier_id_give_way`.
- **Cost.** None known.
