# A validator that lagged served history to a revoked delegate

**Found by** the project's own list of known issues.

**How it showed.** A validator or observer that was cut off before a revocation went on answering that key for as long as it was cut off.

**Cause.** It judged a permit by its last view, however old. A stalled validator answers on purpose, so that a ledger without a quorum can be read.

**Fix.** A validator that has not kept up for 6 s answers no delegate, and ends their streams.

**Cost.** While a ledger has no quorum, only members' own keys can read its history.

**What is left.** For those 6 s it cannot know that it lags, since an idle ledger looks the same. It shows only blocks from before the
revocation, which the key could have read until then. Closing that would take a block for each request.
`TestAValidatorThatHasMissedABlockAnswersNoDelegate` is expected to fail until then.

**Test.** `TestAValidatorThatLagsAnswersAMemberButNoDelegate`.
