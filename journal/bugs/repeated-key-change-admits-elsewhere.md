# Repeating a change of key after a cut admitted the member where it had been removed

**Found by** a tester.

**How it showed.** Eve was removed from one ledger, and her key was replaced on two others. A cut of one lost that, and barred the old key. `health` pointed to `propose key`, which
found nothing to change. `propose member @all` then admitted her to the first ledger too.

**Cause.** A barred member is no member, and no other ledger needed the change, so the command took it for a first admission.

**Fix.** Replacing a barred key counts as a change of key, which admits its owner nowhere else. `health` and `propose key` point to `propose member`, which says that an auditor needs `--auditor` again.

The tester proposed to count a barred member as a member. But a lost removal bars a key too, and any later change of key for `@all` would then have undone that removal.

**Test.** `TestReplacingABarredKeyAdmitsItsOwnerOnlyWhereItWasBarred`, `TestTheAgreedCharterHasBarredKeysWhateverElseOfTheCutDiffers`, and `tools/faults/repeated-key-change-admits-elsewhere.sh`.
