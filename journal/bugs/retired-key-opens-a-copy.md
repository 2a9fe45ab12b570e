# A retired backup key still opened a copy, and nothing said so

**How it showed.** A leaver's folder stayed under the old key, and a bucket with versions kept the plain backup.

**Cause.** A shipper looked only at the present objects of its own shelf.

**Fix.** `health` fails until those copies are deleted.

**Tests.** `TestARetiredKeyOpensNothingOfALeaver` and `TestTheVersionsThatABucketKeepsAreReportedUntilTheyAreDeleted`.
