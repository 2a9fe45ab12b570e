# A peer can accept a cut that replaced keys have signed

**Open. Found by** a model that read the code of approvers, and shown on ledgers in memory. Approvers have been taken out since, and the tests now replace the keys by rotations.

**How it shows.** Somebody has the node keys of a majority of a ledger's seats, which have since gone to other validators. It signs cuts of an epoch before that, and a quorum of
another ledger's operators approve a proposal to accept that. Their ledger enacts it in two cases, although it has seen the handovers.

- The cut names the very set that the peer knows. The thief gains no seat, but the peer no longer hears the true ledger.
- The peer has accepted a cut of that ledger before the rotations. The thief cuts the epoch which that one ended, adds cuts of its own until it is past the peer's epoch,
  and supersedes the true one. The peer then takes the thief's validators for the ledger's.

**Cause.** `judgeCut` checks no signature of a cut that leads to the known set, since a peer may have been registered after it. And it keeps the set from before the
last cut for good, in order to follow a rival. Neither way compares the signers with the validators that it knows. `propose cut` checks the
signatures only along the file's own chain, and `approve` checks none.

**What a fix needs.** `approve` could try the cut on the operator's own trust, which needs no new format. The ledger itself could refuse the second case in a later one.

**Tests.** `TestAPeerRefusesACutByNodeKeysThatNamesThePresentSeats` and `TestAPeerRefusesACutByNodeKeysThatSupersedesAnEarlierOne` are expected to fail.
