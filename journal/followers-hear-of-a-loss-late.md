# Followers hear of a loss late, but they hear

A tester's followers heard of a cut's loss 9 to 20 s after the peers had accepted it. In two runs, some still held lost entries at the end.

The delay comes in steps of 5 s. A validator waits that long for a block that it lacks before it says that the reader is ahead. A follower asks its stream, then every
validator, and then does so again from its last entry. It yields nothing meanwhile, since each request has the mark of a lost block. The two runs ended within that delay.

Nothing was changed. `tools/faults/followers-hear-of-loss.sh` shows that followers in Go and TypeScript end with an error, whether they run or are paused.
