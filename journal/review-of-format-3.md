# A review of the ledger's rules in format 3

This is a review by a model that had written none of the code. It read every change since 93253d6 to the ledger, the migration, the protocol's
packages, `contract`, `receipt` and `client`, and the store's filter and gaps, up to e4a95f4. It looked for wrong answers, replays that give another block,
rules that are not behind the format number, ways for one liar to stop a ledger, and work outside the meter. Each fault below was shown by a test
that failed before its fix.

## What it found

| fault | test | fix |
| --- | --- | --- |
| A faulty ledger that had no part in a tree could say that it had applied it. `propose settle` then allowed only a commit, whatever the healthy ledgers had done | `TestALedgerOutsideATreeCannotClaimToHaveAppliedIt` | the question holds half of a hash of the serial, and the answer must hold the other half. See [settlements](settlements.md) |
| A faulty participant could call again under the serial of a tree that had ended. A ledger then said "in doubt" of a commit that it had applied, or let the root certify "applied" for one that it had dropped | `TestAFaultyParticipantCannotBringBackATreeThatHasEnded` | such a call is refused |
| The replay of format 2 read fields that format 2 had passed over. A liar who sent them shortly before the upgrade made every validator's replay differ from what was certified | `TestFormatTwoKnowsNoLaterFields`, `TestFormatTwoAnswersNoQueryWithALaterField` | see below |
| The sentence for a misshapen `may_read` had been reworded, but format 1 certified sentences. A log with such a refused deployment would not have replayed | `TestTheContractLibrarysOldSentencesNeverChange` | the new words have a cause of their own, and all the old ones are pinned |
| A Go program that embeds `Native` and has a stricter `MayRead` of its own was judged by the embedded rule, so members could read what it hid | `TestAProgramThatEmbedsANativeOneKeepsItsOwnReadRule` | `Native` is no longer a `Guard` itself, and the program's own `MayRead` is always asked |
| A rejected dry run looked like a final rejection, in history and in a receipt. `calltree batch` makes some whenever its check fails | `TestEveryOutcomeOfADryRunSaysThatItIsOne` | the outcome certifies `dry_run` |
| A draft that was too old to withdraw could commit once the retention was raised | `TestADraftThatWasTooOldToWithdrawNeverRuns` | one function says "too old", and makes that last |
| A faulty participant could have the root certify that a signer had withdrawn a call | `TestARootCertifiesOnlyWhatAFailuresSenderCanKnow` | that cause is the root's own |

The two about withdrawals are faults of 93253d6 that had been fixed, and that came back with a new feature which did not go through the fix.

## Later fields

Every changed rule was behind the format number, but the schema was not, and the schema is a rule too. A field that format 2 did not know could
hold anything. Once it is known, it may be malformed and spoil its batch, it may displace another member of a `oneof`, or it may be copied into
the calls that the ledger sends. The recorded logs of format 2 could not show this, because the liars that made them knew no later field.

| option | why not |
| --- | --- |
| clear each new field after decoding, as was done for queries | it misses a field that is malformed or empty, and whoever adds the next field must remember it |
| keep a copy of format 2's generated code | thousands of lines, and a conversion for every message |
| cut the later fields out before decoding | that changes the size, which decides whether a message is too dense |
| **give them a number that no format knows** | chosen. It takes one table of format 2's highest fields, and covers fields that are yet to come |

Batches, the heads of streams and queries pass through it. Calls, proposals, headers and traces have gained no field. One that does must pass through it too.

## Tests that had been changed

| test | verdict |
| --- | --- |
| `TestHeadersAndCheckpointsArePinned` | it pinned only format 2, so nothing pinned the rules that new ledgers run. It now pins both |
| `TestIDsOfFormatOneAreKept` | it no longer checked that an old draft runs once in format 2. It does again, and sends the id once more after the upgrade |
| the upgrade's receipts | every receipt of 93253d6 was renewed before it was checked. Each must now verify from the genesis alone, and is renewed only if it lacks an anchor |
| `TestLeavesEqualTheirBytes` | it skipped postings. Every leaf's bytes must now still be under the block's root |
| `TestADeliveryThatFitsNoBlockDeposesNoLeader` | it watched for four simulated seconds, and watches for ten again |
| the planted bug "a call may claim any place" | sound. The check for intrusions catches it at seed 596, and at seed 604 if only the older half of the guard is taken out |
| the old drafts, the large batch of format 1, renewal, the privacy judge, the count of events in a first trade | as strict as before, or more so |
| the client's scripted ledger and the stale dry run | sound. Both tests fail without the nonce |

A script that settled a tree as an abort after another ledger had applied it can no longer get that far, because the proposal is refused. With both
participants cut off, it shows the silent clash on 93253d6, and a reported split now.

## What is left

- A faulty ledger that did take part in a tree is believed when it says how that tree ended. The manual says so.
- A settlement commits all that a ledger has voted for. If a faulty participant called that ledger after the root had counted its votes, that is more than
  the root committed. This was reasoned, not run.
- A member chooses the prefix of a listing, and sees whether a page reached the end. That shows that thousands of hidden keys, or a few records of the
  largest size under a rule that reads them, lie beneath a prefix. This was reasoned, not run. The manual says so.
- Withdrawing a draft does not take back the consent to rehearse it, which lasts until the draft expires.
- With the marks taken out, 3,000 seeds of the simulator pass. Only the direct tests guard them.
- Two liars and one honest validator that was upgraded early are three seats, and can put a payload of format 3 into a log that the others still run in format 2.
  Their replay would then stop. This too was reasoned. It has [since been fixed](bugs/early-upgrade-stops-replay.md).
