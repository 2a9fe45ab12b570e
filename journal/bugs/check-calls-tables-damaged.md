# `validator check` called a healthy state damaged

**Found by** two models that were fixing other bugs, when `TestValidatorCheckSeesForeignDataAndSharedPorts` failed now and then.

**How it showed.** The check said that the footer of a table named another format.

**Cause.** The new check of table footers takes the format from Pebble's options, and `store.ReadRecord` named none. So any state with a table looked damaged to it.
The test failed only if the validator had written a table by then.

**Fix.** `ReadRecord` names the format in which states are written. There is no cost.

**Test.** `TestAClosedStoreThatHasATableCanBePeekedAt`.
