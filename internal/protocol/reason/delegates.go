package reason

// Causes about the keys of a member's staff and programs.
var (
	DelegateUnknown = define("delegate_unknown", "the key of %s/%s is revoked, expired, suspended or not yet added on ledger %s")
	NoDelegates     = define("no_delegates", "ledger %s is not known to be in format 7, so only members' own keys can sign for it")
	DelegateEnded   = define("delegate_ended", "the key is no longer a delegate of %s")
	OutOfScope      = define("out_of_scope", "the key of %s/%s does not cover %s")
	DelegateRevoked = define("delegate_revoked", "%s has revoked that key, and cannot add it again: make a new one")
	DelegateExpired = define("delegate_expired", "the expiry has passed already")
	DelegateShared  = define("delegate_shared", "that key is a member's own, or has been given to another member's delegate")
	DelegateNamed   = define("delegate_named", "%s/%s has another key: revoke that first, or choose another name")
	DelegateDiffers = define("delegate_differs",
		"%s/%s has that key with another scope or a later expiry: revoke it, and add a new key")
	DelegateStale     = define("delegate_stale", "the key was granted before the latest cut of ledger %s")
	TooManyDelegates  = define("too_many_delegates", "%s has as many delegates as it may, which is %s; revoke some")
	DelegatesChanging = define("delegates_changing", "%s has changed %s delegates in this block already")
)
