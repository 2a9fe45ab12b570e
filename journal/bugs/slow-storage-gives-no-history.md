# History could not be read from storage that took over 4 s for a file

**Found by** a tester of e06120f6.

**How it showed.** Statements were right at 1 s for each download, and were refused at 5 s.

**Cause.** A reader is refused after 4 s, and finds the file in memory when it asks again. But memory holds four files. A statement follows links through more, and began again after each refusal, so it pushed out
its own files. Other readers pushed them out too, and so did an audit, since a late download counted as an outage.

**Fix.** The blocks at which reads begin are kept, so a request that begins again gets further. No file is dropped until a reader has had it, or 30 s after it has arrived. A late download raises the warning, and starts no audit.

**Cost.** Up to 32 MiB of memory. While four files are awaited, a reader of a fifth is refused at once. A reader's timeout must still cover its downloads.

**Test.** `TestReadersOfSlowStorageGetOnByAskingAgain`.
