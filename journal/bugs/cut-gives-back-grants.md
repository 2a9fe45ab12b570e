# A cut gave back an observer's place, an auditor's role, a replaced contract or a looser limit

**Found by** a model that read the code of cuts.

**How it showed.** After the cut, a dismissed observer was sent every block again, and a replaced version of a contract ran calls.

**Cause.** A [deposit](cut-gives-back-what-was-taken.md) had one field for each kind of revocation that somebody had thought of.

**Fix.** The ledger lists its grants before and after every change, and deposits a hash of each that has gone. After a cut it takes away the grants that a later deposit names. The deposit has a tag under the ledger's serial key, so a faulty peer cannot make one up.
Depositing the whole charter would bring back admissions too, but sources have no bound on their total size, and a ledger that cannot check the tag would be taking a peer's word for who may sign.

**Cost.** A contract whose new version is lost refuses calls until operators propose that again. Each proposal walks the members twice more. A ledger that has been cut to a state from before format 6 checks no tag, so after its cuts a faulty peer can have grants taken away, as it can have keys barred.

**Tests.** Those of `internal/ledger/grants_test.go`.
A replacement that was not yet due has [a fix of its own](cut-loses-what-was-to-come.md).
