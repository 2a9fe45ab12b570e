# Statements, listings and inboxes failed at 128 kbit/s

**Found by** a model that tested [the fixes for modest links](followers-never-catch-up.md).

**How it showed.** On a link of 128 kbit/s with a queue of 20 packets, `statement` and `list` failed with nothing shown, and `inbox --timeout 0` never ended.
TypeScript's `list` and `inbox` failed too.

**Cause.** A page of a megabyte had 30 s to arrive. A lost packet stalls such a link for longer than the one second that counted as silence, and copies from all seven validators
then filled it. A Go connection ended if a ping's answer was 3 s late, though it only waited behind data. TypeScript saw no byte until its TLS record was whole.

**Fix.** A connection ends only when no byte arrives. A page of a listing or an inbox may stall for 8 s, or 5 s in TypeScript, and take five minutes. A page of a statement that is late is
asked of the next validator in a size that would have arrived.

At first Go counted a stall on each session alone, and two listings in three still failed, since the next page could go to another validator while the link was full.
With bytes on any session counted, eight of eight were whole. That [pinned reads to a cut-off validator](page-pins-reads-to-cut-off-validator.md), and has been narrowed.

**Tests.** `TestAPageIsWaitedForThroughStallsButNotForEver`, `TestAConnectionOutlastsAFrameThatIsStillArriving` and `TestAPageOfAStatementThatIsLateIsAskedForSmaller`
in `client`, and `uplink.test.ts` in the TypeScript SDK.

**Cost.** A liar that sends slowly can hold one page of a listing or an inbox for five minutes, where it had 30 s. A validator that freezes within a page is left only after such a stall.

**Limits.** A caller's own timeout still applies, and is 30 s by default for `inbox` and in TypeScript.
