# A checker was told the maker's refusal

**Found by** `tools/promises --together`, once, beside faults at four sites.

**How it showed.** A maker's call was refused as `beyond_authority`. The maker and a checker sent it again under the same id, with a limit
that covered it, and were refused with the same words. Nothing had run, and a third submission would have committed.

**Cause.** A new submission begins at attempt 1, and the ledger answers that with a repeat of the earlier refusal. The Go SDK took a repeat
for its own if it had sent the attempt twice, as it does when a leader changes. That does no harm for refusals that are retried, but this
one is not. The TypeScript SDK did not have the fault.

**Fix.** Such a repeat of a first attempt is never taken for the submission's own, unless its id is new. The next attempt does not queue.

**Test.** It has been taken out with roles and limits, as have that refusal and this fix.
