# A call that full disks kept out did not say so

**Found by** a model that tested the clients.

**How it showed.** With three or more full disks, `call` said only "pending: context deadline exceeded".

**Cause.** The Go client dropped the reason that comes with `busy`. The TypeScript client already reported it.

**Fix.** A wait that ends gives the last such reason, as it does the last failure of a connection.

**Test.** `TestAPendingCallSaysWhyTheValidatorsAreBusy` in `client`.

**Cost.** None.
