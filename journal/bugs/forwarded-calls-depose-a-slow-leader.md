# A burst of forwarded calls cost a slow but honest leader its term

**Found by** a model that ran new seeds of the whole validators. It was seed 703936.

**How it showed.** Clients sent 1,000 calls of 2 kB to two ledgers that had just started, on the simulator's slowest machines. Nothing failed and nobody lied. One leader was replaced before its first block.

**Cause.** A follower forwarded each call as it came, in an offer of its own, until 128 KiB were under way. That made about 60 offers. The leader checks an offer's signatures before it reads
the link's next message, and each check took 18 ms however few calls it had. So for 1.1 s it saw none of its followers' clock readings or nudges, and could not propose.

**Fix.** A follower sends its leader four offers in each gap, and can save up one gap's worth. Calls that come faster share an offer, whose signatures are checked together.

**Cost.** A call that reaches a follower just behind several others waits there for up to a quarter of a gap.

**Test.** `TestCallsThatComeCloseTogetherShareOffers` and `TestWholeValidatorsOnTheSlowestMachines`. In a build that made every world such a burst on the slowest machines, 8 of the first 29 seeds lost an honest leader before the fix, and none of 120 after it.
The lost term was not reproduced on real processes.
