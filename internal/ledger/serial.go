package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/rule"
)

// After a cut, a root keeps as committed every id that a peer shows it. A faulty peer must not use up other ids that way. So the
// last bits of a serial are a tag: a keyed hash of the other bits, the submitter and the id. The key is older than the lost
// blocks, and the serial comes back from a peer of any format, by any route.
//
// The tag is short, since the other bits must tell an id's attempts apart. That is enough, because a peer gets only one guess.
//
// Having the peer show the root's certificate would need no secret. But it would have to keep every batch whole, with all that
// chains it to a certified header.

const serialTagBits = 16

// beginTags comes first in a block. A ledger that has had a cut before then never checks tags, since peers may yet show it lost
// commits that have none.
func (l *losses) beginTags() {
	c := l.charter
	if !l.has(rule.SerialsTagged) || c.ChecksTags || c.Cuts > 0 {
		return
	}
	if c.SerialKey == nil {
		key := identity.Hash("calltree serial key", l.chain.Seed)
		c.SerialKey = key[:]
	}
	oldest := l.rooted.first
	c.ChecksTags = oldest == nil || l.isTagged(commitOf(oldest.Tree))
}

// tagged replaces the last bits of a serial.
func (l *losses) tagged(serial uint64, submitter, id string) uint64 {
	if l.charter.SerialKey == nil {
		return serial
	}
	drawn := serial >> serialTagBits << serialTagBits
	input := binary.BigEndian.AppendUint64(append(make([]byte, 0, 256), l.charter.SerialKey...), drawn)
	hash := sha256.Sum256(append(append(append(input, submitter...), '/'), id...))
	return drawn | binary.BigEndian.Uint64(hash[:])>>(64-serialTagBits)
}

func (l *losses) isTagged(commit *ledgerpb.Commit) bool {
	return l.tagged(commit.Serial, commit.Signers[0], commit.Id) == commit.Serial
}

// isMadeUp reports whether this ledger surely never began a tree. One whose id has been forgotten may be older than the key.
func (l *ids) isMadeUp(commit *ledgerpb.Commit) bool {
	return l.charter.ChecksTags && !l.isTagged(commit) && !l.mayBeForgotten(commit.Signers[0], commit.Id)
}

// believes reports whether this ledger may have begun a tree that the peer shows as committed.
func (v levelling) believes(commit *ledgerpb.Commit) bool {
	v.Forges = v.Forges || v.l.isMadeUp(commit)
	return !v.Forges
}

// mismatchPrefix is followed by this ledger's count of cuts, a holder, and a peer for whose serial that gave a false id.
const mismatchPrefix = "#lf/"

// believesID is believes for a tree whose serial another peer has shown, and whose id this one gives. Either may have lied, since
// a caller can make up a tree for a healthy holder. So it is the pair that gets one guess, and each is still believed by itself.
func (v levelling) believesID(tree *ledgerpb.Commit, shower string) bool {
	key := fmt.Sprintf("%s%d/%s/%s", mismatchPrefix, v.l.charter.Cuts, v.Peer(), shower)
	if v.l.isMadeUp(tree) {
		v.l.store.Set(key, []byte{1})
	}
	return v.l.store.Get(key) == nil
}
