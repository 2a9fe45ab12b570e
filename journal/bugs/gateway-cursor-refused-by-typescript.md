# The TypeScript SDK refused the cursor that ends a gateway's stream

**Found by** a model that tested the fixes to the clients.

**How it showed.** `history` threw `invalid` for `10.2147483647.MARK`, which the command line took.

**Cause.** `Bookmark` wrote the end of a block with an index of ten digits, and TypeScript read nine.

**Fix.** The index is 999999999, which released SDKs read too. TypeScript now takes every index that Go does.

**Test.** `TestAQuietMembersPlaceMovesOnAndKeepsItsMark` in `client`, and `leaves.test.ts` in the TypeScript SDK.
