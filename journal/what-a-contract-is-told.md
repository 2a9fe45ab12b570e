# What a contract is told about its call

## The problem

Format 1 allowed only letters, digits, `-` and `_` in an id. Format 2 added `./:+,()#@=`, because members' own references look like
`INV/2027/0001`. A contract that kept `lc/ID` and a banker's `lc/ID/approved` had been safe, and now any member could write the approval
by choosing the id `LC1/approved`. An outside review showed it on a running devnet, with a contract that had not changed.

The manual said to put the id last in a key. That advice is not enough: the id is last in `lc/ID`.

## Why the tests missed it

They checked that such ids are accepted, remembered and told apart. No test had a contract with two shapes of key, and nobody asked
which promises the old alphabet had been making without saying so.

## Options

| | why not |
| --- | --- |
| take the marks out of ids again | members use them now, and no documented limit may fall |
| escape only the slash | a contract may as well join with `:` or `.`, and was as safe under format 1 |
| let a contract opt in to the marks | an unchanged contract would refuse ids that work today |
| hand contracts a hash of the id | keys would no longer be readable, even for ids with no mark |
| **escape every mark but `-` and `_`, as a URL does** | chosen |

No id holds a `%`, so the escape has an inverse, and `RawID` needs no new method on the host. An id with no mark is unchanged and
allocates nothing. The escape is in the ledger's host, so it covers Go, Starlark and programs that use the host directly.
Harbourline's declarations and policies have one shape of key, so they use `RawID`, and their keys stay where they were.

The other strings that the system hands over are the names of members, ledgers and contracts. Each is checked for the old alphabet at the
genesis, in governance and at the door of a stream. Arguments are the caller's own text and cannot be escaped for the contract, so the same
function is offered for them, as `KeyPart` and `key_part`.

## Across the upgrade

A segment that waits is run again from the top, and must name the same keys. If the view changed at the switch, such a tree would be
rejected for good as not deterministic. So a tree keeps, on each ledger, the view of the format in which it arrived there. A tree that is in
flight during the upgrade, and has a mark in its id, may therefore show the two forms on two ledgers.

Starlark's dialect follows the ledger's format instead, since a tree of format 2 may call a version that was deployed later. A stored source
whose top level no longer passes today's rules is compiled by those of format 2, so that no deployed contract stops loading.

## Two fields of one name

A record was written by the library's rule for embedded fields and read by ours, which ignored tags. The first idea was to copy the
library's rule into the reader. Its source showed that the rule is not Go's: when two embedded fields lie at different depths it writes
neither, and it writes both of two direct fields. So a type with such rivals is now written by `encoding/json` and read by Go's rule. No other
type changes its bytes. The differential tests had missed this because their types were all fit to be arguments, which may have no rivals.
