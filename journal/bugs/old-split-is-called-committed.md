# An old deal that a port had split was called committed

**Found** by a tester of 356aa418, with `old-split-is-called-committed.sh`. `status` exited with 8 for an order that had been written off, and with 0 once its id was old.

**Cause.** A brief outcome names no orders, so no port was asked. Only the commands asked at all: both SDKs' status gave the root's word alone, and a port that did not answer left the exit code at 0.

**Fix.** `Client.Fate` adds the ports' word to an outcome, and finds an old commit's orders in its deciding block. `Status` and `Withdraw` call it, so every command and page has its answer.
TypeScript has the same function, and `client/testdata/fates.json` has cases for both. What cannot be checked is not known. If the block is gone, a consortium that has never had a port is still told that all is well.

**Cost.** The status of an old commit reads one block of history. That of a commit whose port's ledger is down takes ten seconds, and `status` then exits with 5.
`batch` without `--booked`, a listing of the inbox, and an SDK's repeat of a call still give only the root's word.

**Tests.** `TestADealThatAPortHasSplitIsCalledSoAtAnyAge`, `TestThePortsWordsGiveOneFate`, `fate.test.ts` and `booked.test.ts`.
