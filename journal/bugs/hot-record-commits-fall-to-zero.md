# A record that was offered more than it could serve soon committed nothing

**Found by** a model that tested overload.

**How it showed.** Fifteen deals a second wanted a record that serves about four. Once the queue was one deadline long, no deal committed.

**Cause.** The oldest waiter goes first, and in such a queue it gets the lock just before its deadline. It then holds the lock until its abort arrives, by when the next is as late.

**Fix.** A tree is refused at once if its queue is too long for its time. [hot-keys.md](../hot-keys.md#a-queue-that-is-too-long) has the options.

**Test.** `TestARecordThatIsOfferedTooMuchKeepsItsRate`.
