# A large faulty ledger could add 600 KB to its peers' checkpoints

**Found by** the simulator, in a seed whose faulty ledger had 29 seats.

**Cause.** The room for a peer's handovers grows with the square of its seats, to 940 KB. One handover with a padded header fitted into that.

**Fix.** From format 6, no handover of over 48 KiB is kept, at any size. That was already so for seven seats.

**Test.** `TestAPaddedHandoverIsNotKeptHoweverManySeatsItsLedgerHas`.

**Cost.** It changes what checkpoints hold, so a ledger of format 5 keeps the old bound.
