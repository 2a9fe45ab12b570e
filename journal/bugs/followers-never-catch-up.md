# History and listings gave nothing on a modest link

**Found by** a model that tested followers, and one that tested the clients (`events-never-come-on-slow-link`).

**How it showed.** Sixteen followers on 20 Mbit/s had no entry after two minutes. At 2 Mbit/s, `events` and `list` failed on a healthy ledger.

**Cause.** A page had up to 2 MiB whatever the link, and seven were asked for at once with 10 s to arrive. A validator that was sending one large answer counted as
silent, so the query went to others as well.

**Fix.** A request names its page's size in `page_bytes`. Both SDKs begin with 64 KiB, double it while full pages come quickly, and go down to 4 KiB when they
do not come. A validator is not silent while its answer keeps arriving, and a query waits up to 30 s for it.

**Test.** `TestPagesOfHistoryFitTheLink` in `client`, and `TestALargeAnswerIsWaitedForWhileItArrives` in `client/internal/courier`.

**Other designs.** A page that timed out only on silence would let a liar hold a reader by sending slowly. So its time stays fixed, and its size is what changes.

**Cost.** A backlog takes five more requests to reach full pages.

**What that missed.** A model that tested the fix found two more cases.

- `list` failed at 768 kbit/s (`list-fails-on-slow-link`), since the question itself ended after 10 s. It now lasts up to 30 s longer while its answer is arriving.
  `TestAnAnswerThatIsArrivingOutlastsTheUsualPatience` shows it.
- Eight statements on 4 Mbit/s failed (`statements-choke-on-shared-link`), since each asked one more validator every second for a page of 2 MiB. Postings take `page_bytes`
  too, and begin at 256 KiB, which `TestPagesOfAStatementFitTheLink` shows. With only that, three of eight still failed. So for up to 10 s nobody else is asked while a reply is
  arriving. A liar can use that to delay a page, after which it is asked last.
