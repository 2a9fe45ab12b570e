# Three of the Go client's tests failed now and then

**Found by** CI's parts, run side by side, and then by a model that ran the tests on two crowded cores. All were faults of the tests.

**A bystander's call hung** in `TestABusyLedgerIsSparedCallsThatWereNotSigned`, about once in 100 crowded runs. The mock validator turned a whole batch away if its first
request was the busy member's. Once the two members' calls were sent again together, they stayed in step: a log showed the bystander second in 58 batches in a row. A real
validator judges each request by itself, and now the mock does too.

**The race detector reported** `TestAChangeThatIsLeftOutIsNoticed`, which swapped a mock's handler while a second validator was still being asked. Handlers are now swapped
atomically. The same slip had left the censors of `TestAPartyIsShownItsEventsAndTwoValidatorsCannotHideOne` unused. They are now in place, and the test passes.

**Two tests needed a retry within the default patience of 10 s**, and got a true refusal when the first answer took longer.
That was seen in `TestARefusalThatIsNotConfirmedDoesNotStandWhenTheKeyFails`. `TestAnOldRefusalIsNotFinalForACommittedCall` failed once after 16 s with its output lost,
and did not fail again in over 400 runs; its set-up fails in that way if the ledger takes 11 s to answer, and passes with the change. Both now give that call an hour's patience, and check the same things.

**The validators' tests had the same fault.** `TestDeadValidatorIsReplacedWhileTwoAreDownAndRetiresWhenItReturns` failed once in CI on a crowded machine. A change that day had taken the deadline out of the tests' context, so its proposal had the default 10 s and not 90,
and the log shows that making five new data folders took 7.3 s of them, before two dead leaders had to time out. Proposals in those tests now have the patience that their calls have.
