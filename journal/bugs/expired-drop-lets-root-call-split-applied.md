# A cut root called a split deal applied, once the peer's record of it had expired

**Found by** a tester of format 6, before its release.

**How it showed.** A participant lost a sale in a cut, and both ledgers named it as split. They traded on past the participant's retention. The root was then cut to
before that news, and said that the sale was applied on every ledger.

**Cause.** The participant kept the news only among the records of its own stream, which it deleted after the retention.

**Fix.** From format 6, both ends keep for good the part of a record that says a commit was dropped or mended.

**Cost.** One small record for each split. A record that expired before its ledger switched to format 6 is gone. A root that has forgotten the deal's UUIDv7 by the time that the news
returns says that the id is unknown, and adds no second `split` event. The participant's event stands.

**Test.** `TestARootThatIsCutLearnsAgainOfADropFromBeforeThePeersRetention`, and `tools/faults/expired-drop-lets-root-call-split-applied.sh`.
