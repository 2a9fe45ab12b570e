# A seated newcomer was told that it had no seat

**Found by** a tester, as a lead.

**How it showed.** A cut seated a newcomer. Its `approve` of a switch of format said "has no seat".

**Cause.** Its folder had not accepted the cut, so the command looked among the validators from before it.

**Fix.** It then gives `unaccepted_cut`, which says to run `accept`.

**Test.** `TestANewcomerWhoseFolderHasNotAcceptedItsCutIsToldTo` in `cli`.
