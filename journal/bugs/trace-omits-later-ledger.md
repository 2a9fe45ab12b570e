# `trace` left out a later ledger that the network folder lacked

**Found by** a model that tested the clients.

**How it showed.** A ledger joined later, and the asker's folder did not have its genesis. An id was rejected on a founder and then paid with the
later ledger as its root. `trace` drew only the rejection and exited with 0. Of an id that was used only there, it said that no ledger remembers it.

**Cause.** The search took its ledgers from the folder. It fetched each one's charter, which names the peers, and kept only the members.
The explorer's search, `in-doubt` and `health` also took the folder's ledgers for all that there are.

**Fix.** `watch.Lacking` names each peer that is registered, is not expelled, and is not in the folder. `@all` and `member list` had that check, and now
share it. `trace` draws what it has, names the ledger and exits with 5, and the explorer shows the same words. `in-doubt` and `health` exit with 1.

**Test.** `TestAnAnswerForEveryLedgerNamesOneThatTheFolderLacks` in `cli`.

**Failed attempts.** None.

**Cost.** `in-doubt` fetches a charter even if the folder has one ledger. A script whose folder lacks a ledger fails until the genesis is put there.

**Left as it was.** `inbox` and `checkpoint` cover the folder's ledgers. An empty inbox and a checkpoint name those, and asking every validator for its
peers would fill a modest link at each look at the inbox. `health` cannot learn the peers without a key, and a validator's folder holds no other later ledger.
