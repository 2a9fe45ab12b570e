# A shipper that found a put-back stopped alone

**Found by** a tester of 356aa418.

**How it showed.** A ledger had run on after a put-back, without its backup. The shipper then got the backup again, started before the others, found the lost blocks and
stopped. The others were never told, and confirmed a lost payment a second time.

**Cause.** It told only those that linked within 0.4 s, and its folder refused every later start. [A wait of 5 s](last-words-miss-a-starting-seat.md) only moved that limit.
A shipper that met the contradiction while it replayed its log did not wait at all, since the block path stopped it directly.

**Fix.** Every such stop now takes one way, which needs no replica. A shipper stays until a quorum says that it is stopping, with no limit. It keeps its report in the folder
meanwhile, so a restart does nothing but go on telling. Seats that hear a shipper stop repeat their own word for 5 s, in case it is lost.

A binary of 356aa418 drops a report that has the field for that word. So only one that knows format 8 is sent it, and an earlier one's answer to the report counts in its place.

**Cost.** Seats exit 5 s later. A shipper whose peers are down stays up until they start or it is stopped, and its log and `/health` say why. It orders nothing meanwhile.

**What is left.** The others can confirm calls while the shipper's machine is down or cut off, since nothing else has the backup.

**Tests.** `TestAShipperThatFindsAPutBackAloneStaysUntilItHasToldTheOthers`, `TestAShipperOutwaitsAQuorumAndTheOthersOutwaitItsLostAnswers` and
`TestAReportTellsOnlyAReleaseThatKnowsTheFieldOfAStop`.
