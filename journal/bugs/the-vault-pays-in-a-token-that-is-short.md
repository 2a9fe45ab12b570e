# The vault paid in a token that was short

**Found by** a second reading of the Solidity. An issuer burnt 100 of a vault's 500, governance retired the token to free the others, and `pay` of 500 then committed.

**Cause.** The audit excused a retired token, and the ledger heard only "reconciles". Likewise, one token whose `balanceOf` reverted made every audit fail, so that no other token's shortfall could stop the port.

**Fix.** An audit names what it leaves out, which is each token that is retired or does not answer. A quorum must agree on that list, and `RequireReconciled(token)` refuses what is on it. Withdrawals go on, as far as the port has the token.

| option | why not |
| --- | --- |
| keep the port stopped | one issuer could strand every other token |
| a record in the contract, set by a call that asks the chain | a stopped port places no order. Every payment would also take one more lock |
| a second proposal that retires the token on the ledger | the authority can retire too, and somebody would forget |
| leave a retired token out only while it is short | "it can only be withdrawn" is the plainer rule |

Payments still go on from an issuer's burn until the next audit, which is a few seconds.

**Tests:** `TestOutsideARetiredTokenThatIsShortIsNotPaidInTheVault`, `TestOutsideASilentTokenHidesNoShortfallOfAnother`, `TestOnlyAQuorumThatAgreesChangesWhatIsLeftOut`.
