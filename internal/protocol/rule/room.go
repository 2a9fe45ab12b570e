package rule

// The rules of format 8 for what members can make a validator hold.
const (
	RoomIsShared   Rule = 8 // all roots' trees have one bound in bytes, and so have all members' queries, with a share for each
	ParkedInPieces Rule = 8 // a tree that is parked is stored in values of a bounded size
)
