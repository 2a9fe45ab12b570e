# The explorer dropped warnings, and believed a liar

It showed only `health`'s problems, so the warning of one or two validators left every ledger "healthy". Such a ledger is now *warned*. With two
seats dead, a liar was the only seat shown as ready. No seat now counts as ready if at most f say so while more than f say that they are stalled.
A seat's own claims name it as their source, and a problem that lasts only a beat or two stays for 10 s, so that the banner does not flicker.

Three smaller faults went with these. A call could be drawn before its caller, since each is timed by its own ledger's clock. A link to a
refused attempt named only the deal, and opened its later commit. Long problems and methods' names pushed the rest out of view.

**A tester of 356aa418** still saw "Every ledger is healthy" while `health` warned. The explorer showed only the warnings that validators gave in
their own words, and not those that `health` works out, such as a liar that claims another release, an observer's wrong clock, missing history or a
silent witness. It now shows every warning that names a fault, and leaves out only advice. And with a ledger's clocks 400 ms ahead, a call was drawn
393 ms after its deal had been decided, and pushed its own calls there too. A call is now moved to lie between its caller's start and the
decision, in `trace` as well.

**Cost.** The page's summary is amber during a rolling upgrade. Under a skew, a call's place on the timeline is only the nearest that is possible.

**Tests.** `TestEveryWarningOfAFaultIsAnAilmentAndAdviceIsNot`, `TestNoCallRunsAfterItsTreeWasDecided`, and `explorer-trouble.test.ts` in Chromium.
