# One large deal in doubt stopped every snapshot of a ledger

**Found by** a tester of 356aa418.

**How it showed.** A deal wrote 6 MB and deleted it again, and its root was cut off. An emptied validator stayed at block 0 until the root returned.

**Cause.** The parked tree was one stored value of 12 MB. A snapshot never cut a value, and a part of over 10 MiB was dropped in silence.

**Fix.** A snapshot cuts its parts at 9 MiB, even within a value, in every format. From format 8 a parked tree is also stored in values of 256 KiB.

**Cost.** Ending a parked tree reads its pieces. A validator of 356aa418 cannot copy a state that has a part of over 9 MiB from validators of this
release, where it could manage up to 10 MiB from its own.

**Tests.** `TestAValueThatIsLargerThanAMessageIsCopied` and `TestALargeTreeInDoubtIsCountedInFullAndStoredInPieces`.
