# `status` took back "applied"

**Found by** a model that checked the known issues.

**How it showed.** On a busy root, a call was answered as applied, and its status then said that it was not, for up to 0.4 s.

**Cause.** The client hears the participants' acknowledgements from the root's leader as they arrive. The leader put them in a block with a query only if the root was idle.

**Fix.** It does so whenever a block has a query.

**Test.** `TestARootTakesAnAcknowledgementBeforeItAnswersAQuery` in `internal/validator/blockpath`.

**Cost.** A busy root that is also queried checks more certificates. If its leader changes just then, the root can still answer before it has the
acknowledgement. That says only that the root does not know yet, and reads show the deal all the same.
