# `trace` and the explorer's search left out a ledger that was a second late

**Found by** a model that tested the clients.

**How it showed.** An id was rejected on one root and then paid on another. While the second restarted, `trace` drew only the rejection and exited
with 0. The explorer did the same, and did not ask again, so a paid invoice passed for unpaid.

**Cause.** The search gave up on the other ledgers one second after its first hit, and dropped their errors if it had found anything.

**Fix.** The search keeps account of each ledger until that has answered about all of its members. `trace` draws what it has after a second, says
which ledgers it waits for, and draws their calls as they come. If one has not answered by `--timeout`, it is named, and the exit code is 5.
The explorer names such a ledger above the deals, and asks again, for longer, until it has answered. A ledger that does not know the asker's key
has answered, so it is named but is no failure.

**Tests.** `TestTraceLeavesNoLedgerOutInSilence` in `cli`, and "names a ledger that has not answered a search" in the TypeScript client's
`explorer-truth.test.ts`, which runs Chromium.

**Cost.** While a ledger is down, or gone for good, `trace` draws as soon as before, but ends only at its timeout, and with 5. `status` asks one root alone.
