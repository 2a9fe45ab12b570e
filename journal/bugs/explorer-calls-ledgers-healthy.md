# The explorer called ledgers healthy that were not, and misdrew their links

**Found by** a model that tested the explorer in a browser.

| how it showed | cause | fix |
| --- | --- | --- |
| An expelled ledger was healthy | The explorer did not read the flag | The ledger and the link are *expelled*, and the summary says by whom |
| So was one whose clocks were 60 s ahead | Only `health` compared the ledgers' times | Both use the same comparison. Throughput allows for the wrong clock too |
| A cut in one direction marked the other | The end that hears nothing notices first, and only its row was marked | A round trip needs both directions, so both are *down*. A devnet knows which is cut, and keeps that mark |
| Round trips that were minutes old looked current | The figure was a running average, which stands while no deal uses the link | The last one that was measured is shown instead, and only for 5 s after an acknowledgement is seen to arrive |

A survey also had no time limit while it listed holds, so one validator could freeze a ledger's card. It now has one.

**Tests.** `explorer-truth.test.ts` in Chromium, and `TestALinkIsDownBothWaysWhicheverEndHasNoticed`.

**Limits.** Outside a devnet, nothing tells which direction is cut, since connections fail both ways soon after.
