package reason

// Causes about drafts that are sent or withdrawn.
var (
	Withdrawn      = define("withdrawn", "%s has withdrawn the call, so it can be agreed afresh only under a new id")
	DraftEnded     = define("draft_ended", "the draft has ended, and with it its signers' consent to a rehearsal")
	TooManyDrafts  = define("too_many_drafts", "%s has sent as many open drafts as it may, which is %s or %s bytes; withdraw some")
	DraftSignature = define("draft_signature", "the signature of %s is not of this draft, or is not by that member's key")
)
