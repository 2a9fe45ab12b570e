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
root's. These are counts, and the gain in latency is not timed here.

## Taken out, and put back

Format 4's Go client stopped asking, because [`status` could take its answer back](bugs/status-lags-applied.md). That made every deal wait for the sake of a rare
reader, and over distance it cost more than a block, since an acknowledgement that travels alone waits for company. These are medians in ms, in virtual time at 100 deals
a second on bee35392 (`go test ./internal/scenario/virtual -v`), where one run gives both figures.

| layout | by the root's word | by the participants' |
| --- | --- | --- |
| one site | 114 | 76 |
| four sites, led from London | 317 | 241 |
| four sites, two ledgers led from Virginia | 937 | 789 |
| four sites, without London | 1,477 | 1,230 |
| all 80 ms apart | 1,285 | 1,046 |
| regions | 467 | 425 |

So both SDKs ask again, and the reader waits instead.

| how `Status` could agree | verdict |
| --- | --- |
| the leader puts waiting acknowledgements in any block with a query | kept, but a new leader does not have them |
| the root's validator attaches the acknowledgements to its answer | a new leader does not have them either, and a repeat's outcome does not name the participants |
| **ask again for up to 3 s** | chosen. A participant offers its batch to a new leader within 1.2 s. The price is 3 s for the status of a commit whose participant is cut off |
| **a client remembers what it heard, until the root's word comes** | chosen too. The client that was told, or a gateway, then never waits or says less, even if the participant is cut off just then |

Another client can still be told "not confirmed", if the root's leader fails and the participant is cut off in the same moment. Nothing says "not applied".

- **Cuts.** After a cut a stream's numbers jump, so a later head would cover a commit that the cut has lost. A head counts only if its number has the same counts of cuts. The old client would have got that wrong.
- **Changes of leader.** Only the leader received deliveries, so a client elsewhere had no head start. Every validator now passes on what it sees in a proposal. That also serves TypeScript, which does not look for the leader.
- **The checks are off the ledger's loop,** and come after the same update's outcomes have been handed on.
- **TypeScript** checks the participants only if that should take less time than they took themselves, and for at most a quarter of its thread.

## What it gains on real processes

On a quiet machine of 32 cores, with the four sites led from London, at 10,000 deals a second for 15 s, p50 was 542 ms (540 to 565) at 99dcfb61, against 632 (611 to 1,358)
at 11b52c68, in three alternating runs. The worst of those had its cores taken by the host. p99 was set by the cold start on both sides. The driver's CPU did not change measurably, though
the second commit also has a cheaper proxy. In a profile, the checks of acknowledgements were under 2% of the driver.

These are medians of 15 single calls from TypeScript across two ledgers, in ms, switched by turns within one run on a shared machine.

| by the root's word, and by the participant's | one site | four sites | 80 ms apart |
| --- | --- | --- | --- |
| BLS | 214 and 214 | 336 and 332 | 862 and 706 |
| Ed25519 | 139 and 34 | 325 and 188 | 866 and 714 |

## After a participant's cut

- **Rivals.** Two cuts can share their number, so counts of cuts do not tell their heads apart. From format 7 the `Awaited` leaf has the digest of each participant's cut, and a head must
  follow that one. Under a root in format 6, a participant that has had a cut gives no head start.
- **Taking it back.** A root takes "applied" back if a participant's cut may have lost the commit, and its outcome looks like one that is still awaited. A new field would say which, but
  released clients refuse an outcome that has one. So what a client has heard now counts only against a block within 3 s of the decision, by the root's certified time. That is a bound, and no
  proof: it rests on a cut and its acceptance taking longer. The price is that a client can be told "applied" and later "not confirmed", if the root goes 3 s without the acknowledgement.
- **Readers of changes** took the word of f + 1 seats for up to a minute after those had retired. They now pass a block only as readers of history do, with a certificate at or above it.
