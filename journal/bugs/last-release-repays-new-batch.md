# The release of format 6 paid a file again

**Found** by a tester of 356aa418, with `last-release-repays-new-batch.sh`. A file with no ids was paid under a name. A machine that still had b4049aa6
ran it with `--id-prefix` and `--reuse-prefix`, paid all 400 lines again, and exited with 0.

**Cause.** The two releases make different ids for a line. Their marks share an id, but `--reuse-prefix` passes over a mark that gets `id_reused`.

**Fix.** From format 8, a mark that claims another file's name gets the code `invalid`, which that release cannot pass over. That also guards files that
356aa418 has paid. On a ledger in an earlier format, whose answers cannot change, a run first uses up the earlier id of each line with a mark. If one of
those has been paid meanwhile, the run is refused.

Going back to the earlier ids was the other option. They depend on flags, so a cut that loses the marks would again let a changed `--as` pay a line twice.

**Cost.** Before format 8, a file with no ids takes two calls for each line, and its history has a rejected mark for each. From format 8 there is no cost,
but b4049aa6 can no longer send a changed file under a used prefix. A file that 356aa418 has paid stays exposed until its ledger switches.

**Test.** `TestAReleaseOfFormatSixCannotPayAFileAgain`.
