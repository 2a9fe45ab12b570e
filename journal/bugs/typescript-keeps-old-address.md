# A TypeScript client kept dialling a validator's old address

**Found by** a model that tested the clients, on real processes.

**How it showed.** A cut seated the same keys at new addresses. A running client accepted it, and its calls then ended as not known for ever.

**Cause.** The SDK knew seats and connections by their node keys alone.

**Fix.** They are known by key and address together, for calls, history and statements.

**Tests.** The last of `cut.test.ts`, and `tools/faults/typescript-keeps-old-address.sh`.
