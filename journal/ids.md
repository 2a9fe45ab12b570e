# An id pays at most once

## The problem

Format 1 forgot an id an hour after its call expired, which by default was 90 minutes after it was sent. A replay of the same
signed bytes was refused by its expiry, but a call signed afresh under the same id was a new call. One invoice id, sent daily,
paid every day, while the help said that an id commits at most once.

The tests missed it because they shared the design's assumption. The simulator replayed old signed bytes after two days, and never
signed a call again. The one test that did sign afresh did so within the retention.

## Options

| option | cost of an old id | why not |
| --- | --- | --- |
| keep every memo | about 230 bytes: four million took 875 MiB | 60 GB a day at 3,000 calls a second, in every snapshot |
| keep a stub of every id | up to 64 bytes | still up to 17 GB a day, for default ids that nobody will send again |
| require ids that carry a time | nothing | banks' ids do not |
| forget a UUIDv7, and keep a stub of any other | nothing, or 40 to 64 bytes | chosen |

A forgotten UUIDv7 is refused by its date. Refusing by a horizon that never goes back would be simplest, but clocks that jump
ahead would then refuse every new id until real time caught up. So the ledger notes, for each submitter, the latest date that it
has really forgotten. That alone keeps the promise, and the horizon only chooses when detail is dropped. It advances at most five
times as fast as active time, and may go back.

A UUIDv7 in a draft would be too old long before the draft's 24 hours were over. Keeping such ids for the seven days that a call
may last would cost as much as a week of stubs, so a long-lived call gets a random UUID instead. Drafts of format 1 already have
UUIDv7s, so ids dated before the upgrade are kept as stubs, and a format 1 call with one may still start. An id that format 1 had
already forgotten cannot be brought back: if it is no UUIDv7, or comes in a format 1 call, it can pay once more.

A stub has a hashed key of 23 bytes, so the length of the id does not matter. It cannot hold the 32 bytes of the intent. Ten bytes
of it would let a submitter find two calls with one digest in 2^40 tries, and get a certified commit for the one that never ran.
The ten bytes are therefore salted with four that are drawn when the stub is written. Co-signers are numbers, since a filter would
show the outcome to some strangers.

## What may be called final

Three faults had one cause: something other than a fresh certified outcome was reported as the last word. The tests asserted the
kinds that the code gave, and none asked what a user who followed the advice would then do.

- A draft that lacked a signature was "rejected: use a new id", and committed once it was signed. A client's own failures are now
  `refused` or the new kind `invalid`.
- A committed call, sent again with its JSON keys in another order, got the same advice. It is now `id_reused`, of the kind `invalid`,
  with the standing outcome. Leaving it a rejection with a new code would not have stopped programs that test only the kind.
- One liar could show a restarted client the true refusal of an attempt before the one that committed. The existing test of this
  gave the client patience, so it retried its way out. A signed status query would settle it, but whoever relays a signed draft
  has no key, and the header's time would rest on two clocks agreeing. So the client sends its attempt again with an unsigned nonce,
  which the ledger puts in the repeated refusal. That costs one block, and only for a refusal that ends a call with a chosen id.

A `Session` ended as soon as its client closed the sending side. The Go SDK, its only tested client, never does that.

## Binding a contract's version

A draft signed under one fee committed under the next version's. No test upgraded a contract between signing and submitting.
A draft can name the version's number, but `Prepare` has no connection, and a default from the genesis would reject every draft after
the first upgrade. So a draft with no number carries the time at which it was prepared, and is rejected if its contract became
active later. A clock that is behind rejects a good draft; one that is ahead is caught by the signers, who refuse a date in the future.

The version is not part of the intent. A call that committed under version 1, and is prepared again after an upgrade, should get
its outcome and not a clash.

## Dry runs

A dry run's trace carried the keys and amounts that it would hold on other ledgers through the root's validators, who stored them.
The test of privacy searched the disks only after real calls. Leaving those holds out would have removed the point of a dry run,
so each ledger seals them to a key that the client makes for the call.

## What remembering costs

These figures are for memos, and were measured under format 1, at 84d74fa, with
`go test ./internal/validator/store -run '^$' -bench IDs -benchtime 1500000x -remembered 4000000 -cpu 3`, once, on a busy 32-core AMD
EPYC. Memos now lie on [pages](pipeline.md#memos-on-pages), where the cost of stubs is measured too. Looking among
millions of stubs has not been measured.

| ids | time on the executor, a call | CPU with compactions, a call |
| --- | --- | --- |
| random | 39 µs | 62 µs |
| UUIDv7, which sort by time | 16 µs | 35 µs |

At 19,000 deals a second, looking for ids that were not there took 11% of `title`'s executor. A miss asks every level of the store.
A ledger therefore keeps each submitter's highest id, by length and then by bytes, and does not look for a higher one. It keeps one
for UUIDv7s and one for the rest, so that a single random id does not end the saving. A Bloom filter in memory would cover any id,
but it would have to be rebuilt from millions of keys at each start.

## Forgetting, and drafts, at 314880b

- **A UUIDv7 is forgotten**, which is safe because it carries its own date. It counts as expiring no earlier than 30 minutes after that date. For
  each submitter, the ledger notes the latest date that it has forgotten. An unknown UUIDv7 is too old if it is dated no later than that, or if
  its own retention has passed. It then stays too old, whatever becomes of the retention or the clocks. From format 4, the retention does not
  count when a draft is looked up or withdrawn whose submitter is no member and has left no record, since anyone can make such a name up.
- **Any other id leaves a stub for good.** The stub holds a salted hash of the call, its status, height and attempt, and its co-signers.

Forgetting advances at most five times as fast as active time, so a leap of the clocks makes the ledger forget little. After clocks that
were behind, it returns at once to where it had been.

A draft's rehearsal is a dry run with no sealing key. If it has several signers, the root rejects it once the draft has ended. A withdrawal of a call that has been
rejected also leaves a note, which keeps that rejection and bars the dry runs that do have such a key.

A call may bind the version of the root's contract, by its number. A draft that has only a date binds the contract's first version,
since clocks cannot say which one its signers saw. That is checked only when the call would start, so a repeat gets the standing outcome whatever version it binds.
