package reason

// MustSwitch is why a ledger below format 6 has no part in a call. Clients of earlier releases show its name in place of this.
var MustSwitch = define("ledger_must_switch_format",
	"ledger %s is in an old format, and takes no calls until its operators have switched it with `propose format`")
