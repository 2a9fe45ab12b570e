# Load held up revocations and withdrawals

**Found by** a tester of 356aa418.

**How it showed.** A key that could only read asked a gateway for 1,500 statuses a second. Its revocation and a withdrawal, through the same gateway, were never sent. And while a
member sent a file of costly calls, its withdrawals took up to 7 s, so drafts that were submitted two seconds later committed.

**Cause.** Withdrawals and changes of delegates had queues of their own only on the way from a validator into a block. Both SDKs had one lane for all of a member's queries, and the
ledger put a withdrawal in its member's lane, behind its calls.

**Fix.** The SDKs give withdrawals and changes of delegates other lanes, one for each key. From format 8 a block answers 64 of a member's withdrawals at once, and 64 of its
delegates'. Any more wait in the lane as before, and the lane pays for all of them.

**Cost.** A block may do that much more work for each member than its budget allows.

**Tests.** `TestReadsThatFindNoRoomHoldUpNoRevocationOrWithdrawal`, `lanes.test.ts`, `TestAWithdrawalDoesNotWaitBehindItsMembersCalls` and
`TestADelegatesWithdrawalsAreBoundedAndLeaveRoomForItsMembers`.
