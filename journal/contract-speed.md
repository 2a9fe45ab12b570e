# What a contract costs

## The problem

Every replica runs a contract on its one executing thread. At 84d74fa a booking in Starlark cost three times one in Go, and
a run that used all its steps held up its ledger for 20 to 80 ms. In Go, the strict reader had doubled the cost of a record.

In a profile of the Starlark booking, the runtime took 60% of the time, the host's operations included. About a quarter of
the whole was JSON, which went through Go maps in both directions. The interpreter's own loop and calls were 14%: the guard
turns every operator, index and dot into a call of a builtin, and for each the library pushes a frame, defers a function
and copies the arguments. Each run also built a thread, a context and a handler, and each dict is about 500 bytes.

## Starlark

The times are medians of five alternating runs of `BenchmarkBook` on one core of an AMD EPYC. The machine was heavily
loaded: 84d74fa takes about 145 µs on it when it is quieter, and one run differs from the next by up to a third. Trust the
ratios and the counts of allocations.

| each on top of the last | µs | its own gain, µs | allocations | KB |
| --- | --- | --- | --- | --- |
| 84d74fa | 210 | | 896 | 77 |
| the leaner ledger, and the strict reader | 173 | 37 | 714 | 44 |
| JSON written straight from values; one reused machine with its dicts; the last row's changes | 122 | 51 | 297 | 24 |
| closures in place of the interpreter | 91 | 31 | 186 | 16 |
| of the third row: reruns only pay for what was written before, and arguments are unpacked in place | | 3, within the noise | 32 fewer | |

The third row is today's code with the interpreter forced on. Three more alternating runs gave 170 µs for 84d74fa and 68 µs
for today, so a booking takes 0.40 to 0.43 of what it did. The goal was a third. The runtime is now 29% of a booking, and
what is left without it is 0.3 of the old time, so the rest of the way lies mostly in the ledger.

`BenchmarkBudget` is one run that uses all its 500,000 steps on a loop with this body:

| body | 84d74fa, ms | now, ms |
| --- | --- | --- |
| `pass` | 30 | 4 |
| `n = (n + i) % 1000` | 31 | 7 |
| `d['k'] += len(s)` | 43 | 10 |
| `{'k': i}` | 19 | 9 |
| a call of a function | 23 | 11 |
| `s[1:]` | 31 | 12 |
| `'%s/%d' % (s, i)` | 27 | 21 |
| `s.upper()` | 79 | 23 |

The last two spend their time in the library, which formats an int through `math/big` and binds a method for each call.

### Why closures

| option | verdict |
| --- | --- |
| keep the interpreter, and trim what surrounds it | built: the third row. It stops at 0.58, and every hook is still a call |
| fewer hooks, where the guard can see that an operand is constant | not built: it would add charges together, which moves the position at which a run exhausts its budget |
| an interpreter of our own, with its own values | not built: all of the language would be ours to get right |
| translate the guard's output to Go closures | chosen |

The guard leaves a small language: no operators, dots, `while`, augmented assignments or dict comprehensions. The
translator owns only its control flow, variables and calls. The parser, the resolver, values, operators and builtins are
still the library's, and an index or a slice that is not plainly in range is passed to a one-line Starlark function. The
guard is unchanged, so the charges are too.

The price is about 700 lines, and two ways of running a file. The interpreter stays because format 1 certified its words
and positions, and these have quirks: it places a bad slice at its last operand, in the order of its own basic blocks.
Copying that would have been fragile, so format 1 replays on the interpreter itself. A source whose top level fails is
run on it too, since no host says which format is asking. Such a refusal is therefore no quicker than it was.

`TestBothWaysOfRunningDoWhatFormat1Did` runs 5,000 generated methods both ways, and compares steps, operations, bytes and
errors. It also pins two digests that were taken with the earlier code. The digests earned their place at once: one draft
wrote every event as base64, both ways agreed on that, and no other test of the contract library looked at it.

## Go

Nearly every argument, result and record is a struct of strings, integers and bools, in compact JSON. `plain.go` reads and
writes those through the fields' offsets. It never refuses anything: at a space, an escape, or an unknown or missing field
it gives up, and the strict reader starts again. So there is still one judge of what is refused, and format 1 does not read
this way at all.

| `BenchmarkRecord`, five fields | before | now |
| --- | --- | --- |
| read | 690 ns, 1 allocation | 170 ns, none |
| write | 280 ns, 2 allocations, 192 bytes | 120 ns, 1 allocation, 80 bytes |

By itself this took `BenchmarkExecuteDeal` from 152 to 131 allocations, and from 137 to 124 µs on the loaded machine, where
84d74fa took 161 µs and 277 allocations. Those ranges overlap. A record now also takes only its own size in memory.

## What did not work, or was left

- Passing every slice to the library made that loop slower than at 84d74fa, 39 ms against 25 in one run. Slices that are
  plainly in range are now taken directly.
- Reruns were the first suspect. Not writing their operands again gained too little to measure.
- JSON still reaches Starlark through Go maps, which is 8% of a booking for reading and 2.5% for converting. A list of
  members might save a third of that, but needs a second form of the reader and of format 1's decoder.
- Go events, and structs with lists, maps, times or narrower integers, take the general way at its old cost.
