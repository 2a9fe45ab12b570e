# `submit` kept a co-signer's signature by a retired key

**Found by** a model that tested the clients.

**How it showed.** After a co-signer had replaced its key, its `submit` exited with 5 and its gateway answered 504, however often they were tried.

**Cause.** The Go client did not sign for a co-signer if the draft had any signature in that place.

**Fix.** A signer whose key is given always signs again.

**Test.** `TestACoSignersKeyReplacesItsEarlierSignature` in `client`.
