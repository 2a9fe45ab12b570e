# The independent check of sick machines, broken links, documents and staff

A model that wrote none of the product extended [`tools/promises`](check-of-four-sites.md), which had met no cut link between two seats, no
sick machine, no document and no clerk's limit. It found no loss, and no wrong outcome or read.

| addition | what the record must show |
| --- | --- |
| scenarios 21 and 22 | The whole judge applies at four sites. Two machines are sick while a site comes and goes, a leader loses packets beside a slow disk, and a fifth to a half of all links are cut, also beside two liars, a wiped leader and a rotation |
| documents, in every scenario | The author, the reader and a later holder get the same bytes, and a third member gets none. A flipped bit gives an error. Scenario 5 also replaces a reader's key, and removes it |
| limits | A call that meets its limit on another ledger commits just if a key that signed covers it, and its outcome names as many keys as signed |

## Runs

Each had 10 to 20 calls a second, most of them on three busy cores, so many calls were refused for their deadlines. They say nothing of speed.

| scenario | seed | code | calls | violations |
| --- | --- | --- | --- | --- |
| 21, Simplex | 104 | 4e48b50c | 2,870 | one, of progress, which is below |
| 22, CometBFT | 105 | d23f12a0 | 2,353 | none |
| 13, cuts | 1 | d23f12a0 | 5,836 | none |
| 5, changes | 106 | 44696811 | 1,669 | 16, all the check's own: its maker's drafts named no version of a contract that was upgraded. That scenario now has no maker |
| `--brief` | 1 | d3463f21 | 596 | none |
| 21, Simplex | 107 | d3463f21 | 2,290 | none |
| 22, CometBFT | 108 | d3463f21 | 2,222 | none |
| 21, Simplex | 110 | 5f64e1d6 | 1,990 | none |
| 5, changes | 111 | 5f64e1d6 | 1,787 | none |

Three more runs were not judged. In one the devnet's `lose` was taken for the driver's own word, which deletes every data folder, and the
ledgers rightly stopped. One ran out of time on starved cores. In the third a newcomer with three cut links waited for a quorum, as
[it must](../docs/design/links.md).

The rolling upgrade from b4049aa6 over four sites passed its audit twice on each engine at 100 deals a second, with none refused. At 200 a
second on eight cores its audit passed, but 62 of 7,984 deals were refused. Over a thousand were in flight after five seconds, while most
validators still ran the old release.

`tools/faults/staff-and-documents.sh` tries both features through the command line: beside two liars, during a rotation, after a member's
removal, and after a cut that loses that removal and a clerk's revocation. It passed on both engines.

## Findings

**A new delegate's first call ended as not known.** It was sent as soon as its key had been certified, with 140 ms between validators, and
came back in 23 ms with the code `unauthorized`. The likely cause is that three validators had yet to see that block's certificate, and the
SDK gives up on three denials. The same call can be sent again. It was seen once, and 40 tries through the command line did not repeat it.
[A denial now names its block](bugs/new-key-denied-by-distant-validators.md).

These have been fixed:

- A gateway let any delegate get and share its member's documents, and a key could be open to a group of all users. [The design](private-documents.md) has both.
- A checker whose key was not paired replaced the maker's signature with `inbox sign`, so the receipt omitted the maker.
- A gateway went on accepting a key that its identity provider had withdrawn, and fetched the provider's keys for each forged token.
- A dry run of `batch --approve` had only the checker's key, and so refused lines that would commit.

## Not checked

The brief's rates, runs of more than a few minutes, cut links beside validators of b4049aa6, documents in a bucket or through TypeScript under
faults, and the scenarios that are not named above.
