# The explorer said things that it did not know, and hid some that it did

Found by a tester of e06120f6.

| how it showed | cause | fix |
| --- | --- | --- |
| A deal that a cut-off ledger had not applied was a green "committed" in the list. With no deal chosen, one that had long been applied was "perhaps not yet applied" | History has only the decision, and the root was asked only about a chosen deal | The explorer asks the root about each listed commit until it is applied. Until the root answers, the badge is a grey "committed" |
| The median latency of the standard mix was 0 ms | A call on one ledger begins and ends in one block | Only trees that leave their root are timed |
| An auditor was told for 3 s that it "sees only the deals that it signed" | "Not yet asked" and "no" were one value | The page says nothing until the ledgers have told |
| With the keyboard's focus on a row, no new deal appeared | The list holds still so that one can pick from it, and did not say so | Its heading says "paused" |
| At 380 px, the outcomes and a picked deal were off the screen | The table has six columns, and only a search scrolled to the deal | A narrow list has three columns, and a pick scrolls if the deal is below the list |
| A search beside a stopped ledger ended with Go's errors | It gave the first cause of a ledger's silence | It names the ledger, whose card has the cause |

**Cost.** While a page is open, the explorer sends up to 40 status queries a second. An idle root makes a block for them, once a second while a listed deal is not applied.
A network of one ledger shows no latency.

**Tests.** `explorer-use.test.ts` and `explorer.test.ts`, in Chromium, and `TestCallsOnOneLedgerCountAsCommitsAndAreNotTimed`.
