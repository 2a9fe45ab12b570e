# A payment file says what it adds up to

## The problem

`batch` guessed which rows of a CSV file were totals, by their words and by whether they were sums of other rows. That took 603 lines and nine
bug reports, from [the first](bugs/batch-sends-totals-row.md) to [a payroll that was refused](bugs/payroll-taken-for-totals.md). It still paid four
totals in four files that were written to test it, and refused an honest fifth. It could not see a file that was cut short at all.

The wrong guess behind all of it was that the answer is in the file. `100, 200, 300` is three payments, or two and their total. Only the sender knows.

## Options

| option | result |
| --- | --- |
| More rules for totals | Each of the nine fixes either paid a new kind of total or refused a new kind of payroll |
| A trailer row with the figures, as banks' formats have | It is written by the program that wrote the rows, so it counts a total too. It would catch only a cut |
| Optional `--rows` and `--sum` | The scripts that need them are the ones that would not give them |
| **Figures that the sender must state, or confirm at a terminal** | Chosen. A total breaks both figures. 200 seeded files, each with a total put in and cut at every byte, are all refused, and none of the honest ones is |

The count alone misses a cut in the last number, and the sum alone misses a row of zero or a pair that cancels. So a CSV file needs the count, and
one sum if it has any number. The command does not choose which argument is the money, since a period such as `202701` is a number too.
The message for missing figures does not show the file's own, or it would be copied into the command line. The terminal does show them, because a person compares.

JSON Lines need no figures. They come from programs, have no totals, and a line that is cut is not JSON. A file that is cut between two lines is
caught only if figures are given, and then they are checked.

The count also let two guards go. A row above the header with one filled cell is now always a title, and a row may lack its last empty cells.
Each had been refused because it might hide a payment.

**What figures cannot see.** A file that is cut inside the *text* of its very last cell has the right count and sum. We tried demanding a final
line break, but some spreadsheets write none. A last row with no line break must still have all its cells.

## Ids

A `#` before a paid row made a new id, and so did a spreadsheet that saved `000417` as `417`. Two payments with the id `N/A` counted as one.

| option | result |
| --- | --- |
| Normalize ids, so that `000417` is `417` | It would pay every row again that an earlier release had sent with its zeros |
| Take `#` for a comment | `#1001` is also how people write invoice numbers, so rows would be dropped |
| Demand a letter first | The plainest rule, but it refuses `1001` and most UUIDs, which nothing changes |
| **Refuse what an edit makes, or a spreadsheet would change** | Chosen: an id begins with a letter or a digit, and reads as no number, date or time but a plain one of up to eleven digits |

Refusing `000417` on its *first* sending is the point: once it has become `417`, nothing shows that it was ever anything else.
An id that repeats is refused in both formats. That deleted the code which reported one call under two lines.
