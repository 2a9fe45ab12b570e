# Leads about clients and libraries

The testers of e06120f6 said where else each of their finds might lie, and listed leads that they had not run. These are the verdicts.
"Read" means that a model judged by the code or by the journal, and ran nothing.

## Clients

| lead | verdict | shown by |
| --- | --- | --- |
| A split draft in look-ups, rehearsals, the gateway and TypeScript | [Fixed in the ledger](bugs/split-draft-is-withdrawn.md), whose answer they all pass on. The commands' and the gateway's rehearsals [now ask for it](bugs/dry-run-ignores-used-id.md) | read |
| Other users of `Callbacks.Applied` pass a lost commit | `batch` and `Pending` are the only ones among the commands and the gateway. But `batch` [passed lines that had ended](bugs/batch-passes-line-lost-behind-another.md): fixed | test |
| An outdated set in TypeScript's history, `Observers` and `describe`; retired validators go on vouching | [Fixed](bugs/quiet-follower-keeps-old-size.md) | tests, but none for `Observers` |
| An outage ends TypeScript's streams, and readers that do not follow | [Fixed](bugs/typescript-follower-dies-in-outage.md), in the function that they share | test of a follower |
| The gateway's `to=` takes a lost height | [Fixed](bugs/statement-ends-at-lost-height.md) in the Go client, which it uses | test of the client |
| A rejected draft can run after a cut | `accept` says to withdraw it. [No ledger can know](bugs/rejected-line-is-paid-after-cut.md) a lost rejection | read |
| An anchor leads to a cut that has been superseded | [Fixed](bugs/kept-receipt-called-false.md) by the rule for lost handovers | read |
| `verify --trust genesis.pb` refuses a receipt from after a cut | That is right, since nobody has accepted the cut. The message and `--help` were wrong, and now say to trust a checkpoint | read |
| Decimal amounts need no sum | [Fixed](bugs/decimals-need-no-sum.md) | test |
| A superseding cut keeps more, so cursors resume too high | [Fixed](bugs/statement-ends-at-lost-height.md), [also for rivals](bugs/superseded-cut-resumes-too-late.md) | test |
| Heights pass after a cut that was wrongly whole | [Fixed](bugs/statement-ends-at-lost-height.md). `accept` also gives the first cut's time | test of the heights |
| Any f + 1 servers can say that there is no cut | [Fixed](bugs/verify-forgets-offered-cut.md) | test |
| Receipts of a whole cut's uncertified blocks | No bug: both SDKs take exactly those that the cut lists | `TestCutVectors` |
| A send that was `over_quota` may yet take effect, if a copy is ordered once there is room | [Fixed](bugs/over-quota-send-takes-effect.md) | tests |

We also wrote three files of calls again in 156 ways, as spreadsheets and people save them, and gave each to `batch --check` with its figures. None changed an amount or a payee,
or lost a row. Exponents, headers in another case and a missing last line break are refused on purpose. The message for the second now lists the file's own names.
A date that a spreadsheet has turned into a number is sent as one, which only the contract can refuse.

## Storage and deployment

| lead | verdict | shown by |
| --- | --- | --- |
| Rot shows as EIO in a folder, or in another validator's object | Covered by [the rule for rotten objects](bugs/rotten-object-is-never-mended.md) | read |
| An object has moved to Glacier; a bucket answers 403 for a missing key | Both count as an outage. History stays on the disk, with a warning, and nothing is lost | read |
| A list of history outlasts ten minutes; parts and log objects time out on a slow link | [Fixed](bugs/long-list-ends-shipping.md): a request has no deadline while it makes progress | read |
| Shipping again to emptied storage fills a bare mount point | [Fixed](bugs/unmounted-backup-goes-to-own-disk.md) | read |
| Another user's folder is called in use | [Fixed](bugs/survivors-parts-thrown-away.md) for backups and recovery. Open for `validator check` of a folder that has no state yet | read |
| A linked folder of another validator is not listed | Fixed: every list follows links | read |
| A web page passes for a delete | [Fixed](bugs/web-page-is-taken-for-stored.md), for every request | read |
| A full disk is called damage while a shipped backup is read | Fixed, in `recovery/unread.go` | read |
| `verify-backup` and opening a pipe ignore a signal; `verify-backup` cannot read a pipe | [Fixed](bugs/stopped-backup-ignores-term.md) | read |
| `HistoryShort` cannot fire on one validator's metrics | True, and it raises no false alarm. [Each rule](bugs/alerts-blame-the-ledger.md) speaks only of the validators that are scraped | read |
| Drafts, cuts and checkpoints lose their group | [Fixed](bugs/signing-locks-out-next-signer.md) | read |
| One changed byte hides a leaver's history | [Fixed](bugs/one-spoilt-header-hides-stored-history.md) | test |
| An audit pushes a reader's file out of the cache | At worst a delay. The reader is told `unavailable`, and each retry keeps its file in the cache | read |
| Slow failures, and a loop of crashes, raise no alert | [Fixed](bugs/slow-failures-raise-no-alert.md) | `promtool` |
| Amazon's global host passes `validator check` | Open. The first request fails and names the right host, so no backup is called current | read |
| NFS refuses to lock a folder, or to sync one | Open. A killed command's private copy stays, and a failed sync is an error. Neither passes for success | read |
| Clock skew against S3, versioned buckets, a real NFS mount, default ACLs | Not tried | |
