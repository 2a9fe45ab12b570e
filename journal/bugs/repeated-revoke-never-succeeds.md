# A revocation by name could not be repeated until it succeeded

**Found by** a tester of d1ddf795, who lost a ledger and revoked a key whose file was on its holder's machine. The first run exited with 5. A repeat with `--without` said
that "the key was revoked on no ledger", and one after the expulsion waited for the whole timeout and blamed the healthy ledger too.

**Cause.** A ledger forgets the name of a key that it has revoked, so the repeat had nothing to find the key by. Also, a ledger that lacked the name waited for all the others
before it was asked whom it had expelled, and so it waited for the expelled one.

**Fix.** That wait now goes on in the background. A run that fails prints the key that it has found, and a repeat with that key is certified by every ledger that must answer.
We did not call it a success when no ledger has the name: a misspelt name looks the same, and the key would still work.

**Cost.** A repeat by name alone still exits with 2 once no ledger that answers has the name. It says why, and asks for the key.

**Test.** `TestARevocationByNameAloneCanBeRepeatedUntilItSucceeds`, and `tools/faults/repeated-revoke-never-succeeds.sh`.
