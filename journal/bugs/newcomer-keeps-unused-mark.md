# A newcomer could run with a mark that called its key unused at each boot

**Found by** a tester of 2df453c6, by reading. No run has shown a loss.

**How it showed.** If a newcomer's keys were put in place at each boot, with the mark that `validator init` had written, it only warned. After the loss of its folder it would have passed
for sound, and voted without waiting for a quorum of validators that have their votes.

**Cause.** Only a founder's unused mark was refused beside a used folder, since any other key might be new and have a copy of a peer's folder. Stamps have since come to name their key.

**Fix.** An unused mark is also refused beside a stamp that names the same key.

**Cost.** A newcomer or observer with such keys does not start until that mark is deleted. A stamp of e06120f6 names no key, so the first start after the upgrade still passes.

**Tests.** `TestANewcomersUnusedMarkIsKnownForACopyByItsOwnStamp`.
