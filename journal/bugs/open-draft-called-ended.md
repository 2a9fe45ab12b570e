# A draft was called ended while its ledger awaited a peer

**Found by** a model that read the code of cuts.

**How it showed.** After a cut, `SharedDraft.Ended` said that a draft would never run, and it ran after `propose reconciled`. The ledger itself dropped a draft with a UUIDv7 from the inbox, though that could run once the absent peer was heard.

**Cause.** `too_old` stood both for an id that never runs and for one that is held back, and the ledger and the client each had a rule to tell them apart.

**Fix.** The ledger gives the second kind a `standing` outcome of unknown status, and both use one function. The TypeScript SDK has no such predicate, and shows that outcome.

**Cost.** Go programs of e06120f6 still call such a draft ended.

**Tests.** `TestADraftThatIsCalledEndedNeverRuns`.
