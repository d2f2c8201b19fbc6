# Six small faults of commands and settings

**Found by** independent model-run tests of the operator's tools.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A roll by root made a key file unreadable to the service. | Each write made a new file for its writer alone. | It keeps its owner, group and mode, unless everyone could read it. | `test_a_roll_leaves_a_key_file_with_its_owner` |
| `config generate` turned `device_addresses = false` back on. | An empty `[capture]` was taken for none. | A stated `false` yields only to the inventory's `true`. | `Generate.DeviceAddressesThatAFileTurnsOffStayOff` |
| With no thread to spare, a router reset every command. | Each command needed a thread. | The server's own thread then answers. | `test_a_router_that_can_start_no_thread_still_takes_commands` |
| `dead_ms = 30` at one end made its links flap. | The other end beats every 100 ms, and was given up before it had been asked for a beat. | Beats are awaited for five of this end's own intervals, up to 200 ms, if that is longer than `dead_ms`. | `Session.LastsThoughOneEndIsFarQuickerToGiveUp` |
| `show config` said nothing of `drain --prefixes`. | It is no setting. | A comment, and a JSON key. | `test_show_config_tells_of_drained_prefixes` |
| `--until` with a time just ahead found nothing. | A time of day meant the last such. | It may lie an hour ahead. | `test_events_are_chosen_by_time_router_and_number` |

`show events` also took an orderly stop for a new session, since a neighbour's advertisement says the same of both; the line now names both. And `--last` could miss the last event, since news of prefixes is added late; it no longer counts those when it chooses where to begin.
