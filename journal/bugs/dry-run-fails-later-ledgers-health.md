# One refused dry run left a later ledger's health failing

**Found by** a model that tested the system on validator processes.

**How it showed.** Ledger c joined, and only a registered it. A dry run on c called b, and was refused. From then on `health` said that c could not reach b, with every validator up.
When a went down, refusals named c and not a.

**Cause.** Only an acknowledgement ends a suspicion, and b never gave one. [The earlier fix](later-ledger-waits-for-stranger.md) covered the validators' links, but not the ledger's own suspicion.

**Fix.** From format 4, a later ledger does not report that it suspects a peer which has never greeted it, and does not count that peer when it judges whether it is cut off itself.
Calls to that peer are still refused. If none of its validators answers, `health` still says so.

**Test.** `TestALatecomerMissesOnlyTheLedgersThatHaveRegisteredIt` in `internal/ledger`.

**Cost.** If a peer has registered the ledger, and its greeting cannot get through although its validators answer, only that peer's `health` fails.
