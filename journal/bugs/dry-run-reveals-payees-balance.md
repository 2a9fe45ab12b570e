# Dry runs revealed another member's balance, in Harbourline

**Found by** a model that tested access.

**How it showed.** Fifty dry runs of a remittance, which needed no funds, gave the payee's balance to the cent. The FX position and insurers' capacity showed in a like way.

**Cause.** The contracts tried the caller's amount against a hidden balance before they took it from the payer, and the rejection said which of the two had failed.

**Fix.** In version 2, `settle` debits the payer before it credits the payee, and customs checks that a bill is a possible amount before it credits the duty. The position
and the capacity are on other ledgers, which a deal reaches before it knows its cost. A deal of over a million dollars therefore pays first: `settle` gets a quote,
takes the money and then converts, a sale waits for its payment before it binds cover, and a financing debits the buyer's share at its start.

**Tests.** `TestARejectionTellsAPayerWithoutTheMoneyNothing` and `TestALargeDealMovesWhatVersion1Did` in `harbourline`.

**Costs and limits.** A large deal takes one or two more round trips. Paying first in every deal would change the scenario's trees, so a smaller one can still measure a
position or a capacity that has fallen below a million dollars. A member can also measure one that is less than what it could really pay, as a real deal would.
`TestASmallDealTellsAPayerWithoutTheMoneyNothing` is expected to fail.
