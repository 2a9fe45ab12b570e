# `batch` paid one of two lines, and exited with 0

If one line had, as its own, the id that `batch` made for an equal line, the second passed for a repeat of the first. A file that is built from the output of `--check` can have that.
Ids were compared while a stand-in still held the place of each made id. They are now compared again once they are made, and the file is refused. No release had this bug.

Tests: `TestNoLineMayHaveTheIDThatIsMadeForAnother`, and the script `batch-own-id-equals-made-id`.
