# Checking clients' signatures

## The problem

A sale has two signers, and all seven validators of the root ledger check both. In the first profile of the whole system,
at 3,000 deals a second, single signatures were 7% of the validators' CPU, and unlike certificates they grow with deals.

## What we did

- **One rule**, ZIP-215 with small-order and non-canonical keys refused. Validators form different batches, so a
  signature whose verdict depended on its batch would split a ledger. A test signs with points of mixed order.
- **Check once.** The validator that takes a call remembers its verdict for when the block comes.
- **Batch at the source.** The SDK signs at most every 3 ms under load, and at once when idle, so that the door gets a
  batch and not a call.
- **Sign with `curve25519-voi`** when the key is in memory: 12 µs, against the standard library's 25 µs for the same bytes.

## What did not pay

The library's batch has a term for each signature's key, and a ledger hears from the same 40 keys all day. We wrote a
batch that adds up each key's terms first, and expected it to nearly halve the cost.

| signatures in a batch, from 40 keys | 1 | 5 | 20 | 60 | 200 | 1,000 |
| --- | --- | --- | --- | --- | --- | --- |
| the library, µs each | 28.4 | 20.4 | 16.1 | 15.1 | 13.1 | 11.4 |
| keys merged, µs each | 28.0 | 20.4 | 16.3 | 13.5 | 12.0 | 9.5 |

(`go test ./identity -run - -bench Verify -cpu 1`, on a busy 32-core AMD EPYC; the quietest of three alternating runs.)

The guess was wrong: the gain is 8 to 17% of this cost, and only in large batches. Merging does nothing for the work on
each signature's R. About 20 µs a deal over all replicas is not worth owning a signature verifier, so the library stays.
The code is `paths/ed25519-merged-keys.patch`, which applies to commit 6fa6571.
