# Changing a member's key, and waits in a trace

## The problem

A member had one key on each ledger, and a proposal replaced it at once. Ledgers enact their proposals one by one, and each runs a tree only if it
knows the key that signed. So from the first enactment to the last, every deal between a changed ledger and an unchanged one was rejected for
good, and its id was used up. Even a change on all ledgers in one instant would have failed the trees in flight and the drafts that were waiting.

## Options

| | why not |
| --- | --- |
| Trees carry only names, and the root judges keys | A ledger could no longer shut out a stolen key by itself. It would depend on every other ledger's governance |
| The root sends both fingerprints, and a participant accepts a tree if it knows either | The same, one step removed: a ledger that has retired a stolen key would run what it signs at a root that has not |
| The old key signs its successor, with no proposal | Whoever steals a key could then lock its owner out |
| A change takes effect at an agreed time | Ledgers' clocks differ, trees span the moment, and every program of the member would have to switch in it |
| **Two keys for a while, each approved by each ledger** | Chosen. It takes two rounds of approvals |

The old key is one more field of the member, so there is no new kind of proposal, and retiring is the proposal that has always existed. A tree still
has one fingerprint for each signer, and a member with one key costs what it did. An old key must be one that the member has now, or a proposal
that reads as a change of key could slip in a second key of somebody else's.

The overlap has no time limit. A limit would retire a forgotten key, but a member who was late would then fail every deal, which is what the overlap
is there to prevent. `member list` and `describe` show every old key instead.

`propose member` still replaces keys at once. Operators have been told to use it for a stolen key, and an overlap must not become its default in silence.

## What the steps alone did not solve

**A member who moves too early, or too late.** The participant's `unauthorized` was final. The participant cannot know that a key is being
changed, but the root can: the signer has two keys there, or no longer has the one that signed. It then certifies a refusal, so the id is kept. A
faulty ledger gains nothing, since it could always have a tree refused.

**Drafts.** A draft lasts for a day, and may hold a signature by the old key. The inbox kept the first good signature, so a new one was ignored
during the overlap, and after it the draft showed as fully signed and could not be submitted. A signature by the new key now replaces one by
the old key, and never the other way round, so a leader that orders an old query again undoes nothing. An open draft is shown without the
signatures of retired keys.

**Retiring on some ledgers while another lacks the new key** would leave no key that reaches them all. `propose retirement` refuses that.

**Old blocks.** Format 2 refused a proposal with a field that it did not know, so its replay must refuse one with an old key. Format 1 kept such a
field in its state, unseen by the approvers, and relied on the conversion to drop it. The conversion would now have kept it as a key, so it clears it.

Receipts name members and not keys, so they needed no change.

## Waits in a trace

A segment notes the ledger's time when it is queued for a hold, and adds up the wait when it is woken. One that never waits pays a comparison with zero
when it runs, and its span has the same bytes as before, so the pinned headers of format 3 did not change. The span does not name the key or the
holder. It passes through other ledgers and is shown to every signer, and neither may be allowed to know those.

A root that aborts a tree at its deadline has heard nothing from a segment that is still waiting elsewhere. Reporting waits as they begin would
cost a message for each, just when a ledger is contended. `holds --id` shows such a wait while it lasts.

## How the tests were checked

Five rules were taken out one at a time: the old key's fingerprint, the root's refusal, format 2's refusal, renewing a draft's signature and hiding a retired
one. A test failed for each. `TestAKeyIsReplacedUnderLoadWithNoFailedDeal` takes the three steps on real validators, one ledger at a time, under two loads and with two
gateways. The simulator does not change keys with an overlap.
