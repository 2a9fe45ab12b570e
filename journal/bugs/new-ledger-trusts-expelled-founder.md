# A new ledger trusted a founder that all others had expelled

**Found by** a tester of e06120f6.

**How it showed.** The expelled founder's call committed on a ledger that had been added by the manual's steps.

**Cause.** A ledger begins by trusting every founder, and its part of `propose ledger` only added peers.

**Fix.** That part also expels any ledger that at least half of the others have, and registers no such ledger. `health` warns of any difference that is left.
`propose` adds those expulsions to whatever proposal is the ledger's first. Until that one, the ledger runs a founder's trees only if every other founder's deposit vouches for it.
At first one founder's word was enough, but two expelled founders could give that to each other, and one in format 5 was taken to give it to all.
The founding file could not carry the list, since it is assembled with no connection. Heeding only the expulsions in deposits would leave the time in which the expelled founder is the only one to have registered the ledger.

**Cost.** Unless every founder is in format 6 and registers it, a new ledger must enact some proposal before it takes their calls. `propose ledger` drafts one that restates its limits, if it names the new ledger and has nothing else for it.

Until then it hears only founders, so it deals with one that every other founder deals with, even if later ledgers have expelled that one.

**Tests.** `TestANewLedgerExpelsThoseThatTheOthersHave`, `TestANewLedgerOfFormatSixThatNotEveryFounderVouchesForGetsAProposal`, those of `internal/ledger/vouching_format6_test.go`, and `tools/faults/first-contract-trusts-expelled-founder.sh`.

**Later.** From format 7 it [names the founders that it trusts](../reopening.md#founders), and nobody vouches.
