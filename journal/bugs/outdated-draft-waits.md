# A draft that an upgrade had doomed showed as waiting

Found by a tester of 397c831.

**How it showed.** Its contract was upgraded. The inbox still asked for signatures, the last of which had it rejected. The same call, prepared for the new version, then got that rejection.

**Cause.** Only a submission checked a draft's version.

**Fix.** From format 6 the inbox calls such a draft `outdated`, and takes no signature or rehearsal for it. That is no outcome, so its id stays free.
Letting the id run after a rejection was considered, and dropped: a receipt of that rejection would match the draft that then commits.
A draft may still be sent ahead of its version. One that is submitted as a file is rejected as before.

**Wrong at first.** A tester of the fix found two faults. It added a field to a certified answer, and e06120f6's clients refuse those, so one outdated draft hid their whole inbox. The mark is now
the fault of an unknown outcome. It also took every higher version for one to come, although a Go contract can go back. Both have scripts in `tools/faults`.

**Test.** `TestADraftThatAnUpgradeHasOutdatedSaysSoAndLeavesItsIDFree`.
