# A batch or a certificate was late beside a handover

**Found by** `make soak`, in two seeds of whole validators. Nothing was lost, and neither was shown on real processes.

**How it showed.** In seed 4069, a batch that was made just after a handover had not arrived 360 ms later, on links of 3 ms. In seed 2845, followers waited 1.3 s for a certificate.

**Cause.** A destination drops the batches that it holds when it follows a handover, and asks again. The sender ignored that, since it had just answered an earlier question.
In the other seed, the lead moved as a block was certified. The old leader knew that already, and the new one did not yet, so each made the certificate and neither sent it.

**Fix.** A seat may be answered without the usual wait once after each handover. A validator that takes the lead sends the certificates that it has just made.

**Cost.** One more delivery for each handover and seat, at most.

**Tests.** `TestABatchThatAHandoverDropsIsSentAgainAtOnce` and `TestACertificateThatIsMadeAsTheLeadMovesIsSent`.
