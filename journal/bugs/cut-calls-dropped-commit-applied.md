# After a cut, a root called a commit applied that a participant had dropped

**Found by** a model that tested real processes.

**How it showed.** A participant guessed an abort, and the root named the split. The root was cut to before that news, and said that the deal was applied
everywhere.

**Cause.** Only one acknowledgement said that the commit was dropped, and a restart of the streams threw that away.

**Fix.** A participant names its settled aborts at each restart, and keeps a record of each commit that it drops for one.

**Cost.** None to speak of. Both ledgers need format 6.

**Tests.** `TestACommitThatWasDroppedStaysSoAfterACut`.
