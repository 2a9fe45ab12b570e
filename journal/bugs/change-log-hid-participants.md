# The change log made every deal a block slower

No release had this bug. From 4b1471c2 until 13b746c0, clients were passed no acknowledgements, so they waited for the root's own word that a deal was applied. No answer was wrong.

**Cause.** The API expected the leaf that names a block's participants just before the heads of its streams. The change log's leaves came between the two. The client's tests use scripted blocks,
and the virtual-time runs read the leaves themselves, so neither noticed. In `bench --account`, "applying" had grown from about as long as "saving" to 1.7 times that.

**Fix.** The API searches for that leaf from the end of the block.

**Test.** `TestParticipantsAreAwaitedWhateverLeavesFollowTheirNames` in `internal/validator/api`.
