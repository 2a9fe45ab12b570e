# A run of loans and deposits outlasted its deadline

**Found by** a tester of [the fix](many-turns-outlast-deadline.md).

**How it showed.** 30 loans alternate with 30 deposits on an empty pool, and a third ledger screens each. With 100 ms between the ledgers, format 5 committed the run in 2.3 s. Format 6 needed 22.5 s, which is past the default deadline.

**Cause.** The first loan is repaid after the first deposit, which was started later. A hold had one mark for any race, so that race of two credits made it treat the debits as if they had raced too. The tree then ran again, with a round trip for each turn.

**Fix.** Races are noted for each direction. A race of credits matters only to the top of the range.

**Cost.** None is known.

**Not fixed.** Branches whose debits do race, with calls to other ledgers between them, still take a round trip for each turn. So 60 branches of "debit 5, call, debit 5" on a pool of 100 end as `deadline` on a slow link, where format 5 says `insufficient`.
The tester proposed to skip the second run if a tree has only debited. But a branch that is short may be about to repay, and then the order of the starts commits.

**Tests.** Two cases of `TestManyTurnsTakeFewRounds` fail without the fix. `TestAnOverdraftWithCallsBetweenItsDebitsTakesFewRounds` shows the rest, and is expected to fail.
