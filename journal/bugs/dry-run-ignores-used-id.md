# A dry run took no notice of a used id or prefix

**Found by** a model that read the code.

**How it showed.** `call --dry-run --id` and the gateway's dry runs said that a paid call would commit, or that it lacked the funds which it had taken. `batch --dry-run` passed an edited file under a used prefix.

**Cause.** A ledger does not look up the id of a dry run, and `batch` skipped the check of its prefix.

**Fix.** The commands and the gateway first ask what has become of the real call, and give that outcome unless it would run. `batch` checks its prefix as a real run does, and only rehearses the mark.
In the SDKs a dry run still says nothing of its id, as they document.

**Cost.** A dry run with an id takes two more queries.

**Test.** `testADryRunAnswersAsTheRealRunWould` and `testANameBelongsToOneRun`.
