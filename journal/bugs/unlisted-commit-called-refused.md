# `status` said "refused" of a deal that other ledgers had applied

**Found by** a tester of 2df453c6.

**How it showed.** A root was cut back to when a deal was undecided, and opened without its participants. A resend was `too_old`, but `status` certified a refusal. The inbox also hid the drafts that were `too_old` only until the period was reconciled.

**Cause.** Only resends and withdrawals asked whether the id may be of an unlisted period.

**Fix.** `status` asks that too. The inbox keeps and lists such drafts.

**Cost.** The root's history still has the refusal of the attempt that was undecided. Clients show such a draft as `too_old`.

**Tests.** `TestACallThatAnUnheardPeerMayHaveIsNeitherRefusedNorEnded` and `tools/faults/unlisted-commit-called-refused.sh`.
