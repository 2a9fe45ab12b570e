# Files and networks as operators have them

Six small faults, each found by using the product as an office would. None gave a wrong answer.

| how it showed | cause | fix, and test |
| --- | --- | --- |
| Under `flock NETWORK_FOLDER`, a command never ended after a rotation | It waited for the same lock, with no limit | The lock is a hidden file of our own, and the wait ends. `TestChangesTakeTurnsWhileASchedulerLocksTheFolder` |
| macOS's `._NAME` files stopped commands | They were taken for ledgers, keys and proposals | Hidden files are passed over. `TestHiddenTwinsAreNoFilesOfTheNetwork` |
| After a full disk, `verify` stopped for good at a torn receipt | The next export was joined to half a line | A line that does not fit is taken back, and `verify` and `renew` read past one that a crash has left. `testVerifyExitsByTheOutcome` |
| The gateway served a certificate past its expiry, and SIGHUP stopped it | It read the files once | It reads them again. `TestARenewedCertificateIsServedOnceItHasItsKey` |
| nginx held back an event stream, and ended a quiet one | No header against buffering, and no byte while quiet | The header, and a cursor every 20 s |
| The TypeScript SDK kept memory for each call that shared a signal | `AbortSignal.any` on Node 20 | One listener for each signal. `waits.test.ts` |
