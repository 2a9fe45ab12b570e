# The manual contradicted itself in sixteen places

**Found by** a tester of 356aa418, who listed the manual's promises.

**Cause.** Each feature or fix added its exception to its own page, and left the general promise on another page as it was.

**Fix.** Each pair was checked against the code of format 8. The stronger promise stands. Where the product falls short of it, the page says that this
is a known issue, and the README has a row. A promise that only left an assumption unsaid now says it.

| | the contradiction | verdict |
| --- | --- | --- |
| 1 | Sending a call again is always safe, but never resend one that is found on a peer, and a port can pay twice | The promise stands. Such a call is answered `too_old` until operators enact `propose reconciled`, which the page now says. **Open** for a port's deals in the cases that the known issues list |
| 2 | The list of acts that can split a deal or run a call again was short | It now has `propose port-repair`, `propose timers`, `recover --trust`, `--without`, and renewing a key. From format 8, `--resume` and `--lost` let no call run again |
| 3 | No forgery stops a ledger, but one kept key can | The promise stands, and the exception has left the assumptions. **[Open](kept-key-completes-abandoned-block.md)** |
| 4 | A ledger never waits for an observer or for storage, but a restarted one waits for its backup writers | The promise stands, and holds while a ledger runs. **Open** for a restart of the whole ledger, where the wait is what detects old images |
| 5 | Four lost disks take a cut, but need none after a clean stop | The runbook was right. The guarantees now promise as much |
| 6 | Only a guess, a cut or an outside system splits a deal, but a faulty root can | The first holds for ledgers within their tolerance, which the page now says. No protocol can bind a root whose quorum lies |
| 7 | No cut brings a revoked key back, but `renew` can | The promise stands. A cut suspends every key, and `renew` refuses one that any ledger knows to be revoked. If no record is left, renewing is the member's own act, and is listed as one |
| 8 | A mirror never shows half of a deal unnamed, but for three exceptions | The promise stands. Deals that were left out are now in `splits`. **Open** for balances without statements, and for `--ledger` |
| 9 | The vault is backed, but witnesses, the chain, the issuer and the authority can undo that | Those are what any port trusts. The guarantee now says so, as the one for ports does |
| 10 | An outdated draft is rejected, or is refused | Fixed in format 8, which refuses it and keeps its id free. `show`, the API's comment and the page on co-signing still had the old outcome |
| 11 | A draft with no version runs only on the first, or on one activated within 2 s | The first has been true since [format 4](draft-runs-on-unseen-version.md). The exception is deleted |
| 12 | `beyond_cut` and `rolled_back` were rejections, whose advice is a new id. A withdrawal is for good, but a cut can lose it | `rolled_back` is a refusal in the code, and has moved. `beyond_cut` rejects a receipt and not a call, so the page says to keep the id. A withdrawal outlasts a cut, since old signatures are void and `accept` bars the id |
| 13 | Two pages gave different goals for latency | The aims now stand once, in the page on performance, with which are missed |
| 14 | Three promises that the known issues excepted | `health` now fails for a link that drops large packets. That a shared trouble changes no leader had been deleted, and is back. **Open** for [disks that all turn very slow at once](sudden-slow-disks-change-leader.md), and for late calls in some overloads |
| 15 | A new name means new payments, but not for a line with its own id | The second is right, and the first now speaks of lines with no id |
| 16 | Deals are serializable, except for numbered logs | [Fixed in format 8](logs-disagree-on-order.md), and the guarantee could still be read as excepting logs. **[Open](lost-commits-reorder-logs.md)** for settlements that a cut loses |

**Cost.** None, but for three more known issues.

**Tests.** Those of `docs` check every link and heading. No test can tell that two pages agree. The open parts of 4 and 8 have no test that is expected to fail.
