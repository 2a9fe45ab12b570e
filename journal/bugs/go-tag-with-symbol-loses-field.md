# Format 4 lost a Go record's field whose tag had a currency sign

**Found by** a model that tested [the last fix of this kind](upgrade-spoils-go-records.md), by writing 80 types on e5075f8 and on format 4. It was never released.

**How it showed.** A record with a field tagged `total_€`, and an array somewhere, was read back with a total of zero, and calls committed with wrong sums. The tags `embed` and `format`,
and a type with `AppendText` alone, failed in like ways.

**Cause.** Such records were written by `go-json-experiment/json`, which understands more of a tag and a type than our reader does. Two attempts to bend that library each left cases out.

**Fix.** That library no longer writes records. The writer walks a value by the very list of fields that the reader uses, and gives only scalars and types with their own methods to the library
that format 3 used.

**Tests.** `TestNoMoreOfATagOrATypeIsWrittenThanIsRead` and the earlier comparisons with format 3, in `contract`.

**Cost.** About 170 lines of our own, in place of 100 that adapted a library.
