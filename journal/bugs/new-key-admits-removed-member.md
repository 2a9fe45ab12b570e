# Replacing a stolen key admitted its member where it had been removed

**Found by** a model that tested the operator's tools, as a lead.

**How it showed.** `propose member @all` with a new key also wrote a proposal for a ledger that had removed the member.

**Cause.** One proposal both admits a member and replaces its keys, and the command chose for each ledger alone.

**Fix.** If any ledger knows the member by another key, `@all` leaves out the ledgers on which it is no member. Any proposal that admits says so.

**Test.** `TestGoverningSeveralLedgers`.

**Cost.** To admit a member and replace its key elsewhere takes two commands, or a list of ledgers.
