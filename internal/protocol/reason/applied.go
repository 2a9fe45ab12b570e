package reason

// AppliedBefore is why a ledger that was founded on an export does not run another root's call.
var AppliedBefore = define("applied_before", "ledger %s had carried out this call before it was founded again, so it is split")
