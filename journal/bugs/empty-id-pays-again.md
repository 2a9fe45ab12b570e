# An empty `--id` paid again at each retry

**Found by** a model that tested the clients.

**How it showed.** `call --id "$ID"` with no such variable made a new UUID each time.

**Cause.** An empty value was the same as no flag.

**Fix.** It is a usage error. So is an empty value for the flags that choose a network, a signer, a receipt file or a report, whose defaults also do something else.
A later tester noticed `propose contract --source ''`, which proposed a built-in version. That and the gateway's files for TLS and its token are refused too.

**Test.** `testABatchWithFailures` in `cli`.
