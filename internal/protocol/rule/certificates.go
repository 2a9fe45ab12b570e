package rule

// The rules of format 7 for what counts as proof of a commit.
const (
	LostCommitsCertified Rule = 7 // a holder applies a commit that its root has lost only once the root has checked its certificate
	CutTreesSettled      Rule = 7 // a tree from before its root's cut can be fenced and settled with no expulsion
	AwaitedCutsNamed     Rule = 7 // a block that sends commits names the cut after which each participant must apply them
	AppliedOnlyIfShown   Rule = 7 // after its cut, a root calls a commit applied only if each participant has said that it is
)

// StandingGoesFirst has a root send a lost commit only once the participant has taken its standing.
const StandingGoesFirst Rule = 8
