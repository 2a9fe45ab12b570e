# A rotten byte in a table hung `recover`

**Found by** a tester of fec6c6f7.

**How it showed.** `recover` and `validator backup` printed nothing and never ended.

**Cause.** `store.Peek` left Pebble its default listener, which calls `Fatalf` on the goroutine that reads a bad block. That ended the main one.

**Fix.** `OpenPebble` gives a caller without a listener one that lets the read return its error.

**Test.** `TestPeekingAtARottenTableFindsDamage`.

**Cost and limits.** None.
