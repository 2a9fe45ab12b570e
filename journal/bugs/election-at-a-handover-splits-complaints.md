# A liar could depose a newcomer that was elected just after its handover

**Found by** the simulator, in seed 1862 of `TestWholeValidatorsAcrossASwitchToFormat5` at 2ec11019.

**How it showed.** A lying leader put a forgery into the block that handed the next seat to a newcomer. The newcomer was elected, did nothing wrong,
and was replaced 0.2 s later.

**Cause.** A validator complains when it executes a block that hands over its leader's seat. Two followers executed that block just after the election, and
complained. The rest, the newcomer among them, executed it just before. A complaint lasts for the whole term, so one liar could join the two whenever it liked.

**Fix.** A follower makes no such complaint about the first block that it executes in a term, or about a backlog and the block after it. The newcomer still
resigns if it leads as it executes its handover, and everyone hears that.

**What remains.** A follower that learns of the election first, and then of the last leader's blocks one at a time, may still complain alone. No seed has shown that, but
`TestNobodyComplainsOfANewcomerWhoseElectionOvertookSeveralBlocks` does, and is expected to fail. Leaving every handover to the newcomer would end it, but the lead would then wait for a newcomer that is still starting. We have not tried that.

**Test.** `TestNobodyComplainsOfANewcomerThatWasElectedAfterItsHandover`.

**Cost.** When a term begins with the handover of its own seat, the lead moves on only once the newcomer has resigned, or has timed out.
