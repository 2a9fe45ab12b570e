# The explorer's small text lost its style

**Found by** a model that tested the clients.

**How it showed.** `small` elements took the colour of a warning or of their surroundings, and lost their size and weight.

**Cause.** A fix put the rule for `.gap` between the two selectors of the rule for `small` and `.note`.

**Fix.** The two rules are apart again.

**Test.** None, since no test renders the style sheet.

**Cost.** None.
