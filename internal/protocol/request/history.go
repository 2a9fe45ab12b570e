package request

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"harbourline.example/calltree/wire"
)

// InHistory reports whether a leaf belongs in a member's history, or in everyone's: an event, or an outcome in the
// block that decided it. Everyone's has each event once, and so not the copy for its parties.
func InHistory(leaf *wire.Leaf, member string, everyone bool) bool {
	if everyone {
		return len(HistoryOf(leaf)) > 0 && !ForParties(leaf)
	}
	return slices.Contains(HistoryOf(leaf), member)
}

// HistoryOf returns the members in whose history a leaf belongs.
func HistoryOf(leaf *wire.Leaf) []string {
	if outcome := leaf.GetOutcome(); outcome != nil && !outcome.Repeated && !ForOtherCut(outcome) {
		return Audience(outcome)
	}
	if ForParties(leaf) {
		return leaf.GetEvent().Parties
	}
	return leaf.GetEvent().GetSigners()
}

// ForParties reports whether a leaf is the copy of an event for members who did not sign its call.
func ForParties(leaf *wire.Leaf) bool { return len(leaf.GetEvent().GetParties()) > 0 }

// Kept reports whether validators archive a leaf.
func Kept(leaf *wire.Leaf) bool {
	_, isLog := leaf.GetStatement().(*wire.Leaf_ChangeLog)
	return isLog || leaf.GetPosting() != nil || len(HistoryOf(leaf)) > 0
}

// PostingField is the number of Leaf.posting.
const PostingField protowire.Number = 6

// IsPosting reports whether an encoded leaf is a posting, without decoding it.
func IsPosting(leaf []byte) bool {
	number, _, _ := protowire.ConsumeTag(leaf)
	return number == PostingField
}

// ChangeLogField is the number of Leaf.change_log.
const ChangeLogField protowire.Number = 20

// IsChangeLog reports whether an encoded leaf is a part of a change log.
func IsChangeLog(leaf []byte) bool {
	number, _, _ := protowire.ConsumeTag(leaf)
	return number == ChangeLogField
}
