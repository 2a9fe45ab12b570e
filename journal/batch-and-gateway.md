# A file of calls, and a gateway

A bank's engineer who did not use Go or TypeScript had to write protobuf, TLS pinning, signing and Merkle checks by hand. One who had a file
of payments had to write a program around an SDK, and get its retries right.

## Paying each line once

The obvious design keeps a journal of the lines that are done. It has a window between the commit and the journal's sync, so it needs ids
anyway, and then the journal adds only a way to be wrong: stale, lost, or on another machine. So neither command keeps state, and a second
run could send everything again. That cost about as much as the first run, until validators began to [ration repeats](old-requests.md). Timing the commands
then showed a paid file of 200,000 lines taking 25 s where its first run took 12 s, and over four times as long as the first on a machine whose blocks were further apart. No test
had noticed, since every answer was right. A run now asks about 256 lines in one query for as long as it keeps finding lines that are done, and sends whatever the certified answer does
not show to be this very call, applied everywhere. Asking about every line would slow a first run for nothing, and raising the ration would undo what it is for. The paid file now takes 6 to 7 s.

Ids for lines that have none were the hard choice.

| id from | what goes wrong |
| --- | --- |
| the file's digest and the line's number | mending one bad line pays all the others again |
| the file's name and the line's number | inserting or sorting a line gives every later one another line's id |
| what the line says | next month's equal payroll is silently taken as paid |
| **a name that the user gives, what the line says, and a count of equal lines** | a changed amount is a new payment, which is what it looks like |

There is no default for the name. Any default is one of the first three rows.

A ledger compares a repeat's arguments byte for byte. A spreadsheet may reorder columns, and a Java map may change its order between runs, so
both commands put names in order. Otherwise a harmless second run would end in `id_reused`.

An outcome's own `repeated` mark cannot mark repeats, since a call that the SDK sends to a second validator is repeated too. The command asks
each root for its height first, and a repeat is what was decided by then.

## Reading CSV without a schema

A cell has no type, and contracts publish none. Guessing each column's type from all its cells makes a line's bytes depend on other lines,
which breaks ids. So a cell's type depends on that cell alone, and anything that a person might have meant as a number is an error.

A wrong guess is worse here than in most programs, because a rejection is final and uses up the id. One misnamed column would have burnt
every invoice number in the file. So one line of each shape is rehearsed first. Rehearsing all of them would double the load, and would
stop a file whose lines depend on each other, or that is half done. Only faults that the ledger itself finds in the method or the arguments count.

About a hundred variants each of a CSV and a JSON Lines sample were run, as spreadsheets and people save them. With no connection, five gave
other calls and no warning: a row of totals, an extra column or key, a number in quotes and a date saved as a serial number. With the
rehearsal, on a transfer's fields, each variant gave the same outcome or a message. The extra column led to `:skip`. Reading the code that finds
the header showed a worse case: a country column that says `ID` was taken for the header, and the rows above it for a title. A title
must now be narrower than the header.

## The gateway

"Not known" is 504 and not 202, although the call may well be on its way. Most HTTP clients treat any 2xx as success, and a program that books
a payment on that would be wrong. For the same reason a call without an id is refused.

Events were at first only a long poll, since every language has a client for that, and a reply is a natural unit to store with its cursor.
The SDK gives a cursor only with an entry, so a quiet member's would never move, and each poll would cover more of the ledger until the history
was pruned under it. The gateway therefore asks one ordered question first, and moves the cursor to that answer. On a busy ledger those questions
add up, so there is now [a stream](followers.md) as well.

The OpenAPI description is written by hand, which spares a framework. The test checks every reply against it, and that every path is used.

## Testing with a dead validator and two liars

The existing liars also corrupt their votes or shares, so with one more validator down a ledger has only four that it can count on. A liar that
misleads only clients lets the test have all three faults on the payee's own ledger at once. It also leaves blocks out of statements, which
no forgery did.
