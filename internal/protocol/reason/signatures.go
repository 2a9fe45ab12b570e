package reason

// OtherCut refuses a call that does not name its root's latest cut. Its last detail is the digest that the call does name, in
// hexadecimal, which is empty if it names none.
var OtherCut = define("other_cut",
	`the call was not signed under the latest cut of ledger %s (it names "%s"): its signers must accept that cut, with programs of `+
		"this release, and prepare and sign the call again under the same id if they still want it")
