# Only formats 6 and 7 run

## The problem

Every rule that had changed stayed alive in its old form, and a ledger could stay in format 4 or 5 for as long as it liked. Each mend of a cut or a settlement was then written
for every pair of formats, and the README listed what could not be mended, since an old format's results are fixed by its logs: healthy ledgers that differ after a cut, an old approval
that undoes a revocation, a Go record that loses a field, and a rejected tree that is settled as committed.

## Options

| option | why not |
| --- | --- |
| Convert at the first new block, as formats 1 to 3 do | Readings have had one domain since format 4, so a lying leader could raise the format, and old seats would certify something else |
| Refuse to start while a seat or a peer runs an old format | One liar's hello would stop every restart |
| Have the switch wait for old peers | Accepting a cut needs the switch, so one old peer would keep a cut ledger closed |
| Hold back an old ledger's deliveries that carry calls, until its switch | Decisions come in the same stream, so the trees in flight would not end. The tests of upgrades hung on this |
| Have a ledger in format 6 take no calls while any peer is older | A rolling upgrade would become an outage, even for calls that never leave the ledger, and even for a peer that is gone |

## What was chosen

Validators keep out of their blocks what their ledger's format gets wrong: every call and proposal but the switch below format 6, and cuts, fences and settlements below 7.
`released.CheckRuns` and `released.CheckTaken` say so, for the API, for offers from other seats, and for the command that drafts proposals. Execution is unchanged, so logs replay,
and a leader of the earlier release is followed as before. A call is turned away as busy, so it uses up no id. A plan cannot found a ledger below format 6.

That alone left a hole, which the design had missed: an old ledger still ran every call that a peer sent it. So format 7 has one rule of execution. It makes no call to a ledger that
it knows to be below format 6, and takes none from one.

A peer in format 6 has no such rule. So the old ledger's validators drop a delivery that has a call, until the switch or until that tree's lease has ended. The call then runs, but no
root can commit it, and the decisions behind it arrive. Every validator drops it, so none blames the leader. `View.HoldsBack` says so.

The command lost its code for running format 4: proposals of one change each with a file of those that remained, and the notes about what an old format does not count.

## What it costs

- An upgrade from e06120f6 or 397c831 either goes through b4049aa6, or pauses calls until the switch. On two ledgers of seven, the whole of
  `tools/faults/old-format-takes-only-its-switch.sh` takes 12 s.
- A peer's cut cannot be accepted until the accepting ledger has switched, which needs all its seats upgraded but for those that it can spare.
- An upgrade from b4049aa6 costs nothing. With 50 deals a second on both engines, none of 2,933 was refused or left unknown.

## What is left

- A lying leader can order what honest ones would not. For a proposal it needs a quorum's approvals of something that this release's command does not draft.
- A tree that began in format 5, and is still in flight when its root is cut, [waits for ledgers that were expelled long before](bugs/cut-beside-format-5-locks-past-switch.md).
- An old ledger that passes the refusal on does not know its cause, and reports it as a failure that its sender cannot know of. The code is `unavailable` all the same.

## Wrong guesses

The simulator reported that the oldest call had been wounded, in 1 of 600 seeds. The ledger was right: a retry after `unavailable` has always had a new age, and the model had never met
that code in a world without faults.

A closed ledger in format 5 first told callers only that it had been recovered. Its operators would have waited for peers, when they also had to switch it.

## The test data

The recorder of released logs knew only a straight line of blocks, so no log had a cut in it. It now keeps a tree of blocks for each ledger, through restarts and twins, and writes one log for each leaf.
b4049aa6's tests and searches gave 10,054 logs. Of those, 192 do not replay even on that commit, since their tests bring contracts of their own or change the store by hand.
The repository keeps those of the ledger's tests that have a cut, a settlement or a revocation, and a sample of the rest. They replay in 10 CPU-seconds, and all 9,862 in 140.
