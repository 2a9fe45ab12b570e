# A liar could choose the code of a decline

**Found by** a recorded check of the work that was set aside. A call under a revoked key ended as `invalid`, not `unauthorized`.

**Cause.** Both SDKs counted declines of any code, and reported the third. So if two honest validators had declined a request, a liar that was asked next chose the code. In Go that could be any text.
A call's kind was still "not known", so nothing ran twice.

**Fix.** Three must give the same code. Honest validators have two codes, so five of them always settle it. The sentence beside the code is still one validator's.

**Test:** `TestLiarsDoNotChooseTheCodeOfADenial`.

**Cost.** With liars, a denial takes a few more round trips.
