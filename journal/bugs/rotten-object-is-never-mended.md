# A rotten object was taken for an outage, and never mended

**Found by** a tester of e06120f6.

**How it showed.** A server with checksums failed the download of one file of history. The validator said that its storage did not answer, and moved
no more history there.

**Cause.** Damage was known only as wrong bytes or absence.

**Fix.** An object is damaged if its read breaks at the same byte in each of ten tries, while its largest neighbours arrive in between. The archive
then copies it from the other validators.

**Test.** `TestOnlyAnObjectThatAloneKeepsFailingIsDamaged`.

**Many at once.** The script still failed one run in three. It sometimes picks a file of 404 bytes, finds nothing at the offset that it means to spoil, and so zeroes the server's
whole volume. Each object then took its 16 s before any was mended. For a minute after one is found rotten, a like failure now gets its tries in a second.
If its three largest neighbours were rotten too, it still passed for an outage, so the newest large ones are tried as well.
`TestManyRottenObjectsAreFoundNearlyAsSoonAsOne` and `TestAnObjectIsFoundRottenThoughItsLargestNeighboursAreToo` show those.

**Cost and limits.** It takes about 16 s to tell. An object that the server refuses outright, as one in a cold tier, still counts as an outage.
