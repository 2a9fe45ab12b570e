# A TypeScript follower of an observer ended in an outage

**Found by** a tester of e06120f6.

**How it showed.** With `observerAlone`, it threw `unavailable` if the validators were down when it asked them who the observers are.

**Cause.** That refusal left the reader's loop. In both SDKs, f + 1 answers of which one left the observer out also gave `not_found`, which is final.

**Fix.** Too few answers make a round with trouble, which is tried again. It takes a quorum to say that there is no such observer.

**Cost.** A mistyped name is reported only while a quorum answers.

**Test.** `observer.test.ts` and `TestOnlyAQuorumCanSayThatThereIsNoObserverOrCut`.
