# The gateway did not say that its token file was a broken link

**Found by** a model that tested the clients.

**How it showed.** The gateway stopped with "no such file or directory" for a token file that was plainly there, and that it promises to make if it is missing.

**Cause.** The link's name was taken, which looked like another gateway having just made the token. Reading it then failed.

**Fix.** The error names the link and its target. No token is made there, since the target may be a secret that has yet to be mounted.

**Test.** `TestATokenFileThatLinksToNothingIsNamedAsSuch` in `cli` failed before the fix.

**Cost.** None.
