# A client that had been frozen blamed a healthy ledger

**Found by** a model that fixed the clients, from an earlier lead.

**How it showed.** After 12 s under SIGSTOP, `list` ended as `unavailable`, with "the ledger has not answered". After 35 s, so did `statement` and `events`, and TypeScript's `list` and `history`.
Against scripted validators, a reader that lost the answer of the only one that kept some history even ended as `pruned`.

**Cause.** The client's own patience ran on while the process stood still. It woke to find its time used up, and asked nobody again.

**Fix.** Both SDKs read the time every second, and take a gap of over 3 s for a standstill. A wait whose length the client chose then begins again, and a round of questions that
a standstill has cut into cannot end as `pruned`. A deadline that the caller gave is kept, and so is the `--timeout` of a command.

**Tests.** `TestAReaderThatWasFrozenDoesNotBlameTheLedger` in `client` and `frozen.test.ts` stop a real process. `sources.test.ts` has the case of `pruned`.

**Cost.** A client that has read anything wakes once a second. One that keeps standing still can wait out a real outage for longer than its patience.
