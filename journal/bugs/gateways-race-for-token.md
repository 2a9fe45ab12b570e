# One of several gateways that started together could exit

**Found by** a model that tested the clients.

**How it showed.** With no token file yet, 4 of 120 gateways that started together exited with "file exists", and advised another file, which would have held another token.

**Cause.** Each found no file, and only one could create it.

**Fix.** A token is written under another name and then linked into place, so the file is never seen half written. Every gateway then reads the file, whoever made it.

**Test.** `TestGatewaysThatStartTogetherShareOneToken` in `cli`.

**Cost.** A gateway can make its token only on a file system that has hard links.
