# A program of 93253d6 cannot read past a dry run

**Found by** a model that tested the upgrade and the clients.

**How it showed.** The command line of 93253d6 got no answer to a dry run, and `events` stopped for good at the first dry run that its member had signed. The
changelog said that such programs keep working.

**Cause.** Since e5075f8, a dry run's outcome has the field `dry_run`, and a split's has `dropped_by`. The SDKs of 93253d6 refuse a leaf with a field that they do not know.

**Why no fix is possible.** Ledgers on e5075f8 have already certified such leaves, which nothing can change, and leaving them out of a page would make history
incomplete. The SDKs of e5075f8 also need the field, to tell a rejected dry run from a rejected call. The old programs fail with `unavailable` or "not known", and lose nothing.

**What changed.** The upgrade steps say to build programs of 93253d6 again. Format 4 adds no field to any leaf or header, so those of e5075f8 keep working. The case that
showed the bug passes with that release's command line.
