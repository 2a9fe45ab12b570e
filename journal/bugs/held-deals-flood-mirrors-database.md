# A mirror flooded its database while a ledger was down

**Found by** a tester of 356aa418.

**How it showed.** With 20,000 deals held, 186 payments wrote 273 MB of PostgreSQL's log.

**Cause.** Every transaction saved all that was held, as one value.

**Fix.** What is held is saved in rows that are written once ([the design](../mirror-waits.md)). The same load now writes 0.4 MB.

**Cost.** A new table, so the layout is 3, and 356aa418 refuses a schema that this release has written to.

**Test.** `TestWhatIsHeldIsSavedOnce`, and `held-deals-flood-mirrors-database.sh`.
