package reason

// Causes about a call's id, and about the version of the contract that its signers agreed to.
var (
	IDReused      = define("id_reused", "%s has already used the id %s for a call with another method, arguments or signers")
	OtherVersion  = define("other_version", "contract %s is at version %s, and the call was signed for version %s")
	UpgradedSince = define("upgraded_since", "contract %s is at version %s, which became active after the call was prepared")
)
