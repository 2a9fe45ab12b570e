# A peer accepted a cut that replaced keys had signed

**Found by** a model that read the code of approvers, and shown on ledgers in memory.

**How it showed.** Somebody had the node keys of a majority of a ledger's seats, which had since gone to other validators. It signed cuts of an
epoch before that, and a quorum of another ledger's operators approved a proposal to accept that. Their ledger enacted it in three cases,
although it had seen the handovers.

- The cut named the very set that the peer knew, so the peer no longer heard the true ledger.
- The cut was followed by handovers of the thief's own, which led to that set.
- The peer had accepted a cut before the rotations. The thief cut the epoch which that one ended, added cuts of its own until it was past the
  peer's epoch, and superseded the true one. The peer then took the thief's validators for the ledger's.

**Cause.** `judgeCut` checked no signature of a cut that leads to the known set, since a peer may have been registered after it. And it kept the
set from before the last cut for good, in order to follow a rival.

**Fix.** From format 8 (`ReplacedKeysCutNothing`), a ledger that has seen its peer go on takes a cut by any of those ways only if f + 1 of the
validators that it knows have signed it. Refusing all such cuts was simpler, but an honest one can lose a handover that changed no seat, and
an honest rival is usually signed by validators that still have their seats.

**Cost.** After a handover, a cut that supersedes an accepted one needs signers from among the present validators.

**What is left.** Until a handover follows a cut, the keys that the cut itself replaced can sign a rival, which nothing tells from an honest one.
`TestAPeerRefusesARivalCutByTheKeysThatACutHasReplaced` shows that, and is expected to fail.

**Tests.** Those of `internal/ledger/replaced_keys_test.go`.
