# `batch` dropped the payments above the header

**Found by** a model that tested the clients.

**How it showed.** A file was sorted with its header. The payments that landed above it were neither sent nor reported, and the exit code was 0.

**Cause.** Any row with fewer filled cells than the header was taken for a title, and a payment with an empty remark is such a row.

**Fix.** A row above the header is a title only if it has one filled cell and could not be read as a call. Any other is an error that names its line.
A column may not be named by a number, which is what a payment in the first row looks like.

**Test.** `TestNoRowIsPassedOver` in `internal/ops/batch`.

**Cost.** A title with two filled cells must now be deleted.
