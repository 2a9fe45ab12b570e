# Tests that failed now and then through their own fault

**Found by** CI, and by a tester of e06120f6 who ran the tests on crowded cores and slow disks. Three more were bugs in the product:
[a slow stop](slow-stop-leaves-no-farewell.md), [history under a backup](history-moves-under-backup.md) and [the inbox](inbox-searches-at-its-deadline.md).

| test | cause | fix |
| --- | --- | --- |
| `TestAFaultyBackupIsNamedAndChangesNothing` | It assumed that the shipped checkpoint was of block 1 | It reads the height from the storage, and demands exactly that |
| any of `internal/validator`, with "race detected" | A validator gave up waiting for a slow disk, and its goroutines logged after their test had ended | Validators of tests wait until they have stopped, and late lines are dropped |
| `TestPollsShareConnectionsOnlyWhileASeatKeepsItsKey` | `net/http` drops a connection whose writer waits 50 ms for a core | It runs on the clock of `synctest`, which stands still meanwhile. It still demands exactly seven connections. Accepting up to ten was proposed, and is weaker |
| `TestPagesOfAStatementFitTheLink` | Its query ran out of the client's usual 10 s, once in 12 crowded runs | It counts bytes, so it runs in memory on that clock |
| other tests of statements in `client` | The same. Alone one takes under 0.8 s in 900 runs, but 32 tests at once under the detector starve each other for over 10 s | They run one at a time, before the others. We first gave them a minute, which a second reader found weaker |
| `TestAStatementComesFromTheObserverWhileThatAnswers` | A starved client rightly went to the seats | It runs on that clock too |
| `TestStateIsNotExportedFromABlockThatIsNotFinal` | By reading, its set-up took a block that was offered early for one that was executed, although a validator may decline | It holds the validator only once its contract has run |
| `TestAnOverloadedQueryIsAskedAgain` | It demands exactly four queries, but a starved client rightly sends an overdue one again. It failed in 1 of 2 crowded runs under the detector, and fails if each answer takes 2 s | It runs on the clock of `synctest`, with the same count. So do three that had not failed, but count requests or spend 3 s of a query's 10 s asleep |
| `TestALookUpOutlivesItsAskerAndStandsInForASlowOne` | By reading, it would hang if the first look-up stalled for 0.2 s as it ended, and its last could outlive it | It runs on that clock, and ends every look-up |
| "drops an old round trip", of the explorer | It took for granted that a trickle of deals always holds something. On a crowded core the trickle stalls while Node checks certificates, and the cut stranded nothing in 4 of 4 runs. The wait for a row then outlasted the deals' patience | It cuts off a ledger's answers, sends a deal, and stops the ledger once that is held. It checks that the hold has stayed. Its demands and limits are the same |
| `TestALedgerThatIsStoppedUnderLoadComesBackWholeFromItsShippedLog` | Waiting for four checkpoints takes 25 to 50 s of its 90, and its 14 recoveries ran in turn. With 110 runnable threads and a busy disk they took over 45 s | The seven operators recover at the same time, still each alone. Its limit and load are unchanged. With every sync slowed by 45 ms it failed, and now takes 55 s. At 100 ms it still fails |
| those that start SeaweedFS | With a long `TMPDIR`, the paths of its sockets were too long | They are relative to its folder |
| those of `internal/migrate` | With the folders of a fifth release, 32 networks ran at once and passed the limit of 20,000 open files. Their proxies then stopped accepting | Six networks run at once, and the proxies open no pipes |

With about 140 runnable threads on 32 cores, `make race` took four times as long, and five tests of `internal/validator` ran out of their 450 s while their ledgers were still making progress. We have not changed them.

`make race` had given every test of the engines one thread. Now only those that use `synctest` have one.

## Repeats

These ran at 987a8912, side by side on three cores of a busy machine, and none failed. All but the inbox's had the race detector.

| test | what had made it fail, and was done again | runs |
| --- | --- | --- |
| `TestABackupThatMayLackBlocksStartsOnlyByACut/comet` | Every sync slowed by 350 ms. A run took 269 to 368 s of its 450 | 50 |
| `TestHistoryInStorageIsServedAcrossARotationAndARecovery` | A pause of 3 s, patched in after a backup has chosen its history | 50 |
| `TestAnInboxDoesNotSearchForLedgersThatHaveGoneWhileNoneAnswers` | Four copies to a core | 60 |
| `TestAFaultyBackupIsNamedAndChangesNothing` | A shipper that is patched to begin its checkpoints 5 s late | 50 |
| a test that only sleeps | Beside it, another stops a ledger on CometBFT with slowed syncs. Both were written for this | 50 |
| `TestPollsShareConnectionsOnlyWhileASeatKeepsItsKey` | Crowded cores, with the one thread that `make race` gives it | 50 |
| `TestPagesOfAStatementFitTheLink` | The same. It ran without the rest of its package | 50 |
