# What remembering ids costs

## The problem

A root ledger keeps each id until an hour after its call expires, which by default is 90 minutes after it was sent. So no
benchmark had ever reached the state in which a ledger spends the rest of its life: millions of ids on disk, and one old id
read and dropped for each new one. We found that by reading the code, and wrote a benchmark of the store in that state.

## Options

`go test ./internal/validator/store -run '^$' -bench IDs -benchtime 1500000x -remembered 4000000 -cpu 3`, once, on a busy 32-core AMD
EPYC. Four million ids take 875 MiB.

| ids | time on the executor, a call | CPU with compactions, a call |
| --- | --- | --- |
| random, as both SDKs made them | 39 µs | 62 µs |
| UUIDv7, which sort by time | 16 µs | 35 µs |

The SDKs now make UUIDv7. A contract that keys its records by the id gets the same locality. Such an id shows when it was
made, but only to those who see the call's times anyway.

Not built: dropping ids unread. The read is there because a later attempt may have extended the id's life. A marker for each
extension would avoid it, but a mistake in that lets one id commit twice, and with ordered ids the reads are nearly sequential.

## What is left

Seven replicas at 35 µs are a quarter of a CPU-millisecond for each deal, part of which a short run pays too. A member that
chooses random ids costs its root ledger more. No whole network has been run for the 90 minutes that this takes to begin.

## Not looking at all

At 19,000 deals a second, looking for ids that were not there took 11% of `title`'s executor, and 2.5% of all CPU. A miss
asks every level of the store, so it also gets slower as the store fills. A ledger now keeps each submitter's highest id, by
length and then by bytes, and does not look for a higher one. That covers counters and UUIDv7, and costs other ids one
comparison. A Bloom filter in memory would cover any id, but it would have to be rebuilt from millions of keys at each start.
