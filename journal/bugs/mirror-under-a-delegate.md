# A mirror under a delegate's key stopped, or went stale

**Found by** a model that tried the mirror and keys for staff together.

**How it showed.** A new mirror under a key with some prefixes stopped as `unauthorized`. One that had begun under the member's own key went on under such a key, said that it was
up to date, and kept the old values of every other record.

**Cause.** It listed whole ledgers, and tied a schema to the member alone.

**Fix.** It asks each ledger for its key's prefixes, lists those, saves them, and lists again when they differ. Refusing another key would have made a member begin a new mirror whenever a scope grew.

**Test.** `TestOutsideAMirrorHasJustWhatItsKeyMayRead`.
