# Checking clients' signatures

## The problem

A sale has two signers, and all seven validators of the root ledger check both. At 84d74fa that was 14.5% of all CPU, or 0.10 to
0.12 CPU-ms a deal, and unlike certificates it grows with deals.

A deal has 1.65 signatures, a check in a large batch takes 11 µs, and there are seven replicas: 127 µs. With a signature for each
call nothing can go far below that. With one for each key and block, the floor is 40 keys × 11 µs × 7 for each block of a root,
whatever the rate, and a few hashes for each call.

## One signature for a batch

A key signs the root of a tree over up to 64 digests, and each call carries its path. The earlier prototype
(`paths/batched-client-signatures.patch`) showed a gain of 8% of all CPU, but it waited 20 ms at every rate and was a second kind
of signature. Both objections are gone.

- **A plain signature is a batch of one.** A leaf is the digest that would have been signed anyway, and an empty path leaves it
  as it is. Drafts, calls of format 1 and other languages need no change, and the ledger does not know about batches.
- **Nothing in a path can be changed.** A pair is hashed in sorted order, so there is no index. A longer path leads to another
  root. A shorter one would need a call's digest to equal an inner node, which has a domain of its own. A list of paths that are all
  empty is refused, so the envelope still has one encoding.
- **A batch says nothing about order or company.** Each call keeps its own id, attempt and expiry, so whoever splits, reorders or
  replays a batch can do only what could be done with its calls before. A batch never spans ledgers, so a path shows a
  validator only hashes of calls that it is sent anyway.
- **Signers are told apart by what they are**, not by the public key that they report. Otherwise a signer that refuses a call,
  such as an HSM with a policy, could have it signed by another object with the same key.
- **Why 64.** By calculation, each level costs every replica about 0.2 µs of hashing and 32 bytes, and the check costs 13 µs divided
  by the size. The sum is flat from 16 to 64, and an HSM prefers the larger.

## What makes batches large

With 40 signers and four roots, a key has hardly more than one call in the 3 ms for which the SDK lingers. But a call waits for the
next block anyway, and it can as well wait in the client. So the leader says in each update when it will close its next block, and a
client with 16 or more requests under way signs once for each block, just before that. A client with fewer sends at once.

The first version left a quarter of a gap early. That is too early for a near client at a gap of 150 ms, and too late for a distant
one, or for a batch that takes 10 ms to sign and check; a batch that is late loses a whole gap. Now the leader also says when it had
queued the last batch, and the client leaves earlier by the smoothed journey and twice its deviation.

Checks a second on all validators, clock readings included, on four cores of a machine that was heavily loaded by other work:

| | 4,000 transfers a second on one ledger, 40 signers; three runs | the standard mix at 1,500 a second, overloaded; three runs |
| --- | --- | --- |
| a signature for each call | 28,300 to 28,700 | 14,500 to 17,700 |
| a signature for each key and 3 ms | 21,600 to 21,800 | 8,500 to 12,100 |
| a signature for each key and block | 9,200 to 14,200 | 6,600 to 7,000 |

The gain grows with the rate, since the checks of a block stop growing once every key is in it.

**Waiting for the block is not quite free.** In the runs on one ledger, p50 followed the rate of blocks, which the other work moved
about. At like rates of blocks it was 33 against 30 ms, and 52 against 45 ms: a fifth to a third of a gap, of the eight that a
deal takes. The margin follows the jitter, so it should be less on a quiet machine, but that has not been measured.

## The checks that remain

- **One rule**, ZIP-215 with small-order and non-canonical keys refused. Validators form different batches, so a
  signature whose verdict depended on its batch would split a ledger. A test signs with points of mixed order.
- **Equal claims are merged** by their digest before the verifier's memory sees them, so that hashes a claim once for each batch
  and not for each call. A block's distinct claims are one Ed25519 batch, with cached expanded keys.
- **Check once.** The validator that takes a call remembers its verdict for when the block comes.
- **P-256 keys are kept decompressed**, which took a check from 69 to 62 µs. ECDSA has no batch check, so these keys gain
  five times as much as Ed25519 keys from each signature that is saved.
- **Sign with `curve25519-voi`** when the key is in memory: 12 µs, against the standard library's 25 µs for the same bytes.

## What did not pay, or was not chosen

| | why not |
| --- | --- |
| a batch verifier that adds up each key's terms first (`paths/ed25519-merged-keys.patch`, on 6fa6571) | it was expected to halve the cost, and gained 8 to 17% in large batches, because it does nothing for the work on each signature's R. A key now seldom comes twice in a block |
| each member delegates to a session key, which signs once for all members | not built. It would help only a process that holds many members' keys, as the load driver does and no bank would, and it would take signing out of the HSM |
| one batch across ledgers | not built. It saves signing but no checking, and shows one ledger hashes of another's calls |
