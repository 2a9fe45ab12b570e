package reason

// Causes about a call's id, and about the version of the contract that its signers agreed to.
var (
	IDReused       = define("id_reused", "%s has already used the id %s for a call with another method, arguments or signers")
	OtherVersion   = define("other_version", "contract %s is at version %s, and the call was signed for version %s")
	UpgradedSince  = define("upgraded_since", "contract %s is at version %s, which became active after the call was prepared")
	NoVersion      = define("no_version", "contract %s has been upgraded to version %s, so a prepared call must name its version")
	FieldsUnknown  = define("fields_unknown", "%s has fields that version %s of its contract would lose, and that has been replaced")
	MarkedID       = define("marked_id", "version %s of contract %s predates ids with any mark but - and _, and cannot use one")
	KeyMissed      = define("key_missed", "the contract looked for %s, but an earlier call with this id has used %s")
	IDSpellsHidden = define("id_spells_hidden", "contract %s may have a key from this id that none of the signers may read, "+
		"so it is not known whether an earlier call has used the id: add a signer who may read that key, "+
		"or have one look before you choose another id")

	RawIDsUnlocated = define("raw_ids_unlocated", "contract %s ran before ids were escaped, so the proposal must say where it made "+
		"keys from ids with marks such as / in them: give --raw-ids-under PREFIX for each place, or --no-raw-ids")
	BadRawIDPrefixes = define("bad_raw_id_prefixes",
		"raw ids can be under %s prefixes at most, each no longer than a key of %s bytes")
)
