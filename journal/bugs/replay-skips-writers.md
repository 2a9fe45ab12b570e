# A method paid one payee twice, since a rerun skipped its writer

Found by a tester of 2df453c6.

**How it showed.** A set sorted itself in `MarshalJSON`. A method stored it, and then paid each of its members. One got 200 and the other nothing, while `contracttest` paid each 100.

**Cause.** After each wait the method runs again from the top, and did not encode what it had already written. So the set was sorted in the first run alone. `contracttest` encodes in every run.

**Fix.** From format 6 a rerun encodes every value that may have methods of its own, and drops the text. Starlark values have none.

**Cost.** Such values are encoded once more for each later wait.

**Test.** `TestARerunCallsAValuesOwnWriterAsTheFirstRunDid`.
