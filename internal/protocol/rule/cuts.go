package rule

// The rules of format 6 for cuts.
const (
	CutsNamed        Rule = 6 // a cut has a nonce, each later header has its digest, and a peer hears only the cut that it accepted
	CommitsDenied    Rule = 6 // a tree from before its root's cut aborts only once every possible participant has denied its commit
	LostCommitsSent  Rule = 6 // records keep their proofs, and a root sends its lost commits to the participants that lack them
	LostIDsMatch     Rule = 6 // the id of a commit that its root has lost stands for any call of the same signers
	PeersCompared    Rule = 6 // after a loss, a ledger takes its peers' word for which ledgers it must hear, and which are expelled
	UnlistedDoubted  Rule = 6 // a deal that no peer could list neither runs again nor counts as applied
	DropsOutlastCuts Rule = 6 // no cut hides a settled tree from its root, or has a commit applied that was named as dropped
	UndatedIDsKept   Rule = 6 // records of splits are kept for good, as are a participant's of commits that no date would bar
	StrangersExcused Rule = 6 // a cut ledger does without a founder that its operators say has never registered it
	ClosedWithdraws  Rule = 6 // a closed ledger notes withdrawals, so that a call which its cut has revived cannot run first
	DepositsKept     Rule = 6 // peers keep a ledger's expulsions, retired keys, fences and guesses, and return them after its cut
	GrantsRevoked    Rule = 6 // so they do its record of every other grant that it has taken away
	OwnRecordsCount  Rule = 6 // a participant does not call a commit lost that is in its own records
	SplitsMended     Rule = 6 // a root withdraws its word that a participant lacks a commit, if a later cut has brought that back
	SerialsTagged    Rule = 6 // a serial shows its root which id it was drawn for, so that no peer can make up a lost commit
)

// TreesNameExpelled has a tree name the ledgers that its root had expelled as it began, and commit with none of them.
const TreesNameExpelled Rule = 6
