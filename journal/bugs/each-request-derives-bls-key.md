# Each message of a client derived the validator's BLS public key

The API looked at the validator's whole health for each message, and that derived the public key from the secret twice. With 40 clients it took 60% of a
leader's CPU, and 400 clients stopped a ledger on one core. The benchmark has few connections, and so hid it.

A key now keeps its public half. The warnings, which also take the block path's lock, are gathered only for a question about health.
The same profile of 40 clients now shows 0 of 1,870 ms in that derivation. The two changes were not timed apart.

Tests: `TestThePublicKeyIsNotDerivedAgain`, `TestOnlyAQuestionAboutHealthIsDiagnosed`.
