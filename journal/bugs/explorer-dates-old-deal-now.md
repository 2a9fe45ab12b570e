# The explorer dated an old deal by the search

**Found by** a model that tested the clients.

**How it showed.** For an id past its retention, the page said that the deal was decided just now, after 0 ms, and that only its submitter had signed it.

**Cause.** The explorer did not notice that the outcome was brief, and put the answering block's time in place of the missing one.

**Fix.** Such a deal shows its submitter, status and block, and says that history has the rest.

**Tests.** `TestAnInvoiceIsPaidOnceLongAfterItsRetention` in `cli`, and `explorer-truth.test.ts`, in Chromium.

**Cost.** None.
