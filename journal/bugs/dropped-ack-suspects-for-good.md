# After a jam, a ledger took a healthy peer for missing for good

**Found by** a model that tested the ledger's rules.

**How it showed.** Ledger b's stream to a jammed during a cut of a few seconds. After the heal, a refused every deal that needed b, even across a restart of both.

**Cause.** A jammed stream may send one acknowledgement for each that it gets. When it could not send one, it forgot that it owed one. The peer does not ask
twice, and only an acknowledgement ends a suspicion.

**Fix.** From format 4 the debt is saved with the stream, and is paid as soon as the peer acknowledges anything or the jam ends. A ledger that is stuck from an
earlier format asks again when it switches.

It had only been suspected that two streams which are jammed in both directions might never heal. A test shows that they did not, for the same cause. Now each
acknowledgement is news to the other side and allows that side its next one, so neither can be left owing.

**Tests.** `TestAJamForgetsNoAcknowledgement` and `TestStreamsThatAreJammedBothWaysHeal` in `internal/ledger`. They choose every block, so neither depends on timing.
The script was run on a build without [the fix that keeps results from jamming a stream](results-jam-the-stream.md), since its stream no longer jams otherwise.
