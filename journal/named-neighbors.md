# A port names its neighbour, and `config check` looks for stolen prefixes

## `neighbor_id`

Whoever held the addresses of two absent routers could relay their neighbours' hellos to each other. The tags were right, since all routers share the keys, and a link came up that nobody had built.

| Option | |
| --- | --- |
| Remember the first neighbour | Not built. It fails at the first start and with an empty disk, and it blocks a replaced router. |
| Put the expected id in the hello | Not built. It changes the wire, and the receiver can make the same check alone. |
| Refuse only when a session would open | Not built. The offer would be answered, and a far end that names nobody would open a session alone, again and again. |
| Refuse every hello of another router, unanswered | Chosen. One end's setting is enough. |

`config generate` adds the setting to files that it wrote earlier. Leaving them alone would keep every existing network open; the price is that 0.8.0 refuses the new files, so the changelog says when to run it.

## A prefix inside another router's

A mistyped prefix wins by its length, and nothing fails. Nesting is also how aggregates and default routes work, so the check needs to be told which is meant.
A warning would drown among the intended ones. A setting in the router's file would be refused by 0.8.0, and no router needs it. So it is an error, and `config check --aggregate` names the exceptions.
Only the nearest enclosing prefix is compared, since that one loses the traffic: an aggregate does not hide a slip inside a router's own block.
