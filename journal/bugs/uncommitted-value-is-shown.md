# A value that never committed reached an outside system, a trace and a refusal

**Found by** three testers of 356aa418.

**How it showed.** A change of price waited for a lock and was refused, yet a port's service was asked to hold the new price. A change of
correspondent was withdrawn, yet another member's trace named it. A refusal named a key that was made from an award which had failed.

**Cause.** A reader ran ahead of the waiting writer with its value. Only its vote and its final faults waited for the value to commit.

**Fix.** From format 8 [readers wait](../readers-wait.md). A call or a result that a ledger in format 7 has marked as resting on a guess is refused
before it runs, with no details and no trace. A ledger in format 7 still shows such values itself, until it switches.

**Cost.** That entry has it.

**Tests.** `TestNothingIsMadeFromAWriteThatNeverCommits` searches every leaf, batch, order and listed hold for the value.
`TestAGuessFromFormatSevenIsRefusedBeforeItRuns` has the mixed formats. Both are in `internal/ledger`.
