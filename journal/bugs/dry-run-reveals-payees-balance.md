# Dry runs revealed another member's balance, in Harbourline

**Found by** a model that tested access.

**How it showed.** Fifty dry runs of a remittance, which needed no funds, gave the payee's balance to the cent. The FX position and insurers' capacity showed in a like way.

**Cause.** The contracts tried the caller's amount against a hidden balance before they took it from the payer, and the rejection said which of the two had failed.

**Fix.** In version 2, `settle` debits the payer before it credits the payee, and customs checks that a bill is a possible amount before it credits the duty. The position
and the capacity are on other ledgers, which a deal reaches before it knows its cost. A deal of over a million dollars therefore pays first: `settle` gets a quote,
takes the money and then converts, a sale waits for its payment before it binds cover, and a financing debits the buyer before it pledges.

**Smaller deals.** Those could still measure a position or a capacity that had fallen below a million dollars. Paying first in every deal would add round trips to
the usual ones, so a small deal now pays first only where that is free or needed.

- A financing debits the buyer before it pledges if the buyer seems short.
- The bank peeks at the payer's balance, and gets a quote first unless that is at least twice the amount. It cannot know the rate, and the dearest currency costs 1.5 minor units for a cent.
- A sale tells its insurer that it is unpaid. If the buyer seems to lack the price, the insurer does nothing, and is asked again after the payment.

On real processes, dry runs on either side of a low position or capacity differed in their reason or their tree before, and are now the same in all three kinds of deal.

**Tests.** `versions_test.go` in `harbourline`.

**Costs and limits.** A deal that pays first takes one or two more round trips, and other payments and insured sales take one more read. Insurers and banks must move to version 2
before registries do, as desks must before banks. If a rate rose above two minor units
for a cent, a payer could try that much more than it has. A member can measure a position or a capacity that is less than what it could really pay or borrow, as a real deal would.

**What this missed.** The first fix left [two ways to learn about a capacity](full-advance-measures-capacity.md), which are closed now.
