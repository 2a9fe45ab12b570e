# One member's drafts made another's inbox unreadable

**Found by** a model that tested access.

**How it showed.** With 600 drafts of 16 signers each, the TypeScript SDK could not list the inbox. One draft whose arguments nested 10,000 deep made the gateway's
whole `/v1/inbox` unreadable to Python (`deep-draft-breaks-gateway-inbox`).

**Cause.** TypeScript bounded the small parts of a leaf even when it was certified, and each missing signature is such a part. The gateway put any valid JSON into its reply.

**Fix.** A certified leaf is bounded only by its size. A draft's `args` are left out if they nest deeper than a contract takes, or have a number of over 640 digits,
which Python may refuse too. The gateway will not sign such a draft, which it cannot show, but can decline it.

**Test.** `leaves.test.ts` in the TypeScript SDK, and `TestArgumentsThatWouldBreakAReaderAreLeftOut` in `internal/ops/view`.
