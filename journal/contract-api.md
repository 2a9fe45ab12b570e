# The Go contract API

## JSON

A deal encodes or decodes about 30 values, and the budget for that was 25 µs of a replica's 200. Arguments must also be
strict: the scenario rejects a missing field, `null` and `1.0`, and co-signers must not be able to read one text in two
ways. One sale's arguments (110 bytes, six fields), one run each on a core of a shared 32-core AMD EPYC:

| library | decode | encode | |
| --- | --- | --- | --- |
| `encoding/json` | 3,010 ns | 404 ns | twice the budget |
| `go-json-experiment/json` v1.27.2 | 846 | 598 | most of the budget, before missing fields and nulls are looked for |
| `bytedance/sonic` v1.16.0 | 550 | 223 | generates machine code, so validators on different processors would run different decoders |
| `goccy/go-json` v0.12.0 | 376 | 242 | |
| `segmentio/encoding` v0.5.4 | 346; 280 without copying strings | 202 | chosen. It also has a tokenizer, 304 ns, that does not allocate |

A second pass over the tokens checks the text against a shape that is worked out once from the Go type. That pass also
words the errors. A reason is part of a certified outcome, so a library's own text would split a ledger during a rolling
upgrade. Arguments are checked on a segment's first run only, and nothing is encoded while a run is replaying its log.

In a profile of `BenchmarkExecuteDeal` at ea70c9e, all JSON took 10.5 µs a deal, of which the shape check was 4.

The library differs from the standard one in two ways that mattered. It writes a `time.Duration` as a string, and it
ignores `omitzero`. Either would have made a Go contract's calls invalid, so `Func` refuses such types at start. A fuzz
target holds everything that is accepted to the standard library's reading of it.

## Errors

Waiting already unwinds a method, so a failed call does too, and `Call` returns no error: there is nothing to do about one,
since the tree is lost. `Reject` unwinds in the same way, which keeps a helper such as "add without overflow" to one line
at each use. A method still returns an `error`, for the libraries that it calls.

## Forwarding

A segment that only passes on its child's result costs a block on the way back. `Forward` sends the result straight to
whoever needs it. Most of Harbourline's middle segments add a field or two, so `ForwardWith` carries those down with the
call, and the last segment joins them. The price is that the ledgers below see those fields.

`BenchmarkExecuteDeal` at ea70c9e, median of three alternating runs on a busy machine. Hops were counted from each
outcome's start and decision, with all ledgers making blocks in step.

| | hops to the decision, for a sale, a financing or a remittance | execution | allocations | stream bytes |
| --- | --- | --- | --- | --- |
| waiting ([patch](paths/harbourline-without-forward.patch)) | 6 | 97 µs a deal | 326 | 1,311 |
| forwarding | 5 | 85 µs | 298 | 1,249 |

Four pairs of runs on 42 processes, with 40 ms between validators, all passed `check.py`. They say nothing about latency:
the machine's load average was 64 to 275, and the runs of one variant differed by more than the variants did.

The bank must debit what the FX desk returns, so `settle` cannot forward, and five hops is the least for these trees.

## Where a cargo is locked

Forwarding and locking late exclude each other, because a segment that forwards never runs again. It matters on `title`
for financings and repayments, whose roots are other ledgers: their exclusive locks are capped for each root, and a cap
limits the rate to cap ÷ hold time.

| deal | lock late: hops held, hops to decide | lock early and forward | chosen |
| --- | --- | --- | --- |
| financing, 15% of deals | 2, 5 | 4, 4 | late. Five hops is no slower than the other deals, and the cap allows twice the rate |
| repayment, 5% | 2, 6 | 5, 5 | early. At six hops it alone would set the p99 |

Locking late also has a financing take the loan before the cargo, as a repayment does, so the two cannot deadlock. The
pool therefore meets an encumbered cargo first, and rejects it by its loan.

## Catching a contract that is not deterministic

Running the harness's ledgers on seven replicas and comparing headers was the obvious way. But Go reorders a map of two
keys only one time in eight, and a wrong provisional write reaches a header only when it commits, far from its cause. So
the harness records each run's operations and answers, replays the method 64 times against the record, and names the first
step that differs. All of Harbourline's tests take 0.3 s with that on.

## What JSON cannot carry, at 314880b

A method fails if it hands over a record, an event, arguments or a result that JSON cannot carry unchanged:

| value | instead |
| --- | --- |
| a string or a map's key that is not UTF-8, such as one that was cut within a character | cut between characters, or use `[]byte` |
| a time outside the years 0 to 9999, or whose offset has seconds or reaches 24 hours | check the range, and use UTC |
| a malformed `json.Number`, even if only by white space | parse the text first |
| a record that `Get` could not read: one with a value in an interface that has methods, or whose type cannot read what it writes | use a concrete type, with both methods. A record that the contract never reads can be a `Records[any]` |

A type that would lose a field is never written, whatever its value, so your first test shows it:

| type | instead |
| --- | --- |
| a struct that inherits `MarshalJSON` or `MarshalText` from something that it embeds, such as a `time.Time`, and has another field | name the embedded field, tag the other `json:"-"`, or declare the method |
| a struct that inherits `UnmarshalJSON` or `UnmarshalText`, and has another field, however it is written. It is never read, and so cannot be a record or arguments | the same |
| a struct whose fields are all unexported, such as `type Date time.Time` | declare both methods, or write `struct{ time.Time }` |
| a struct in which two fields have an equal claim to one name | tag them differently |

A type that declares its method for writing chooses what to keep, and how that is read back, but may not alter a string or a time as above. An unexported field beside exported ones is left out.
