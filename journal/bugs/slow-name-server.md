# A dead name server looked like dead validators

**Found by** a tester of 397c831.

**How it showed.** With the first of two name servers down, each look-up took 5 s. `health` found no quorum, `propose` failed, and the TypeScript SDK never connected.

**Cause.** The look-up counted against the few seconds that a validator has to answer. Hanging up threw it away, so the next attempt began again.

**Fix.** In both SDKs, connections share a look-up, which outlives them. Its answer stands in for a later one that fails or takes over 100 ms. A question's time begins when
over two thirds of the names are known, since a liar may choose a name that never answers.

**Cost.** A name that has moved may be dialled once at its old address, where the pinned key fails.

**Test.** `names_test.go` in `client/internal/dial`, and `names.test.ts`.
