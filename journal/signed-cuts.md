# A call names its root's latest cut

## The problem

A cut may lose the block that rejected a call, withdrew it, or gave a meaning to the version that it binds. The signed bytes were then as good as new, and [anyone who had them could have the call run](bugs/stranger-replays-rejected-call-after-cut.md).
Format 6 had a repair for each case: the cut listed the calls of whatever receipts its drafter had, a closed ledger noted withdrawals, and each cut skipped version numbers. Each left a gap, since it needed someone to know of the loss and to act in time.

## The rule

A call signs the digest of its root's latest cut of format 7, and starts under no other. Before any such cut the field is empty, so earlier programs work until then. The digest is outside the intent, so a call that is signed afresh
still finds its id's outcome. A call that names another cut gets that outcome if it is final, and otherwise a refusal that changes no state.

That leaves the member who signs a rejected call afresh, as a second run of a batch does. The ledger cannot know of the rejection, so the member's `Trust` does: `accept` demands the outcomes that were kept, and the checkpoint holds 16 bytes of a hash
for each rejected id. One that is barred is looked up and not signed.

It costs a call 35 bytes after a cut and none before, and the ledger one comparison. Neither was timed.

## Options

| option | verdict |
| --- | --- |
| A new namespace of ids after each cut | Every id that was kept would pay again |
| The cut's number in place of its digest | Rivals share a number |
| A signed call by which each member reconciles, with the ids that must not run | It would certify outcomes that the ledger never decided. A call whose answer was lost is in nobody's list, so the unlisted periods would stay anyway |
| The SDK signs again under a new cut by itself | That is the replay, with one more step |
| A file of barred ids beside the checkpoint | A program that loads only the checkpoint would accept the cut without the ids, and a gateway could read one file between the two writes |
| Failing a barred id without asking the ledger | It may have committed since, or the file may be wrong. "Rejected" would then have it paid again under a new id |
| Sending a barred id with an expiry in the past, so that the ledger rejects it for everyone | It would use up the id of a withdrawn draft, and cannot be done to a draft that others have signed |
| Barring only ids from beyond the cut | Not every file has heights, and a later cut may go further back |

## What we first got wrong

The refusal must be safe for programs that know nothing of it, since after a cut it is all that they get. We found three flaws by reading those programs.

- It had a code of its own. The TypeScript SDK of format 6 takes an unknown code for a rejection, so the ledger certifies `conflict`, and today's SDKs show `other_cut` by the cause.
- As a repeat, which it is in spirit, the Go SDK of format 6 would take it for the refusal of an earlier submission, and sign new attempts for ever. So it is not marked as one. It is kept out of history by its cause instead, or anyone with old bytes could fill that.
- It has the id and the intent of the same call signed afresh. A liar could have shown it as the refusal of that one, while it committed. So it says which cut the refused call named, and doors and clients pass over one that is not theirs.

A draft travels inside an inbox's query as bytes, so the check for later fields did not see its new one, and a ledger in format 6 would have answered what its older validators refuse. `TestFormatSixTakesNoCallAndNoDraftThatNamesACut`.

## What stays

- Skipped version numbers. No draft needs them now, but a program that is set up with a version's number signs that afresh after the cut, and must not get another source.
- Unlisted periods and `propose reconciled`. An id that may stand on a peer needs both the operators' word and a new signature.
- Queries name no cut. A replayed withdrawal does only what its signer had asked, and never lets anything run.
- `Trust.Accept` cannot demand the ids as the command does, since a program may have none, and existing programs call it.
