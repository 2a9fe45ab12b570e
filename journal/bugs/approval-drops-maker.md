# A receipt omitted the clerk who made a payment that another approved

**Found by** a trial of f2e4e660, with `approval-drops-maker.sh`. It was never released.

**How it showed.** A paired key signed and sent a draft, and an unpaired key approved it from the inbox. The outcome and its receipt named
only the approver.

**Cause.** A signer has one place in a draft. A second signature joined the first only if both keys were paired, and a weightier key replaced it.

**Fix.** The key that signed first stays in the place as its second, whichever key approves it, and however many do.

**Test.** `TestADraftKeepsItsMakerWhoeverApprovesIt` and `TestADraftThatIsSentWithACountersignatureKeepsBothKeys` in `internal/ledger`.

**Cost.** The member's own key no longer takes the maker's place. If another ledger does not know the maker, the member must add it there,
revoke it, or prepare the draft again.
