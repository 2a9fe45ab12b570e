# The manual did not say that a forward waits for its method's other calls

**Found by** a model that tested parallel debits against a model of its own.

**How it showed.** A method that started a debit and forwarded to a credit of the same balance was always rejected as `insufficient`.

**Cause.** A forward ends its method, so it is sent only once the method's other calls have answered. It is no parallel branch, and nothing here depends on timing.

**Fix.** The manual says so. The product is unchanged.
