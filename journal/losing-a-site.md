# The second in which a site is lost

## The problem

On separate machines, the worst second as London went had a p99 of 2.9 to 5.5 s. A deal without London needs about 1 s, so the rest was the change of leader and its wake.
[The return](copying-changes.md) has its own entry.

## The change of leader

These are the ms from the cut in one ledger, in virtual time at 400 deals a second, for one seed.

| | before | after | by |
| --- | --- | --- | --- |
| Europe wishes for another leader | 282 | 166 | the roll call |
| Virginia's wishes arrive, and the term begins | 387 | 262 | |
| Virginia has the last blocks, and the leader can propose | 502 | 262 | Virginia asks the first seat whose nudge shows them. No slot is skipped that nobody has voted in |
| p99 of the worst second | 1,625 | 1,285 | |

On real processes the term began only after 480 to 690 ms, since the timeout grows with the gap, and does not begin until a block is overdue. The timeout cannot be much shorter, since one machine may stall.
But two machines seldom stall together. So followers of a steady leader that falls quiet call the roll, and give up at once if its whole site fails to answer (`replica/silence.go`).
What is left is two gaps, three near round trips and 70 ms to be sure, one crossing of the ocean and back for the wishes, and another for the first block.

## Its wake

These are single runs on a shared machine, whose speed varied twofold, so they show causes and not gains. Each had the roll call.

| deals a second | p99 before; in the worst second | what the deals' own times showed | change |
| --- | --- | --- | --- |
| 8,000 | 0.55 s; 1.36 s | The backlog went into the first block | |
| 8,000, crowded | 0.85 s; 2.6 s | `title` took 0.7 s to order its backlog, in blocks that doubled from about 250 calls | A distant ledger's new leader begins with room for 0.4 s of its steady load, and followers forward as much |
| 10,000, crowded | 1.5 s; 5.2 s | `title` now took its backlog in two blocks. `cash` took calls from only its five smallest members for 1.5 s. The rest then came in one crowd, and many needed a second attempt, we suppose for want of locks | A call that a recent block has had costs the throttle's allowance nothing |

Our first cure for the last row gave each new leader a larger allowance. It failed there, we think because the client had moved before the lead did. A test of it did find that
[followers could shed load for ever](bugs/follower-sheds-for-ever.md).

A seat that had been cut off also used to complain of its leader when it returned, for the broken link or for a call that it had held. Those complaints stood for the whole term, so one more wish would end it. It now makes neither.

## On separate machines

One run of 2d068a52 had its three new leaders about half a second after the cut, and then collapsed. One Frankfurt machine lost a fifth of its time to its host, and every quorum needed it.
Followers replaced one leader after another for late certificates, though the late share was mostly that follower's, and two ledgers moved the lead to spread their hosts. Neither happens now while f seats are down.
All the others have then voted for each block, so the leader has kept it from nobody.

One run of df8b5163 did not collapse. The three seconds from the cut had a p99 of 2.8, 2.6 and 3.15 s, where cc7c8982's worst was 4.2 s. Only `finance` ever took over 2.7 s, and `cash` had refused 312 attempts as overloaded.
We take that to be the cap of 1,900 locks, which 1,500 loans a second fill once each holds its lock for 1.27 s. A retry then costs over a second.

## Options

| option | why not |
| --- | --- |
| Name the next leader to clients and peers once f + 1 seats wish for it | Virginia's readings already arrive with its wishes, so it would gain about 20 ms, and liars could make the name flap |
| Answer a repeated call from the last blocks' leaves | It would spare the first blocks a few thousand repeats, for an index on every validator. Not built |
| Clients send their newest calls first | The oldest have lost their answers, and are as urgent |

## A severed leader

In one run at 6,000 a second, the leader went after 2.1 s. The worst second's p99 was 2.3 s, and p99 was as usual 3 s after the fault. [An earlier run](limping-leaders.md) stayed slow. A follower that had begun to shed during
the stall would explain that, but we did not see it again. We did not shorten the 2.1 s, since batches that wait in a leader's own backlog could then make a dead peer look like a cut link.
