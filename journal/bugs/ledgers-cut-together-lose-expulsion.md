# Of three ledgers that were cut together, one came back without its expulsion

**Found by** a tester, in one recorded run. A test of the ledger alone repeats it.

**How it showed.** Three ledgers expelled a root in turn, and each was cut to before its own expulsion. Two got theirs back, and the last trusted the root.

**Cause.** The others' cuts had lost every copy of the last one's deposit. It would have taken their word instead, but each says where it stands before its own deposit has returned.

**Fix.** A ledger that returns a deposit from a peer's lost blocks counts the expulsions in it as that peer's word.

**What is left.** If every ledger goes back to before all the expulsions, [no trace of them survives](../limits-of-a-cut.md).

**Tests.** Those of `internal/ledger/lost_peers_test.go`.
