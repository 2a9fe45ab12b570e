# Leads about trees and values

A tester of e06120f6 named other places where each bug that it found might be, and some leads that it had no time for. The verdicts are for format 6.

| lead | verdict | shown by |
| --- | --- | --- |
| A dry run of a deal that funds its own parallel debits is refused at first | fixed with the real call | `TestADryRunThatFundsItsParallelDebitsPassesAtOnce` |
| Such a dry run is judged by room that it never used, when it reads the balance | the same | the same |
| Parallel credits near the top of the range compete in vain | fixed with the debits | `TestDealsThatFundTheirOwnParallelChangesCommitSideBySideAtOnce` |
| A first branch that ends with `Forward` is served second | fixed with calls | `TestTheFirstBranchIsServedFirstHoweverLateItReachesTheBalance` |
| A turn is kept for ever on an account that always has credits in flight | fixed with the stranded credit | `TestADealTakesTurnsAtAnAccountThatAlwaysHasCreditsInFlight` |
| A method that debits and starts a call, many times over, needs a round for each | [fixed](bugs/many-turns-outlast-deadline.md) | `TestManyTurnsTakeFewRounds` |
| A ledger that has just been registered counts as one of format 4 | a bug, [fixed](bugs/unheard-root-lets-arrival-decide.md). Its dry runs [measure nothing](bugs/old-peer-lets-dry-runs-measure.md) either | `TestBranchesOfARootThatHasYetToBeHeardLeaveNothingToTheirArrival` |
| A co-signed draft that the gateway submits is always refused | fixed at the root, whoever submits | `TestACosignedDealTakesTurnsInItsOnlyAttempt` |
| So is a call with one signer and no patience | no bug. It gets the retryable refusal that it asked to see, and the next attempt under its id takes turns | `TestBranchesThatCompeteEndAsIfTheyHadTakenTurns` |
| `Balances.Scan` and `ScanUpTo` clash with their own calls | [fixed](bugs/scan-clashes-with-its-own-call.md), in the code that all scans share | `TestALoopSeesTheWritesOfJustTheCallsThatItHasAwaited` |
| Two parallel reads for update clash, though neither writes | [fixed](bugs/branches-clash-without-a-write.md) | `TestBranchesClashOnlyIfOneWritesWhatTheOtherTouches` |
| A slice with its own reader, or an inherited `UnmarshalText`, loses a field | [fixed](bugs/reader-passes-over-field.md) | `TestNoMethodForReadingLosesAFieldUnnoticed` |
| A result with a list of enums is misread | [fixed](bugs/list-of-enums.md), in the reader that arguments share | `TestAListOfByteSizedEnumsIsReadByTheirMethod` |
| The check for altered values skips the elements of such a list | no loss. A byte holds no string or time that could be altered | reading |
| A struct that embeds two writers loses their unexported fields | a bug, [fixed](bugs/two-embedded-writers-lose-field.md) | `TestAStructThatEmbedsTwoWritersLosesNothingThatEitherWrites` |
| A participant of format 4 hears of no loan, so two ledgers may each decline to wound | only a delay. The deadline ends it with a retryable refusal, and that ledger could not read a loan | reading |
| A credit that needs a lock before it credits gets no loan | no bug. It has reserved nothing, so an older debit is rejected at a true place in the serial order | reading |

The tester also said that it had only read the code for ids, for leases under wrong clocks, for events and for `contracttest`. It named no suspect there, and we did not search them.
