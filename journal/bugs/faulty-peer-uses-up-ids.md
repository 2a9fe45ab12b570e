# After a cut, a faulty peer could use up any id

**Found by** a tester of e06120f6, by reading.

**How it showed.** A peer showed a made-up commit. The root named it as split, and never ran a call with that id.

**Cause.** A root that has lost a commit had nothing to check it against.

**Fix.** A serial's last 16 bits are a keyed hash of the rest and of the id. A peer that shows one false tag is believed no further. Demanding the root's certificate would have had peers keep every batch whole.

**Cost.** One SHA-256 for each tree, which was not timed. A serial has 48 random bits in place of 64. A ledger that has had a cut before it ran in format 6, or has lost a cut, checks no tags. A peer can still claim a lost tree that it has seen.

**Tests.** `TestAFaultyPeerUsesUpNoIDThoughItTriesManyTags`.
