# A committed call was told that its id belonged to another

**Found by** a model that tested the clients.

**How it showed.** A mistaken request with a used id was waiting out an outage. A retry of the call that had committed got 409 from the same gateway.

**Cause.** The Go client answered `id_reused` itself if a different call with the id was under way.
Two suspected faults nearby were real too, as `joined-call-ignores-its-version`, `joined-draft-rejected-as-expired` and
`retired-key-ends-wait-for-applied` showed. A second submission of the same call lent its patience to the first, whose expiry, keys and contract version
the later attempts then had. And if the key was retired between saved and applied, the wait ended with "the call can still run".

**Fix.** Both calls are sent, and the ledger says which has the id. A second submission of the same call shares a commit or the contract's rejection, or a refusal
once its own patience is over, and otherwise is sent afterwards on its own terms. A denial after a commit says that the call has committed. The TypeScript SDK
keeps its submissions apart, and had none of these.

**Test.** `client/rival_test.go` has a test for each.
