# A maintenance page was taken for a stored object

**Found by** a tester of e06120f6.

**How it showed.** The front end of a bucket showed a page with status 200 for four seconds. The log had a hole, and nothing said so.

**Cause.** The S3 library takes any status of 2xx for success, and any 404 for a missing object.

**Fix.** The transport refuses a write without an ETag, any HTML page with such a status, and a 404 that is not XML.

**Test.** `TestAWebPageIsNoAnswer`.

**Cost and limits.** A server that gives no ETag cannot be used.
