# History with large entries failed on a slow link

**Found by** a model that tested the clients.

**How it showed.** With events of 60 kB on a link of 600 kbit/s, `events` without `--follow` ended as `unavailable` after 11 s. TypeScript's `history` failed too.

**Cause.** A poll asks all seven validators for a page, and had 10 s. A page holds at least one entry, so seven copies could take longer whatever its size. The reader's patience was also 10 s.

**Fix.** A poll for small pages goes on while 64 KiB arrive in each 10 s, for up to 90 s. A poll that took over 10 s makes the next pages smaller even if it succeeded.

**Tests.** `TestAnEntryThatIsArrivingOutlastsAPoll` in `client`, and `slowpage.test.ts` in the TypeScript SDK.

**Cost.** While fewer than three validators have a page to give, a liar that sends slowly can delay the reader's error by 90 s, where it could by 10 s.

**Limits.** Until it has caught up, TypeScript takes every page from all seven, where Go takes it from one. At 1 Mbit/s it read 9,004 entries in 158 s and 19.5 MB, and Go in 10 s and 1.2 MB.
