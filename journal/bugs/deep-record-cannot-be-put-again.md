# A deeply nested record could be read, but not put again

**Found by** a model that tested Go contracts.

**How it showed.** A record of type `any` that an earlier release had stored 600 lists deep failed every `Put` in format 4. A program that had worked could no longer change that record.

**Cause.** The writer of format 4 took any value of more than 1,000 levels for one that holds itself, and an interface counts as a level. The library that checks its text also refuses
more than 10,000 levels. The reader, and the earlier writer, have no such limits for a record.

**Fix.** Beyond 1,000 levels the writer gives up only once the text has outgrown any record, or if it goes on descending without writing. A text that the library refuses is put to the reader.

**Tests.** `TestARecordOfAnyDepthThatFitsIsPutAgain` and `TestAValueThatHoldsItselfIsSoonGivenUp` in `contract`, and `tools/faults/put-stores-unreadable-record.sh`.

**Cost.** A value that holds itself may be written up to 64 KiB before it fails.
