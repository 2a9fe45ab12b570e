# "Applied" from the participants' own acknowledgements

## The problem

A deal is eight blocks in a row. In the last, the root consumes its participants' acknowledgements and states that the deal is applied. That
block adds no knowledge: the root's leader already holds each participant's certified word. A batch with only an acknowledgement may also wait up
to 100 ms for company. [An earlier try](speed.md#6-blocks-in-a-row) saved 2% of p50 on 32 cores, where a block took 15 ms, and was left as a
[patch](paths/applied-from-holders.patch). On six 2-core machines a block takes several times as long, and the last one is about 11% of a deal.

## How the client learns whom to wait for

| option | why not |
| --- | --- |
| holders and sequence numbers in each outcome, as in the patch | released SDKs refuse a leaf with a field that they do not know |
| the ledgers in the outcome's trace | a trace may be cut short, and a participant writes its own part |
| the block's stream heads alone, waiting for every ledger | one ledger that is cut off takes the shortcut from every deal |
| a leaf for each commit | a hash and a proof for each deal, on all validators |
| a leaf for each set of participants, listing its outcomes | it counts other members' deals of each shape |
| **one leaf, with a masked bitmap for each leaf before it** | chosen |

The bitmap is one byte for up to eight streams. It is XORed with the outcome's intent, which only the call's signers and auditors see, and the
bytes of other leaves are random. The leaf lists every stream that has been used, not those of this block, so it shows only the positions
that `Inspect` gives any member. Only sessions that ask are shown it.

## What the patch would have got wrong today

- **Consumed is not always applied.** A participant that has settled a tree as an abort acknowledges the commit and drops it. So a head says
  `applied`, and says nothing once any settlement has contradicted that root. Its deals then take the old path for good, which is rare and safe.
- **Retired keys.** A client may never have talked to a participant, so its newest known validators there may be long gone. The root's leaf gives
  the epoch that the root knows, and an older certificate counts for nothing. The client then fetches that ledger's handovers, at most once a minute.
- **Every head went to every session.** Now a wait is one session, one participant and one block, and it is answered once. The leader does not
  check the delivery first, since the client must anyway. A participant's lying validator can therefore use up a wait with a forgery. That costs the
  client one check and its head start.

## What we missed at first

The client now knows something before the root does. The gateway's test sent a payment, sent it again, and then reused its id. The repeat was still
waiting for the root's word, so the client turned the third call away by itself, without the standing outcome. That had always been possible between
"saved" and "applied", and now it happened after "applied". Such a call now goes to the ledger.

For the same reason `status` could say "not applied yet" just after `call` had said "applied". Taking every waiting acknowledgement into the next block
would cure that, but costs each validator a pairing, which a test of the block path forbids. Now a root with no trees under way does so if the block has a
query. A busy root can still lag its client by about 100 ms.

## What it costs

On 42 validators at 300 deals a second, all 1,443 commits ended by the shortcut. So did 99% when each ledger's leader and the next in line forged, and 95% when every
ledger replaced a validator every 15 s, both at 60 a second. With one ledger cut off for 30 s, none fell back. A validator adds one leaf to a block that commits, and decodes one
small leaf for each delivery. A client checks at most one more certificate for each block of a participant, and none if it has seen that block as a
root's. These are counts, and the gain in latency is not timed here. The TypeScript SDK does not ask, since a pairing takes it 30 ms.

## Since then

The Go client no longer asks either, because [`status` could take its answer back](bugs/status-lags-applied.md). The API still offers it.
