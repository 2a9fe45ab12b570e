# Input that contracts and first states misread

## The problem

A contract could get a value that its signers had not written. `"shop\ud83c"` and `"shop\ud83d"` were one name,
`21000000000000000000` became 2553255926290448384, and `{"7":1,"7 ":1000}` was a map of one key. A time took the zone of
the validator that parsed it. A first state sealed `1e6` as a record. Our sentences, Starlark's and Go's were certified.

## Why the earlier tests missed it

| kind | why |
| --- | --- |
| misread JSON | One pass checked the text and a library decoded it, and the faults lay where the two differed. The fuzz target compared us with the standard library, which repairs surrogates in the same way. Its type had no quoted integer and no integer key. Records were never checked, since we assumed that a contract had written them, but a first state writes them too |
| memory | No test measured allocation. The library makes room for 64 entries in each map |
| time zones | Every test ran all validators in one zone |
| first states | Every first state in a test was written by a program |
| reasons | Every test ran one binary on all seats |

## One reader

| option | a sale's arguments | a record of that size, or a rerun | |
| --- | --- | --- | --- |
| check, then decode with the library, as before | 1,100 ns | 330 ns, unchecked | more checks could not cure the maps, the zones or the recursion, which are in the decoder |
| one pass over the library's tokens | 1,000 | 1,000 | its tokenizer spends as long on a comma as on a value |
| one pass that cuts plain strings and integers itself | 650 | 650 | chosen. Other scalars still go to the library |

These are single runs on a busy 32-core machine. In four alternating runs there, `BenchmarkExecuteDeal` took 95 to 103 µs
before and 95 to 108 after, with the same allocations. The reader sets each value as it checks it, so nothing can be checked in one way
and read in another. Arguments, results and records differ only in whether fields may be missing or unknown. 63 KB of
empty maps now allocate under 4 MiB, where they took 99.

Looking for other cases found these, which the reader also refuses: a record whose `null` or `"Price"` became a price of
zero; a result with both `"fee"` and `"FEE"`, which a client's decoder reads as the second; an array cut to its type's
length; and two spellings of one key of a type with its own `UnmarshalText`. One wrong guess was that the library's vector
search for field names would take `"duty\u0000"` for `"duty"`. It does not. One near miss was that the encoder writes a nil
quoted pointer as `"null"`, in quotes, which a first version refused in stored records. A test now writes and reads back a
record of every odd type.

The encoder is still the library's. It overflows its stack on a map that is its own element, so such a type is refused.

Blocks of format 1 must replay to the same bytes. Keeping the old checker would have been 200 lines. Instead the reader
tells faults of form, which the old checker knew, from faults of meaning. `format1.go` lets the second kind pass, and
then calls the library. About 350,000 fuzzed texts gave the same values and the same words as the old package. The old
words are today's sentences, so tests pin them, and whoever rewords one must keep its old form for that replay.

## Reasons

Our faults are causes with details. Starlark's errors have no types, which left three options:

| option | |
| --- | --- |
| certify only the position | stable, but a developer on a running ledger would lose `key "price" not in dict` |
| check every operation ourselves before the interpreter does | a second interpreter, in effect |
| recognize the 15 commonest messages, and certify the position alone for the rest | chosen. A test pins each pattern, so an upgrade that rewords one fails there, and not on a ledger |

A Go method's error may be its own or a library's. Dropping all such text would have lost the reasons that existing
contracts give. We replace the text of each error in the chain whose type is from Go's own packages. An error that a library
made with `errors.New` cannot be told from the contract's, and the manual says so.

Even `%q` depends on the release of Go, because it escapes the characters that its Unicode tables lack. Reasons therefore
have every character from after Unicode 15 escaped. Starlark's `repr`, `upper` and `isalpha` use the same tables and reach
the state. Only a test guards those: it fails on a release of Go that has other tables.

## First states

Import must stay as it was, since sealed files are imported again after a lost disk. So the strict reading is a separate
step, when a genesis is assembled. It refuses a value that may be a balance written wrongly, and a line can say `"record"`
to mean one. Refusing every text would have been simpler, but would have broken correct files.

A counter written as `"value": 41` is still a balance, because a contract does not declare its keys. The first method
that reads it as a record under a lock fails, and names the key.
