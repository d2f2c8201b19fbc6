# An ordinary inventory of 420 routers was refused

- **It showed** as "more than 500 different tables and dots in keys", with two dotted keys for each router.
- **Cause.** The limit guards toml++, which searches all the tables that dotted keys have made, from the oldest. So every dot counted.
- **Fix.** An overload of that search starts from those in use, and the limit counts each different key once. Counting alone would have left the time quadratic. 65,535 routers' tables parse in 0.6 s.
- **At scale.** With an inventory of every router and link, and a key for each link, on a busy machine:

  | CPU seconds in the program, and MiB | 420 routers | 4,200 |
  | --- | --- | --- |
  | First run | 0.69, 20 | 7.4, 121 |
  | `config check` | 0.09, 14 | 1.0, 29 |
  | `--link-keys` | 1.0, 25 | 12.4, 168 |
  | A step of a roll | 0.35, 20 | 3.5, 119 |
  | Half of the routers return | 1.3, 25 | 11.4, 172 |

  Syncing each file takes about as long again.
- **Tests.** `Toml.EachOfManyTablesMayRepeatTheSameDottedKeys` and `test_an_inventory_gives_dotted_keys_to_each_of_4200_routers`.
