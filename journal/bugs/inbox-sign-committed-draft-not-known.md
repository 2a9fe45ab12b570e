# A draft that had committed was "not known" once a co-signer's key was retired

**Found by** a model that tested the command line.

**How it showed.** Repeating `inbox sign` or `submit` exited with 5 and said that the call could still run, for good. Both SDKs did the same.

**Cause.** Validators deny a call that has a signature by a retired key, before its id is looked up. The client cannot sign again for another party.

**Fix.** When a draft that was partly signed elsewhere is denied, both clients ask for the status of its id, as one of its signers. They report a
commit or a rejection of that same call. In any other case the denial stands.

**Tests.** `TestADraftWithARetiredSignatureStillGetsItsOwnOutcome` in `client`, the test of a replaced key in `cli`, and the TypeScript client's `keys.test.ts`.

**Cost.** Such a denial takes one more query.

**Limits.** Someone who submits a draft with no signer's key may not ask, and is still told that the outcome is not known.
