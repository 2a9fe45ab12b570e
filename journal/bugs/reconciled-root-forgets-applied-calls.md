# A root that had done without a peer ran that peer's applied calls again

Seen once by a tester of the fixes to 356aa418, and then reproduced.

**How it showed.** A consortium was founded again, and a root's export lacked deals that a peer had applied. The root's operators expelled the
peer, enacted `reconciled`, and let the peer back. Those deals, sent again under their ids, were applied on the peer a second time.

**Cause.** Only the root guarded against the calls in the peer's `#applied/` lines. `reconciled` drops an expelled peer's claims, so that a
faulty peer uses up no ids, and it also ends the wait for a list that has not come. The peer never sends its list again.

**Fix.** A ledger refuses every call that its own first state lists, as its ports already did. The root ends such a call as a split. A UUIDv7
that is only covered by `uuids-until` may never have run, so it is refused as `peer_may_have_paid`. Sending the list again as the peer returns
would have needed a new message, and would have left a root unguarded until it arrived.

**Cost.** Two reads of the store for each incoming call, on a ledger that was founded on an export.

**What is left.** While the peer is expelled, the root may reject such a call. That is what its operators accept by `reconciled`.

**Tests.** `TestALedgerRunsNoCallThatItsFirstStateListsAsApplied`, and the fault script of this name.
