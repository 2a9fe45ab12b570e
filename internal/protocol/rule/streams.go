package rule

// The rules of format 8 for what a ledger acknowledges.
const (
	MessagesReadApart Rule = 8 // an unsound message spoils no other, and a batch whose commits cannot be read is never consumed
	AsksCounted       Rule = 8 // each ask in a vote counts towards its batch's size, so that a reader of format 7 takes the batch
	StrayCommitsNamed Rule = 8 // an acknowledgement names as dropped each commit that has found no tree
)
