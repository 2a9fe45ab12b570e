# A change of role admitted its member where it had been removed

**Found by** a tester of e06120f6, as a lead.

**How it showed.** `propose member @all FILE --auditor` also made an auditor of that member on a ledger that had removed it.

**Cause.** Only a [change of key](new-key-admits-removed-member.md) was told from an admission.

**Fix.** A role that is asked for, and that any ledger does not give the member yet, counts as a change too.

**Cost.** To admit a member and change its role elsewhere takes two commands, or a list of ledgers.

**Test.** `TestGoverningSeveralLedgers`.
