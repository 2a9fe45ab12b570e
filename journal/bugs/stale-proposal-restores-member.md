# A proposal gave back a membership, or a role, that a deposit had ended

**Found by** a tester of [the same fix for limits](stale-proposal-undoes-regained-limits.md), which had missed the rest of its kind.

**How it showed.** A cut lost a member's removal. A retirement of her old key was drafted while the ledger was closed, and enacted once a deposit had barred her. She was a member again. A change of key likewise gave back an auditor's role.

**Cause.** Such a proposal restates the whole member, and only proposals counted as changes of one.

**Fix.** In format 6, a peer's word that bars or demotes a member voids the open proposals about that member.

The change counts as a proposal, so later ones stand. We first left the count alone, which also refused the next proposal, and broke the manual's step for a barred key.

**Tests.** `TestNoProposalFromBeforeADepositRestoresAMember`, and `stale-retirement-readmits-member.sh` and `new-key-restores-demoted-auditor.sh` in `tools/faults`.
