package reason

// Why a ledger does not change its certificate scheme.
var (
	OtherValidators = define("other_validators", "the proposal does not continue the validators of epoch %s: propose it again")
	BadScheme       = define("bad_scheme", "the scheme is unknown, or a validator has no sound key for it")
)
