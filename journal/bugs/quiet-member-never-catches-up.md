# A quiet member's gateway stream never reached its next payment

**Found by** a model that tested followers.

**How it showed.** Every stream ended with 200 and an empty body, and a poll from the same cursor got 503.

**Cause.** A cursor came only with an entry. Each request searched again from the last one, and in the end that took longer than the request had.

**Fix.** `Range.Reached` tells how far a search has come. A stream ends with a line that has only that place, and a poll whose time is up answers with it and
`more`. `Client.Bookmark` gives the cursor its mark from a certified header, or else it would be accepted after a restore. A stream that has neither an
entry nor any progress to show answers 503.

**Test.** `testAQuietStreamMovesOn` in `cli`, and `TestAQuietMembersPlaceMovesOnAndKeepsItsMark` in `client`.

**Cost.** A program must expect a line with no call and no event. A request may end up to 3 s after its timeout.
