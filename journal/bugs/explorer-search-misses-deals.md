# The explorer's search denied deals that existed, and a picked refusal never changed

**Found by** a model that tested the explorer in a browser.

**How it showed.** Search said that no ledger remembered the deal of a member who was admitted after the genesis, or a dry run that was in the list beside it.
A refused deal that was picked from the list stayed refused after it had committed.

**Cause.** An id belongs to its submitter, and the search tried only the members in the genesis, as `trace` did. A ledger keeps nothing under a dry run's id.
Only a deal that had been searched for was looked up again.

**Fix.** Both try each ledger's present members too, as three of its validators report them. The explorer adds the submitters and dry runs in its own lists.
A picked deal is followed, and its earlier attempt stays below the new outcome, so that the reason for the refusal can still be read.

**Test.** `explorer-truth.test.ts` in Chromium, which also runs `trace`.

**Limits.** A ledger keeps no list of former members. One who both came and went after the genesis needs `trace --submitter`, and the message says whose deals were searched.
