# Heartbeats, and warnings about time

## The problem

An idle ledger made no blocks, so its time stood still, and a lying leader could run a call a day after it had expired.
The earlier tests missed it because they demanded silence from an idle ledger, and their liars lied only under load, when
honest validators were sending readings and watching for them.

## When a validator is content

| rule | fault |
| --- | --- |
| any block will do | The leader orders empty ones, or hoarded readings |
| the ledger's time is near my clock | Three wrong clocks replace every leader for ever |
| the block has my latest reading | An honest leader proposes with the first five, so every heartbeat would take two blocks |
| either of the last two | Chosen. If the time is wrong, only a validator's own fresh reading contents it, and three of those put the time right |

## The cost

The figures are the CPU time of the processes of two idle ledgers over 30 s, times three, on a busy 32-core machine. Each is one run.

| cores for 42 validators | `simplex` | `comet` |
| --- | --- | --- |
| 84d74fa, with no heartbeats | 0.15 | 0.28 |
| heartbeats, with no ticks after an empty block | 0.31 | 0.45 |
| and no second block | 0.29 | 0.44 |
| and no timer in Pebble's scheduler | 0.21 | 0.26 |

A real network of 42 validators then took 0.17 cores on `simplex` and 0.20 on `comet`, in one run of 30 s each.

The second block was a surprise. A late reading woke the leader's engine while the block was on its way, and the engine
then ordered an empty one. The larger cost was not the heartbeat at all: an execution trace showed each Pebble database
waking ten times a second, and `comet` has two.

## The early deadline

A deadline of 600 ms was refused after 480 ms. Readings counted as fresh for 300 ms after the ticks had stopped, so a call
that came just then started its tree in the past. Now three readings, enough to set the time, must be from the last 50 ms.
A leader also leaves out readings that the ledger would pass over, which a validator sends while it replays old blocks.

## Warnings

A wrong clock, a split between headers, a wrong genesis and a cloned key each stopped or stalled a ledger in silence. The
earlier tests checked that the ledger stayed safe, and never read what an operator would see. One list of warnings now
feeds the log, `/health` and `calltree health`. They are not certified, so health names who said each. At first any
warning failed `calltree health`, which let two liars keep `--wait` from ever ending. Now it takes three validators.
