# A mended file paid its rows again

**How it showed.** One line was rejected, so its sender put `#` before the paid rows, or saved the file from a spreadsheet, which turned `000417` into `417`.
Those rows were paid again, with exit code 0. Two equal payments with the id `N/A` were paid once.

**Cause.** Any valid id was taken, and a repeated one was taken for the same call.

**Fix.** [Such ids are refused](../control-figures.md#ids). **Test.** `TestAnIDMustSurviveEditing` and `tools/faults/edited-csv-pays-again.sh`.

**Cost.** Some honest ids need letters before them, or a file in JSON Lines.
