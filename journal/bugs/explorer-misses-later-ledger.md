# An open explorer page never showed a ledger that joined later

**Found by** a model that fixed the clients, from an earlier lead.

**How it showed.** A ledger was registered, and its genesis was put in the network folder. All its validators were down, but the open page did not show it, or say that anything was wrong.

**Cause.** The explorer listed the ledgers once, when a page first asked. It also passed over the peers of a ledger that its folder did not have.

**Fix.** It looks for new ledgers whenever the page asks. Until the folder has one that another ledger has registered, the summary says that it is not shown.

**Test.** `explorer-later.test.ts`, in Chromium.

**Cost.** The summary is a warning for as long as the folder lacks such a ledger.
