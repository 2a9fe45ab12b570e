# Every batch has a name

**The problem.** An id commits at most once, but only for one root ledger and one submitter. `batch` took both from flags, so a file was paid again, with exit code 0, when
[two signers changed places or `--method` named another ledger](bugs/own-ids-pay-twice.md). Files without ids had marks under a prefix, and a first run asked every ledger for them.
That had to pass over a ledger that was down, had removed the member or had been expelled, and [each of those paid a file twice](bugs/batch-moved-to-another-root.md).

**The rule.** A file's name fixes the root, the submitter and the id of each line. The ledger's own rule for ids then does the rest, and nothing has to be remembered that a cut could lose.
The mark on the name's ledger has a smaller job: it refuses another file under the name, so that an unpaid line does not pass for its paid twin.

## Options

| option | why not, or why |
| --- | --- |
| Ask every ledger, and refuse if one is silent | Any outage would stop all batches, and an expelled ledger would stop them for good |
| Have the ledger use up an id for every signer | Old ids keep only a hash of their signers in order, and it does nothing for a change of root |
| One mark on the name's ledger, and no more | A cut can lose the mark while the lines stand on another root. Nothing is split then, so nothing shows that the name was used |
| Also marks for each signer on the root of each line that names its own | Built first. A line whose `method` cell was then edited to a third root was paid again under the same name. The search passed only if it made no such edit after a cut |
| Ask the other ledgers only after a cut | Brings back the choice between passing over a silent ledger and stopping for it, and for ever after the first cut |
| Allow only lines of the name's ledger and member | The simplest, but a file of deals on several roots, or for several members, would have to be split by hand |
| List the roots and submitters in the name | Long for a file with a hundred payers, and lines could still trade places among them |
| **A seal in the name, for lines that begin elsewhere** | Chosen. It costs such files one more step, and files with one root and one submitter nothing |

**Made ids** hashed the method and the signers, even if flags gave those. After a cut had lost the mark, another co-signer gave a split line a new id. Our first change hashed the line's own cells,
which an edit of those cells still defeated. They now hash the root, the submitter and the arguments. Equal lines are counted in the order of their own cells, since an order by the full
method would let a flag make two lines trade ids.

**The end of a run** is still marked, but only for files with made ids. Without that mark, next month's equal payroll under last month's name would exit with 0 and pay nothing.

**Runs of earlier releases** are taken over. The marks keep their ids, so an old and a new program exclude each other. If the mark has the old digest, or there is none and some old id is
known or barred, the run uses the old ids. Those still depend on the method and the signers, and ids cannot be listed by prefix. So a run that an earlier release began, and whose marks a cut has lost,
must keep its flags. Nor can anything find such a run under the name of another ledger, which is why the advice for old commands asks for the root of the first run.

## The search

`TestUnderOneNameEachLineIsPaidAtMostOnce` runs the real reader and sender against a model of the ledgers' ids, with a false clock. It draws files, changes of flags and cells, truncations, lost calls and
answers, outages, removals, old ids, cuts and runs of earlier releases. Whole ledgers would have tested their ids once more, which their own searches do. The fault scripts check the same cases on real ones.
A seed takes about 3 ms. 50,000 fresh ones, from 1799539930, passed with 325,000 runs.

| taken out | what it finds | first seed |
| --- | --- | --- |
| the name fixes the submitter | paid by two submitters | 331 |
| the name fixes the root | paid on two roots | 1310 |
| the check of the seal | paid on two roots | 326 |
| a silent ledger stops the run | paid twice | 16 |
| JSON Lines need a count | exit code 0 with lines unsent | 21 |
| a commit must be applied | exit code 0 with a line unapplied | 34 |
| made ids leave the method out | paid under two ids | 234 |
| old ids are sought | paid under two ids | 409 |
| a cut reopens a run that has ended | the file cannot be finished | 25 |

A wrong guess: we expected it to find a double payment once `--as` or `--method` was no longer checked against the name. It found none in 5,000 seeds, since such lines then need a seal. Those two checks only give a clearer message.

## Cost

A first run of 50,000 lines with no ids, against four validators of b4049aa6 on the same four cores, took 2.2 to 2.9 s of the command's CPU in five runs, and b4049aa6's command 1.8 to 2.1 s.
It makes two ids for each line, and hashes each line again for the mark. The machine was shared, and the times on the clock overlapped: 3.3 to 5.1 s, and 3.6 to 3.9 s.
The checks before the first line at first ran one after another, and with validators 40 ms apart no line was confirmed in the first 3 s. The rehearsals and all questions now overlap, and only the marks follow them.
`--outcomes` took 2.4 s for that file once it was paid, and 18 s before it was sent, since it then asks about each line by itself whether it is too old or withdrawn.
