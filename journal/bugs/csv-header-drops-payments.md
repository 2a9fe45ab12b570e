# A stray quote swallowed rows of a batch

**Found by** a model that read the code against its libraries.

**How it showed.** With an unclosed quote in the header, one of four payments was sent, and the exit code was 0.

**Cause.** The CSV reader returns part of a row with its error, and the search for the header ignored the error.

**Fix.** An error in or above the header is reported. Two stray quotes on different lines, such as ditto marks in a remark, make valid CSV and
swallowed rows in the same way (`batch-quote-swallows-rows`), so a cell with a line break and a whole row's separators is refused. The decoder of UTF-16 turns damage into U+FFFD,
which changed a payee's name silently, so that character is refused too.

**Test.** `TestNoRowIsPassedOver` in `internal/ops/batch`.
