# A receipt left out the clerk who had made a payment

**Found** by a tester of 356aa418, with `submit-drops-maker.sh`. Alice signed a file, Bob countersigned it, and the member's key submitted it. The receipt named only Bob. `send` dropped a colleague's signature too.

**Cause.** A party's place holds two keys, and the clients kept the latest ones.

**Fix.** Both clients keep the key that signed first when they countersign, send or submit. If the ledger turns the draft down, they try again without it, since it may have ended.
Asking first which keys are valid was not possible, since a delegate is shown only itself.

**Cost.** One more round trip for a draft whose maker's key has ended or been replaced. The maker must be known on every ledger of the tree, as it must be for a draft from the inbox.

**Tests.** `testPairedDelegates` and `delegate.test.ts`.
