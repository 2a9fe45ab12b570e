# A send or a withdrawal that met an overload was called refused

**Found by** a model that read the code.

**How it showed.** The ledger certified `overloaded`, and the client said that nothing had changed.

**Cause.** A ledger does not remember queries, so a copy that another validator orders later takes effect.

**Fix.** In both SDKs, such a change is not known, whatever then ends its wait.

**Cost.** It exits with 5, and not 4.

**Test.** `TestAChangeToAnInboxThatMetAnOverloadIsNotRefused`, and `absence.test.ts`.
