# A withdrawn draft could still use up its id, and be rehearsed

**Found by** a model that tested access. The rehearsal was found by a model that read the journal.

**How it showed.** A buyer withdrew a draft and sent corrected terms under its id. The seller signed the first one, which submitted it, and the corrected draft
then got `id_reused` for good. Apart from that, any signer could go on rehearsing a withdrawn draft with the others' consent.

**Cause.** An attempt of withdrawn terms started a tree in order to reject it, which left a memo. A dry run has another intent than its call, so it matched no withdrawal.

**Fix.** From format 4, such an attempt is answered with the withdrawal and leaves nothing behind. A dry run is looked up under the intent of the real call.
The fix is in the ledger, since a co-signer can submit a draft in more ways than by `inbox sign`.

**Test.** `TestAWithdrawnDraftNeitherRunsNorRehearsesNorUsesUpItsID` in `internal/ledger`.

**Cost.** `status` and history no longer show an attempt that came after its withdrawal. The inbox, `withdraw` and `submit` do.

The outside check expected every rejection in history. It now excuses one only if the attempt never started, and was told the very decision that its withdrawal had certified.
