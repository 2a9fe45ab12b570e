# A gateway gave a revoked key another key's result

**Found by** a tester of 356aa418.

**How it showed.** While one key's call was under way, a revoked key and a key for another contract sent the same request to the gateway. Both got the result and the receipt.

**Cause.** The Go client joined equal calls whatever their keys, so no ledger ever saw the second key. The TypeScript client joins no calls.

**Fix.** Only submissions under the same public keys are joined. Any other waits until the first has ended, is sent for itself, and takes no outcome from the first one's block or an
earlier one.

**Cost.** A second key's submission of a call that is under way is answered a block after the first is applied. Each call reads its signers' public keys once.

**Test.** `TestACallUnderWayShowsNothingToAKeyThatTheLedgerTurnsAway`.
