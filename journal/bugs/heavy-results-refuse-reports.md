# One member's results had another's parallel debits refused

**Found by** a model that followed up a lead: that a full stream might drop a report which ends a hold.

**How it showed.** No report is dropped, since a tree whose report finds no room is refused at once and frees its holds. But while one member fetched about 100 MB
over a slow link, 6 of another's 34 small deals were refused as `overloaded`. Each had a debit that waited for a parallel credit.

**Cause.** Reports could use half of a stream's window, and a heavy member keeps the stream just past that mark.

**Fix.** Reports may use three quarters. In the same run all 30 small deals committed. Only format 4 has reports.

**Tests.** `TestAHeavyMembersResultsLeaveRoomForReports`, and `TestAReportThatFindsNoRoomEndsItsTreeLongBeforeTheDeadline` for the lead itself.
