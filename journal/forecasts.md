# Readers go on while a writer waits

## The problem

Every deal reads its country's tariff under a shared lock, and holds that for about five of its seven hops. A change of tariff waits for those holders, and every later reader waits behind it,
for up to five hops. With one change in 5 s, that is 0.8% of deals at 60 ms a hop, and 2.1% at 170 ms. So it sets p99 just where the links are slow.

Some wait cannot be avoided. Old readers come before the writer in the serial order, and new ones after it. So no new reader may commit until every old one has all its locks.
But only the new reader's *vote* has to wait for that. Its calls to other ledgers do not.

## The rule

1. **Forecast.** When a call that has run only its first method, on its own root, must queue to write a record that others only read, the ledger runs that method once more on the side.
   This changes and holds nothing. If the method returns, makes no call and changes no other existing record, then what it wrote is the waiter's forecast. The writer stays an ordinary waiter.
2. **Guess.** A first attempt that would queue behind that writer for a shared lock joins the queue as before. But its method is given the forecast at once, and goes on.
3. **Check.** The ledger casts no vote for the tree, and as its root does not commit it, until the lock has really been granted. It then compares the record with the guess. If they differ, the tree is refused as a `conflict`.
4. **No rejection rests on a guess.** Every call, result and report that the tree sends from then on is marked, and marks the tree where it arrives. A final fault that arises in a marked tree becomes a `conflict`.
   The retry does not guess. A marked message is never sent to a ledger of format 4: the tree is refused instead, and a ledger with such a peer makes no forecasts.

The only new things in messages are one flag in `Call` and one in `Result`.

## Why it is safe

A tree that commits has held the shared lock from before its vote until its decision, and the record had the value that it used. Its other locks were held over that moment too. Methods are deterministic, so
it did just what it would have done had it waited. This is strict two-phase locking with one lock taken late, and nothing in the argument depends on the forecast being good.

A fault that is not marked depends on no guess, so it would also have arisen while the reader waited. The root cannot commit without the guessing ledger's vote, because of the shares in the tally.

A guess is an ordinary waiter to wound-wait, so every cycle still has an older tree that waits for a younger holder. The writer keeps its place. It [once gave way, and could starve](bugs/tariff-change-refuses-its-readers.md).

A faulty ledger can drop the mark and reject a tree that it takes part in, or add it and have that refused. It could do both before.

**What is given up.** If the writer is then withdrawn or refused, other ledgers of a reader's tree have been sent arguments that were made from a value which never was committed. No client,
query, dry run or event sees those, since the refusal replaces the fault's words. Those readers need a second attempt, where they used to go on.

## Options

| option | verdict |
| --- | --- |
| Let readers pass the writer | it starves |
| Wound the old readers | they lose more than the new ones gain |
| Commit the writer at once, and let old readers finish on the old version | a slow old reader can then see a deal that used the new one |
| End the old readers' leases, and let the horizon find such cycles | the stamp reaches their roots in one hop, and aborts nearly all of them |
| Give the writer its lock early, and let readers see its provisional write | the same gain. But safety then rests on a graph of dependencies, and an old reader that goes on to write deadlocks with it |
| Have the contract date each tariff ahead | it changes the scenario, and cures one contract |
| Forecast, guess and check | chosen. The longest wait falls from five hops to two, and two fifths as many deals wait at all |

## What it gains

These are whole validators in virtual time, on four sites without London, with 60 deals a second of the standard mix for two minutes:
`go test ./internal/scenario/virtual -v -run Latency/without-london -rate 60 -duration 120s -idle 15s -seed N`. Only the forecast was switched off. No deal was refused.

| p50 / p99 in ms, until applied | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- |
| readers wait | 1,191 / 1,488 | 1,194 / 1,485 | 1,196 / 1,550 |
| readers guess | 1,194 / 1,310 | 1,201 / 1,340 | 1,198 / 1,361 |

That is 10 to 12% of p99. On d585f64c, leaving out the changes of tariff altogether gained 11 to 15%, so little is left.

A wrong guess was that no wait could exceed two hops. At 10,000 deals a second, 0.05 to 0.25% of deals wait three or four. The likely cause is an old reader that comes late, such as the second sale of one cargo,
which passes the writer by its age. Making the writer older would stop that, but it would then wound the holders. That was not tried. A reader of an exact balance, as in `hot-row`, still stalls every deal that changes it.

## What a second reading asked

| finding | answer |
| --- | --- |
| A reservation of a wrongly guessed amount must not give another tree a final verdict | No reservation of an undecided tree can. `TestAWrongGuessIsRefusedAndDecidesNothingElse` |
| A member must not be able to inject a value | The writer has passed its method's rules by the time that it waits, and a dry run is in no queue. `TestOnlyAPlainWriterIsForecast` |
| Siblings, and reports between parallel branches, must be marked too | The mark is on the tree's presence. `TestNoRejectionRestsOnAGuess` |
| It must survive a checkpoint, and be metered | Those tests restart after every block. The run on the side is charged to the writer's lane |
| A call with one attempt must not be refused where it used to commit, if the writer commits | True, but for two cases. A new reader may take another lock before an old reader that needs it, and is then wounded. Or an older writer arrives after the guess. Either needs a second conflict within the same few hops |

A call that would have been rejected is now refused first, if it ran ahead of a writer. The simulator's `TestTariffSeeds` catches an unchecked guess, and a vote on a guess, at its ninth seed.

Format 8 [ended all this](readers-wait.md).
