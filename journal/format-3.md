# Format 3: one number, and no second ledger

## The problem

A round of fixes changes what some blocks compute, and 93253d6 is released. Its folders end with blocks that are logged and certified but
not in a checkpoint, and a founder with an empty disk replays everything. Format 1 was carried by a frozen copy of its ledger, of over
2,400 lines. A copy for each release does not scale, and each copy keeps calling shared code that then changes under it.

## What was chosen

The ledger's state has one number, which is the version of its saved form. A rule that changes asks for it. It rises at the first block with
three seats' readings in a new signature domain, as the switch from format 1 did.

`Decode` runs ahead of the state, so it goes by the payload's own version. The ledger executes a payload only if that equals its format,
and runs any other as an empty block. That is what 93253d6 did with a payload of version 3, so even a lying leader's old blocks replay. It
also means that a rule in `Decode`, such as the size of a batch, can differ between formats without knowing the state.

## Which things say 3

| option | what happens |
| --- | --- |
| every message says 3 | The SDKs of 93253d6 refuse a header of a version that they do not know. Their calls would commit while they reported failure, which is the fault that format 2 had with the programs of format 1. The only cure is to refuse calls of version 2, which breaks every member's programs and drafts for no gain |
| headers say 2 and new calls say 3 | A co-signer with an older SDK cannot read a new draft, and `Decode` must sift calls by version |
| **only what validators alone read says 3** | Nothing changes in either SDK. The cost is that a header can gain no field, and that new leaves must be harmless to an older reader |

The first plan was the first option. Reading what an old SDK does with a header showed that it would repeat the fault that it was meant to
fix. A genesis of version 3 was dropped too: a new ledger does nothing until three seats have read their clocks, which raises the number
anyway, and old SDKs would have refused the file.

## How we know that the gates are whole

A recorder in a copy of 93253d6 wrote down every log of its ledger tests, its Starlark tests, the Harbourline tests and 120 seeds of its
simulator: 1,083 logs and 152 MB. Thirty need contracts that the replay does not have, and fail on 93253d6 itself. From the rest, a greedy
cover chose 132 that reach every statement which any of them reaches, and 36 more were added for variety. They take 2.5 MB and three seconds,
and reach about 90% of the ledger's statements. Each is replayed straight through, and again with a restart every seven blocks.

The first replay lost a tenth of the simulator's logs. The stand-in contract panicked with other words than the original, and the words are
part of the outcome. Replaying the failures on 93253d6 itself told a fault of the test from a fault of the ledger.

A log that no test of 93253d6 could make is not covered. A gate for a rare input needs a test of its own in format 2.

## Calls of format 1

They are refused in one place, `request.ParseCall`, which the API, the pool and `Decode` all use. Only a payload of format 2 is read with
the parser that still takes them. Refusing at the API alone would leave a lying leader able to run a forgotten UUIDv7 again.

A refusal's stub could outlive the commit of its retry. Not writing the stub while the retry runs was the obvious fix, but it leaves the
stubs that are stored already. Deleting the stub whenever an id is forgotten costs a write for every ordinary call. So the stub is judged
when it is read: it counts for nothing once its submitter has had an id of that date forgotten.

## What real upgrades found

Each run founded the six ledgers on a released binary, drove the standard mix, rotated a validator, killed another, stopped with 30 to 160
trees in flight, and followed the changelog. It then checked the final state against the outcomes, the old receipts, and that the old history
is a prefix of the new. From 93253d6 the old load generator ran straight through the upgrade, and passed its own audit.

Two of the first six runs from 84d74fa ended with one ledger unable to reach another, for good. A batch of format 1 is consumed unread after
the switch, and so was the acknowledgement in it. The peer gives one only when it is asked, the ledger asks only when none is owed, and calls
to a suspected peer are refused, so nothing ever moved. 93253d6 has the same fault. The tests of the upgrade missed it because their two
ledgers pay each other, so some later batch always carried the acknowledgement. In the scenario, `insurance` has nothing to say to `pool`.

Reading the acknowledgement out of an old batch would not heal the streams that are stuck already. Asking again on a timer would grow the
backlog to a dead peer. So a ledger asks once more, when its format rises.

Ten more runs after that, on both engines and both schemes, found nothing. Two of them went by way of 93253d6, and three moved a ledger to BLS
afterwards. The tutorials and the examples of both releases run unchanged.

## Fixes that were taken out again

The last fixes of format 2 that had not been tried this way were removed one at a time, in about thirty ways. Four removals failed no test, and now do:
the default of keeping all history, the range of a narrow signed integer, rebuilding the index of held keys at each scan without a charge, and
the screening of replies on a real TypeScript connection. Two checks in TypeScript each refuse a `Map`, so only removing both fails. A limit
that the archive applied to itself at many gigabytes would still go unnoticed, since no test writes that much.
