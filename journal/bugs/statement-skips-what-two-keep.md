# A statement left out changes that one or two validators kept

**Found by** a model that tested the fixes to the clients.

**How it showed.** With a short retention on five validators and a longer one on two, a statement with no `--from` had 84 of the 184 changes that were kept.

**Cause.** It moved up to the height below which five keep nothing. That is right for history, which needs three witnesses, but a statement needs one.

**Fix.** Both SDKs move up to the lowest height that any validator names. Each validator is followed only twice, so a liar cannot lead a reader block by block.

**Test.** `TestAStatementBeginsWithTheLongestHistoryThatAnyValidatorKeeps` in `client`, and `sources.test.ts` in the TypeScript SDK.

**Cost.** A liar can add two rounds, and can make a `pruned` error name too early a start.
