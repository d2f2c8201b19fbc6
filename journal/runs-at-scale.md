# Runs of 0.9.0 on many machines

## The questions

One machine of 32 cores is full with 420 routers under traffic, so it cannot say what a failure costs when CPU is not short.
It cannot start 4,200 routers at all.

1. What does a silent cut cost among 420 routers with CPU to spare, and where do late packets wait? The smallest cluster that keeps
   the hubs' machines under half full is the one that 0.8.0 was measured on: 60 machines of four cores. `scenarios/hosts/cuts.toml`.
2. Do 4,200 routers hold every promise at six routers a core, while machines fail? That is 175 machines of four cores.
   `scenarios/hosts/x10-all-flows.toml`.
