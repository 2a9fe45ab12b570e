# Leads that nobody has followed up

Testers and fixers of format 6 left these. None has been shown to be a bug, or to be none.

| lead | source |
| --- | --- |
| A co-signed call that was rejected in attempt 2 was recorded as attempt 1 when it was sent again. Its verdict and height were right | One recorded run, with changes of size |
| A cut admitted a loss though all four folders had survived. They were killed during a change of scheme | One recorded run |
| Three holders were cut to before their expulsion of a root, and one came back without it | One recorded run, at 2ec11019 |
| A confirmed deal was on neither ledger after its root's cut admitted a loss. It had probably not been applied yet | One run, at 2ec11019 |
| "drops an old round trip" in `explorer-truth.test.ts` ran out of its deals' patience | Once, on four very crowded cores |
| A root that loses its listed marks in its own cut may name a false split | Reading `unlisted.go` |
| A rival's receipt from the present epoch may condemn a sound checkpoint | Reading `matchCertificate` |
| Commits that only a passed-off block has may never reach the peer | Reading `level.go` |
| Below a cut's full list, a liar may give a copier a true header with junk signatures | Reading `archive/judge.go` |
| `batch` takes a rejected query for a ledger without that member, which may hide a used prefix | Reading `checkOtherRoots` |
| A leader forgets its own switch after an empty block, and wastes one. The simulator excuses that | `overtakenBySwitch` |
