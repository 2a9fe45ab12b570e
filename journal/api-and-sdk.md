# What a deal costs between the SDK and the ledger

Signatures have [an entry of their own](client-signatures.md). The figures here are from four cores of a 32-core AMD EPYC whose load
from other work was 50 to 130. Counts and ratios from alternating runs can be trusted; latencies show only large differences.

## Parsing a call

Every replica parses every call. That was a walk over descriptors to refuse hidden fields, another to refuse swarms, and a decoder
that works by reflection, each for the envelope and again for the body.

| each on top of the last; three alternating runs | µs | allocations |
| --- | --- | --- |
| before | 3.0 to 4.9 | 22 |
| generated decoders, after a survey from a table | 2.5 to 3.4 | 22 |
| one pass from a table for all the checks; fields that share one copy; small hashes gathered on the stack | 1.8 to 1.9 | 12 |

The floor is three hashes, which are a third of what is left. A path of four hashes adds 0.8 to 1.4 µs, and saves a check of 11 µs or more.

A memo of parsed calls was not built. Only the validator that takes a call from its client parses it twice, which is one parse in
eight, and the memo's key would cost every replica a hash of the call.

A message of a later version may have fields that this one refuses. So when the single pass fails, the message is decoded leniently,
only to say that its version is the cause.

## The way back

- **One path for a session's leaves in a block.** A leaf's own path is about 12 hashes at high rates, and a deal has two leaves. Shared,
  a run of neighbouring leaves needs about one hash each. A statement builds its own path only when it is asked for a receipt. The gain
  by itself was below the noise here; by count it is about 700 bytes and 20 hashes for each deal. Clients ask for it, so older ones are unaffected.
- **One message each way for each block**, in place of one every 3 ms, follows from signing once for each block. At 4,000 transfers a
  second it took the driver from 0.33 to 0.35 cores down to 0.25 to 0.29.
- **Heartbeats** were already sent only after 100 ms without data, and are unchanged.
- **The sweep** looked at every request under way, 40 times a second. It now remembers when the first can be due.
- **Certificates** that come together, as in a page of history, are checked as one batch. A session has one for each block, and
  holding it back for company would delay every deal in it.

In `BenchmarkSubmit` the SDK takes about 14 µs for a call with two signers, and about 6 µs more in the collector, spread over four
goroutines of which the busiest has 4 µs. With 3 µs to generate a line, a driver should need under two cores for 60,000 deals a second.
That is an estimate from the profile. The driver also lets its heap grow to five times what is live while the load runs.

## Finding the next leader

A frozen leader was left after 350 ms of silence. Leaving sooner on silence alone is costly when it is wrong, because every request
under way is sent again. So after 125 ms the client asks the next seat who leads, and moves only when that names another. A liar can
hasten a move by about 200 ms, and only from a leader that has missed a heartbeat. With the leader frozen under 1,000 transfers a second, the
slowest took 565, 597 and 792 ms, against 804, 964 and 560 ms without. That suggests a gain, and three noisy runs do not prove one.

## Followers of history

A follower asked all seven validators for every block. Each of them decoded the whole block again for it, rebuilt its tree, and sent
the same entries. Forty followers of one ledger, under 4,000 transfers a second, on the same four cores; two runs:

| each on top of the last | p50 of a transfer, ms | p99 of the followers' lag, ms | cores of the driver and the followers |
| --- | --- | --- | --- |
| before | 337, 404 | 695, 964 | 0.58, 0.55, starved by the validators' 3 |
| the newest blocks kept in memory, sorted by member; shared paths | 176, 151 | 470, 349 | 0.81, 0.89 |
| a follower that has caught up asks every 300 ms | 112, 75 | 562, 410 | 0.66, 0.64 |
| one validator sends the entries, and two count theirs | 82, 54 | 402, 378 | 0.36, 0.41 |
| no followers | 83, 44 | | 0.21, 0.28 |

Counting is as safe as taking a union. Every entry is proved and distinct, so a page with as many as an honest validator counts is
whole, and one of the three is honest. They take turns to send, so a liar's short page costs one turn. Any disagreement, error or delay
falls back to asking all seven.

What is left is mostly HTTP: about 3.5 ms of CPU a second for each follower on each side, at ten requests a second. The pause
was therefore raised to 400 ms, which still keeps a follower well within a second.

**A wrong guess** was to begin by asking all seven, and to draw the three from those that answered. Four hundred followers then made
3,200 TLS handshakes at once, and pinged the connections that they did not use every two seconds. A follower now begins with three, and
idle connections are closed. A follower of a ledger that makes no blocks still waits on all seven, and so does the TypeScript SDK, which
has only the pause.
