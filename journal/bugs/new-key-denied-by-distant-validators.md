# A new key was denied by validators that were one block behind

**Found by** [the check of sick machines](../check-of-ailments.md#findings), once.

**How it showed.** A call that was sent as soon as its delegate had been added ended as not known, with the code `unauthorized`.

**Cause.** Both SDKs believed any three denials, since one of them is honest. But an honest validator far from the leader may not yet have
the block that added the key. That is inferred from the record, since the case did not repeat on processes.

**Fix.** A denial of a key names the validator's last block. A client does not count one from below the last block that it had seen itself
at the first denial, and sends the request again. A key that is really unknown is denied as before, later by at most the validators' lag.
A liar that names a low height gains no more than one that sits on the request.

**What is left.** A client that has not seen the block, because another program added the key and told it so faster than the validators
heard, can still be denied. Its answer is "not known", and it can send the call again.

**Tests.** `TestAKeyIsNotDeniedByValidatorsThatLackABlockWhichTheClientHasSeen`, `TestADenialOfAKeyNamesTheBlockThatItRestsOn` and `denials.test.ts`.
