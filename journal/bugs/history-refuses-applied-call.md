# A root's history refused a call that an absent peer had applied

**Found by** a model that read the code of cuts.

**How it showed.** A root was cut back to before a commit, and opened without the participant. `status` said `too_old`, but the history said that the call had changed nothing.

**Cause.** A ledger refused every undecided tree as it opened, whomever it had heard.

**Fix.** If a peer may have committed the tree unheard, the root answers that the id is too old, which is no entry of history. It remembers the refusal only so that the call can be retried once the peer is heard or reconciled.

**Cost.** That attempt has no entry in the history, even if it turns out to have changed nothing.

**Tests.** `TestARootsHistoryRefusesNoCallThatAnAbsentPeerHasApplied`.
