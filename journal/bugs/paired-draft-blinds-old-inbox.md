# A paired clerk's draft hid the whole inbox from an older program

**Found** by a tester of 356aa418, with `paired-draft-blinds-old-inbox.sh`. One such draft made b4049aa6's `inbox` wait until its timeout, even after the draft had ended.

**Cause.** The certified page had a draft's second key, and that release refuses a field that it does not know.

**Fix.** This release states its format when it lists or sends drafts. From format 8, an asker that states none and whose member has no delegates is shown a pair only once it is whole and the asker has signed.
Nothing in a query tells b4049aa6 from 356aa418, which needs the pair in order to submit, so it could not be hidden altogether.

**Cost.** A client's first listing or send on each ledger is made twice. A 356aa418 program of a member with no delegates sees a paired party as yet to sign, until it has sent its own signature.
A b4049aa6 program that has signed a paired draft still cannot list its inbox from when the pair is whole until the draft ends.

**Test.** `TestAProgramOfFormat6CanReadAnInboxThatHasAPairedDraft`.
