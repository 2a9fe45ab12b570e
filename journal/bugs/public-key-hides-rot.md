# A rotten backup counted as whole

**How it showed.** A shipper with only a public key never noticed damaged objects.

**Cause.** It could not read them.

**Fix.** It also encrypts to a second key of its own.

**Tests.** `TestRottenBytesAreFoundAndReplaced`, with a public key.
