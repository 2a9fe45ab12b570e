# A power cut wrecked a state that had just been recovered from a file

**Found by** a model that tested the core.

**How it showed.** Four validators were recovered, confirmed a call, and lost power. All discarded their states as damaged.

**Cause.** Tables were unpacked without a sync, and then linked into the state, which syncs nothing.

**Fix.** `store.Share` syncs the file that it links.

**Cost.** One sync for each table and each kept segment of history.

**Test.** `TestASharedFileOutlivesAPowerCut`, and `tools/faults/power-cut-wrecks-recovered-state.sh`.
