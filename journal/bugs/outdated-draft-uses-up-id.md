# A draft that an upgrade had outdated showed as waiting, and used up its id

**How it showed.** After an upgrade, the inbox still asked for signatures. The last one had the call rejected, so the same invoice could not be prepared again for the new version.

**Cause.** A wrong version was a rejection, which is a verdict on the id and its terms. The version is no part of those terms.

**Fix.** From format 5 it is a refusal, and the inbox says `outdated`. The SDKs do not retry it.

**The other options.** Barring only that version, as a withdrawal bars only its terms, would have certified both a rejection and a commit for one call. A new code would have been unknown to
earlier clients, and may be one that a contract already uses. Checking in the client would have left a race with the upgrade.

**Test.** `TestAnOutdatedDraftShowsAsSuchAndKeepsItsID`.
