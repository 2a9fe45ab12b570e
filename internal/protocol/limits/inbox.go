package limits

// Drafts that wait in their signers' inboxes.
const (
	// SentDrafts and SentDraftBytes are one sender's quota on one ledger. Only a draft's encoded call counts for its size.
	SentDrafts     = 1000
	SentDraftBytes = 8 << 20
	// A page of an inbox ends once it has looked at InboxPageDrafts, or at more than InboxPageBytes.
	InboxPageDrafts  = 500
	InboxPageBytes   = 1 << 20
	InboxCursorBytes = 256
	// PromptWithdrawals is how many of a member's a block answers ahead of that member's other work, and as many of its delegates'.
	PromptWithdrawals = 64
)
