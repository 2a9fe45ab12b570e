# Ports, timers, staff keys and numbered logs across cuts

**The problem.** These four were built against cuts that have since been replaced. Under format 7, what is not proved is off, and a reopening
confirms a list of all that a ledger allows. None of the four was in that list. A cut brought back a removed witness, whose audit could then
resume its port, and two rival cuts gave a log the same numbers.

## What was chosen

| Question | Options | Choice |
| --- | --- | --- |
| A deposit shows that a port's term had gone | Take away that one witness or caller, or suspend the port | Suspend it. The lost block may also have added witnesses, and without them a few would make a quorum. A port with no callers left would stop being a passage |
| Whether a reopening switches them on | Yes, or each keeps its own step | Each keeps its step: an audit, a renewal, a release. Operators cannot know which staff keys were revoked or which loans were repaid, and no member can read while the ledger is closed |
| A timer whose firing some peer may have | Wait for `propose reconciled`, as an id with no date does, or treat its due time as its date | Both. No member looks for a firing on the peer, so a reconciliation says nothing of one |
| A lost call that runs again after `propose reconciled`, and would set a timer that has fired on an unheard peer | Hold the timer in doubt, or refuse the call | Refuse it, unless its id is a new UUIDv7. A held timer would leave a new loan that never matures, with nobody told. The due time proves nothing, since it may count from the call |
| A log's numbers after a cut | Add 10^12, or go to a place in the cut's range that its digest chooses | The place, as for versions. The last twelve digits no longer count without a gap, and the event's `after` links the entries |
| A report from before a cut | Count it, or have it sign the cut | It signs the cut, as a call does |

## What was wrong

- **A greeting seemed to lose a commit.** With `PeersGreeted`, a test of levelling applied 39 of 40 commits. It delivered vote n as batch n.
  The greeting is batch 1, so the last vote was never delivered, and that tree was rightly refused at the cut. The test now checks that all
  40 have committed before the cut. The test of witnesses likewise counted the greetings among its batches.
- **Expired records do not hide a firing.** A participant keeps the commit of an id with no date for good, so only an unheard peer leaves a
  firing unknown. The doubt still applies to every unlisted period.
- **A ledger that was founded again fired a timer a second time,** since a firing did not look at its predecessor's ids.
- **The search of cuts first called timers dropped or revived.** The first were rejected for good because their deals called a ledger that had
  yet to be registered. The second had been set afresh after a cut, and removed only by old validators that ran on.
- **A participant's loss of a firing from before the root's retention was not named,** as seed 1035 of the search showed. The root now keeps
  the record of each firing across ledgers for good, as the participant does. That costs it the size of one commit for each participant.
