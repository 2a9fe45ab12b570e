# Changes from a listing's cursor said nothing of new rules

**Found by** a tester of f8f3e02b.

**How it showed.** A reader listed a ledger, a contract was upgraded, and the changes from that listing had no `list_again`.

**Cause.** Only a cursor of changes has a fingerprint of the rules. Fingerprints also miss a role that is given and taken away between two pages,
though a listing may have been made meanwhile.

**Fix.** From format 8, a block's change log names those whose rights the block has changed (`rule.RightsLogged`). Both clients say `rules_changed` at
that block, unless the reading began at the oldest changes or at the present, and the block is older than that.

**Cost.** Two bytes and a name in such a block. A follower that lags may be told twice. The blocks of format 7 have no such entry, so there a reader
must still take a cursor of changes before it lists.

**Test.** `TestALogSaysWhoseRightsItsBlockHasChanged`, `TestOutsideAMirrorTakesAnyValueAndFollowsTheRules`, `changes.test.ts`, and
`changes-from-listing-miss-new-rules.sh`.
