# A delegate's mirror missed a change of its member's role

**Found by** a tester of 356aa418.

**How it showed.** A key for one prefix kept a hidden balance after its member had ceased to be an auditor, and lacked others while it was one.

**Cause.** The fingerprint of the rules had a flag that is always false for such a key, while the changes were judged by the member's role.

**Fix.** The fingerprint has the value that judges.

**Cost.** While a ledger's validators are of both releases, their pages for such a key differ, so f + 1 of one release must answer. Its reader is told
once to list again.

**Test.** `TestTheRulesOfADelegateChangeWithItsMembersRole`, and `staff-mirror-misses-change-of-role.sh`.
