# Anchors: retired keys cannot add a block to their epoch

## The problem

A verifier that had seen a handover believed any header that five of the retired keys signed, provided that its height
was not past the handover. So five kept keys could sign a commit that never happened and date it within their epoch. A
test showed it in five lines, and `docs/guarantees.md` said that it could not be done. The same check stood behind
excerpts of history and behind the blocks that a newcomer copies.

The earlier tests missed it because each tried retired keys where they would gain the present: a height after the
handover, a second line of handovers, an answer to a live request, a delivery. Worse, the test of old receipts built its
"genuine" receipt by signing a new header with the old keys after the handover had been made. It was the attack, and
the test demanded that it pass. Tests now take their headers from `certifytest.Chain`, which makes them in order.

## The options

A handover has to commit to its epoch's headers. The question was where the inner nodes of that tree live. The sizes
below are calculated for an epoch of 2^30 blocks, and the rejected designs were not built.

| design | added to each block | anchor | why not |
| --- | --- | --- | --- |
| each header holds the hash of the last | 32 bytes | every later header | linear |
| every node in the ledger's state | 64 bytes and keys, so over 64 GiB in all | 30 reads | every snapshot would carry it, and so delay every newcomer |
| a file of nodes beside the archive | 64 bytes | 30 reads | a second thing to sync, repair, copy and verify. A newcomer could not build it until it had the epoch's first block |
| each archived block keeps all the peaks before it | 480 bytes on average | 30 reads | several times the size of an idle block |
| **each header lists the peaks that it joins** | 32 bytes on average, and 960 at most | 30 headers at most | chosen |

In the chosen design the header that completes a node holds the left child, and the means to compute the right one. So
an anchor is made from headers alone, and none is older than its own. The archive stores nothing new, retention can delete
from the old end, and a newcomer that copies newest first can both check and serve each block as soon as it has it. The
certificate covers the list, so a peer cannot poison it. `TestAnEpochOfABillionBlocks` makes an anchor of 960 bytes from
30 reads.

The handover lists the peaks instead of one root over them. That costs it 480 bytes on average at this size, beside the
seven validators that it already names, and it saves a second kind of path in every verifier.

## Format 1

Format 1 committed to nothing, and its receipts must keep verifying. The epoch that spans the upgrade cannot commit to
its earlier headers, since validators have kept different parts of the archive and would not agree. It commits to the
headers from the switch on, and its handover says `partial`.

The exception is granted by the handover, which the verifier trusts, and never by the header, which the forger writes. A
header passes without an anchor only if it has format 1 and either the handover has format 1, or the handover is partial
and the height is below all that it covers. Inferring the exception from heights alone would need the start of the epoch,
which a verifier that begins from a checkpoint may not know. What remains is that kept keys of those epochs can still
backdate a block to before the upgrade. Nothing signed afterwards can repair that.

## What users keep

A receipt that was saved during its epoch cannot have an anchor, since the handover did not exist. It still verifies from
the genesis. A verifier that has seen the handover cannot tell it from a forgery, and says that it needs renewing.
`Anchor` needs no key, because whoever holds a receipt may not be a member, and it answers only for a genuine header.

A `Trust` learns handovers from the receipts that it verifies. A file with a new receipt before an old one would therefore
have failed from the genesis, and passed in the other order. `calltree verify` demands an anchor only where the trust that
it was given does, and says how many receipts it passed that way. That gives a forger nothing, since he could leave the
newer line out. The library stays strict, and has `Clone` for the same purpose.

Live sessions needed no change. Both SDKs already dropped an answer from an epoch that they knew to have ended, and sent
the request again. Deliveries and proofs of a rollback already believed only the newest keys that their reader knew.

## Addresses

An address had no bound, and only the command line looked at it. The rule is now applied where a validator is seated or
registered, and by whoever follows a handover of format 2. It is not part of `CheckSet`, because a set that format 1
seated with an odd address must stay readable. No earlier test gave the ledger an address that the command line had not
made.

## Time that goes back

A ledger whose clocks were put right now sets its time back. The proof of a rollback compared headers by time, and would
have taken a genuine header for a lost one and stopped the validator for good. Times alone cannot tell the two apart, so a
header counts its ledger's setbacks, and the pair of that count and the time never goes back. The outside check judges
by the same pair. The explorer's feed used a later time to find the end of a block, and now uses the height.
