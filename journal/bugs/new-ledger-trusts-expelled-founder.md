# A new ledger trusted a founder that all others had expelled

**Found by** a tester of e06120f6.

**How it showed.** The expelled founder's call committed on a ledger that had been added by the manual's steps.

**Cause.** A ledger begins by trusting every founder, and its part of `propose ledger` only added peers.

**Fix.** That part also expels any ledger that at least half of the others have, and registers no such ledger. `health` warns of any difference that is left.
`propose` adds those expulsions to whatever proposal is the ledger's first. Until that one, the ledger runs a founder's trees only if another founder's deposit vouches for it, and no more have expelled it than vouch.
The founding file could not carry the list, since it is assembled with no connection. Heeding only the expulsions in deposits would leave the time in which the expelled founder is the only one to have registered the ledger.

**Cost.** A ledger that only one founder registers must enact some proposal before it takes that one's calls. Two expelled founders can vouch for each other until two sound ones have registered it.
A founder in format 4 or 5 vouches for all, and `propose` goes only by the ledgers that answer.

**Tests.** `TestANewLedgerExpelsThoseThatTheOthersHave`, `TestANewLedgerRefusesAFounderThatTheOthersHaveExpelled` and `tools/faults/first-contract-trusts-expelled-founder.sh`.
Two expelled founders can still vouch for each other, so `TestTwoExpelledFoundersCannotVouchForEachOther` is expected to fail.
