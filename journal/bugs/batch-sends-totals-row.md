# `batch` paid a row of totals

**Found by** a model that checked the known issues.

**How it showed.** `Total,300` paid an account named Total, and `,300` under an optional note doubled the sum.

**Cause.** Such a row is a well-formed call.

**Fix.** A row is refused if its number is the sum of the others and it has a label such as `Total`, or lacks what the others have. A last row with such a
label is refused whatever its number.

**Test.** `TestARowOfTotalsIsNotACall` in `internal/ops/batch`.

**Other designs.** Refusing every row that is a sum would refuse payments of 100, 200 and 300. So a total whose label is not a known word, and which
fills every column, still cannot be told from a payment.
