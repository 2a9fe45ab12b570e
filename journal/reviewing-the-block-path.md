# Reviewing early execution and the gentler judge

Distant validators came to execute a block before it is final, and the judge of leaders gained many excuses. This records what a review of
those steps found, and what it tried without finding anything.

## A backup that stopped a validator from stopping

Reading the state between two blocks used to fail only before the reader was called. With early execution it could also fail afterwards, if the
block did not become final in 2 s. The export was taught that, and the backup was not. So on a distant ledger that had lost its quorum, a
backup failed with "it has no state yet", and kept its claim on the replica. That validator could then neither shut down nor go back from an abandoned block.

The tests missed it because the one test of a block that stays unfinished tried only the export, and the simulator has no live backups. A backup
reads the last checkpoint, which is certified, so it now waits for nothing. Both readers take and release the state through one function.

## Padding with a few large inputs

Padding came to be counted in inputs: more than 128 old ones beyond the new. A leader could therefore add 128 old calls, queries or batches of any size to every block,
up to the 8 MiB of a payload, and stay for good. The time that followers spent on them even added to their patience. An honest leader that was sent
large old calls never became wary either. The pool rationed repeats by their bytes already, so the judge now counts bytes too.

Guessing which calls were old from their number would have spared a field in the ledger's result. But that must take the smallest for the old ones, and so any
real load would have hidden the padding. The tests missed it because every liar that pads does so with many small calls.

## Two followers that are kept in the dark

The judge blames no leader while no certificate can be had, on the ground that a leader cannot keep one from a follower that asks everyone. With one
accomplice it can. The two order blocks with three honest validators, send nothing to the other two, and keep their shares back. Followers do not hear each other's
votes, so those two, if they have no clients, expect nothing until their next heartbeat.

We tried this in the simulator, with clients on the other three seats only.

| the liars | what happened |
| --- | --- |
| always keep the blocks back | The two keep nudging, and so hear all votes. The leader went after about a second. That was our first guess, and it showed nothing |
| do so for 1.8 s in every 3 s | Nothing was certified for 0.8 to 1.6 s, and in all three seeds an honest successor was then deposed |
| the same, with the first change below | The longest wait in six seeds was 0.86 s, and no honest leader went |

A validator that is asked for the certificate of a block that it has not executed now wakes its engine. One asker is enough, since a liar can demand
a block with a nudge anyway. The successor went because its questions had come to be a second apart, and it could propose nothing without the
answers. So a new term begins with a new question.

The wait that remains is the two followers' half timeout, and their requests to the silent liars for the blocks. It is still not charged to the leader, which goes
only if it withholds certificates for longer than that. The simulator missed all this because its liars' victims never change, and its clients use every seat.
It still has no such liar, and two scripted tests stand in for one.

## What held

| question | answer |
| --- | --- |
| Can five shares belong to a block that is abandoned? | No. A slot after a final one has one notarized block, and the pledge is synced before the vote is signed |
| Can a handover be anticipated? | It is executed, but no share leaves, and what the old epoch anticipates past its end is dropped |
| Can an unfinished block reach a checkpoint or a snapshot? | Its writes are frozen early, but captured only at delivery, and saved only after the certificate |
| Can a replay contradict an early share? | The share is recorded with its block, and compared like any other. The unsynced window is as long as before |
| Can a client hear of an unfinished block? | A shortcut is overheard only once it has five shares. `Inspect`, `Holds` and the metrics are the stated exceptions |
