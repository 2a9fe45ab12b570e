# A delegate's call outside its scope ended as "not known"

**How it showed.** The command exited with 5, and the gateway answered 504, which tells a program to send the call again. It could never succeed.

**Cause.** Validators declined it as they do any wrong key. A wrong key may become right before the call expires, and may have been right before, so the SDKs say "not known".

**Fix.** A key's scope never changes, so the decline now says that the scope is the cause. If f + 1 validators say so, the call is invalid: exit code 2, or 403. It is neither rejected nor refused,
since another key of the member may have run that id. A missing second key ends in the same way.

**Tests.** `testDelegates` in `cli`, and `delegate.test.ts`.
