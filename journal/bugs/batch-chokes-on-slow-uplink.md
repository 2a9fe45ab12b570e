# A batch on a slow uplink queued behind copies of itself

**Found by** a model that tested followers and slow links.

**How it showed.** On 2 Mbit/s, a file of 13 MB had sent 59 MB after four minutes, and was not half done.

**Cause.** An overdue call was queued for another validator while its first copy had not left, and copies were still written after they had been answered.

**Fix.** A writer passes over a call that has ended or moved. Once three validators have been slow to read at the same time, which two liars cannot stage, the client's
own link is taken for the cause, and a call that is still on it is not overdue.

**Test.** `link_test.go` in `client/internal/courier`.

**Cost.** For a minute after its link has been slow, a client waits longer for a validator that does not read.

**The same in TypeScript.** A model that tested the fix sent 2,000 calls of 2 kB over 2 Mbit/s, and half of them ended as not known (`typescript-chokes-on-slow-uplink`).
That SDK now sends 32 KiB at a time. For up to 30 s it does not copy a call while earlier ones are being answered at 24 kB a second and no later one has been.
All 2,000 then committed in 37 s, though 8.8 MB were still sent for 4 MB of calls. `uplink.test.ts` shows the rule.
