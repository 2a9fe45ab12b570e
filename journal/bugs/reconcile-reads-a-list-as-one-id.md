# `reconcile` read a list of ids as one id

**Found by** a model that tried the files which users write.

**How it showed.** An id may have a comma, so a line such as `INV-6,INV-7`, or `INV-7,` from a spreadsheet, was taken as one id. The member was then reconciled, and `INV-7` could pay again.

**Fix.** Such a line is refused before anything is sent. An id that has a comma is written in quotes.

**Test.** `TestAMemberReconcilesWhatNoPeerCanList`.
