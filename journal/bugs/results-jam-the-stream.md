# One member's results jammed the stream between two healthy ledgers

**Found by** a model that tested the ledger's rules.

**How it showed.** One member fetched about 100 MB of results over a slow link. Another member's empty deals were refused as `overloaded` or `unavailable`, or hung.

**Cause.** A stream's window held back calls, but never a result that went to its caller.

**Fix.** From format 4, a member's work that came from another ledger waits in its queue while the stream back is full for that member: at half the window
if the member is heavy, and otherwise at all of it. A waiting member stays heavy, or a run of empty blocks would let it fill the other half. A result that is
forwarded to a third ledger is refused at the same marks. Refusing every such result would have been simpler, but a tree with large results could then never commit over a slow link.

**Cost.** One member's results travel at no more than half a window in each round trip. In the script all 28 heavy calls committed, in 22 s, and so did all 71 small ones.

**Test.** `TestResultsWaitForRoomInTheirStream` in `internal/ledger`.
