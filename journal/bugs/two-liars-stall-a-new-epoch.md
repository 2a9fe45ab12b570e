# A ledger with two liars stood still after a rotation

**Found by** a model that ran 10,000 new seeds of the whole validators. Only seed 902532 failed. No release has the bug, and no answer was wrong.

**How it showed.** A ledger with two liars lost power just after it had handed a seat over. All seven came back and stood at block 24 until the run gave up, 26 s later.
Two honest validators, one of them the leader, had not caught up with their engine.

**Cause.** A validator that starts needs answers from four others. A peer that still replays the epoch before cannot give one, so the starter must ask again, which it did
at half its timeout. That timeout allows for the fourth quickest seat that takes part, and a seat that abstains or has not answered takes no part. With one honest seat in
that state, the fourth quickest was a liar, which answered pings late. The timeout was then 60 s, so the second question came after 30 s.

The rule rested on the argument that liars can stop a ledger anyway when fewer than five honest seats take part. But the same timer is what brings an honest seat back.
We had met this once before, for a newcomer, and had fixed only that case. A seated validator had the same fault: if nudges were dropped while the links stayed up,
everyone could wait for 30 s before asking again.

**Fix.** A starter that lacks its answers deposes nobody, so its timeout no longer allows for other seats' disks and distances. Any validator that is in a long wait nudges
the seats that seem absent every 2.5 s. The `comet` engine does not have the fault, since its waits follow the third-longest round trip of all the seats, which two liars cannot move.

**Tests.** `TestLiarsCannotStallARestartAfterARotation` paused for 30 s without the first half of the fix, and `TestLiarsCannotPutOffTheRepairOfLostMessages` for 29 s without
the second. They replace the test of that one seed.

We also ran seven processes under load, of which two were built to claim 10 s syncs and never to vote. The honest five were killed some tens of milliseconds after a handover,
and started 0.4 s apart. Without the fix, two of three runs committed nothing for 22 s and 37 s. With it, all six runs committed within 2 s.

**What remains.** The liars can still draw out bounded waits while an honest seat abstains. A restarted validator then waits for 10 s before it trusts its own record. We left
that alone, since a shorter wait would make it likelier that a rewound disk votes twice.

**Cost.** One small message every 2.5 s to each absent seat, while a ledger is stuck with a timeout of over 5 s.
