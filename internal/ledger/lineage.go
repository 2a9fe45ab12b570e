package ledger

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// Two segments of a tree may touch one key if calls and awaited results order them, and a ledger learns that order from
// the place that each call claims. A faulty ledger could claim any place, and so slip a write in between a read and a write
// of the others. So a call is taken only if it proves all that it claims about the tree's other segments on this ledger,
// whether they are running or have finished.
//
// A parent gives each of its calls a secret, which every call beneath that one passes on. That proves who is beneath whom.
// A call that comes after the result of another branch carries that branch's mark, which is a hash of its place with the
// secrets. The mark shows that the call does come later, since only later calls are told it. It also shows that the earlier
// segment was not lying about its place, since nobody outside the branch knows its secret. A segment with a made-up place
// can therefore be followed by nothing.
//
// Passing on the secrets of awaited branches would be simpler, but a later branch could then pose as a part of an earlier one.

// place is a position in a tree. For each level it has which of its parent's calls leads there, the calls that the parent
// had awaited by then, and the secret.
type place []byte

const levelBytes = 1 + 8 + 8

// placeSteps is what comparing two places costs.
const placeSteps = 4

func (p place) descend(child byte, awaited, secret uint64) place {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(append(p, child), awaited), secret)
}

func appendPlace(to place, call *ledgerpb.Call) place {
	for level, child := range call.Path {
		to = to.descend(child, call.Awaited[level], call.Lineage[level])
	}
	return to
}

func (p place) depth() int           { return len(p) / levelBytes }
func (p place) child(level int) byte { return p[level*levelBytes] }

func (p place) mark() uint64 {
	digest := sha256.Sum256(p)
	return binary.LittleEndian.Uint64(digest[:])
}

// childPlace appends the place of one of a segment's calls.
func (s *segment) childPlace(to place, child int) place {
	return appendPlace(to, s.Call).descend(byte(child), s.Children[child].Awaited, s.Children[child].Lineage)
}

// appendMarks appends the marks of some of a segment's calls, lowest first.
func (s *segment) appendMarks(marks []uint64, calls uint64) []uint64 {
	var room [limits.Depth * levelBytes]byte
	for ; calls != 0; calls &= calls - 1 {
		marks = append(marks, s.childPlace(room[:0], bits.TrailingZeros64(calls)).mark())
	}
	return marks
}

// follows reports whether a call has the mark of a branch that its parent at some level had awaited.
func follows(call *ledgerpb.Call, branch place) bool {
	level := branch.depth() - 1
	n := bits.OnesCount64(call.Awaited[level] & (1<<branch.child(level) - 1))
	for _, awaited := range call.Awaited[:level] {
		n += bits.OnesCount64(awaited)
	}
	return n < len(call.Marks) && call.Marks[n] == branch.mark()
}

// noteFinished remembers the place of a segment that has ended. If it has forwarded, that call's place stands for it.
func (p *presence) noteFinished(s *segment, forward *ledgerpb.Call) {
	last, before := s.Call, len(p.Finished)
	if forward != nil {
		last = forward
	}
	p.Finished = appendPlace(append(p.Finished, byte(len(s.Call.Path)), byte(len(last.Path))), last)
	p.charge(len(p.Finished) - before)
}

// checkPlace returns why a call cannot be where it claims to be in its tree, or nil. A call that disagrees with an earlier one
// may be the honest one of the two, or may have been sent in format 2, so that is no reason to reject the tree for good.
func (l *presences) checkPlace(p *presence, call *ledgerpb.Call, source string) *wire.Fault {
	switch {
	case !p.fits(call):
		return l.fault(contract.Failed, reason.FalseCall, source)
	case l.has(rule.ProvenLineage) && p.SegmentsRun > 0 && !l.proves(p, call):
		return l.fault(contract.Conflict, reason.Misplaced, l.name)
	}
	return nil
}

// fits reports whether a call's place in its tree agrees with the segments that have not finished here.
func (p *presence) fits(call *ledgerpb.Call) bool {
	for _, s := range p.segments {
		level := 0
		for level < len(s.path) && level < len(call.Path) && s.path[level] == call.Path[level] {
			level++
		}
		switch {
		case level == len(call.Path): // It is this segment, or one that must have come before.
			return false
		case level == len(s.path): // It is beneath this segment, which gave that branch a secret.
			child := call.Path[level]
			if s.Outstanding>>child&1 == 0 || s.Children[child].Lineage != call.Lineage[level] {
				return false
			}
		case call.Awaited[level]>>s.path[level]&1 == 1: // It says that this segment's branch has finished.
			return false
		}
	}
	return true
}

// proves reports whether a call that fits has the secrets and the marks for all that it claims.
func (l *presences) proves(p *presence, call *ledgerpb.Call) bool {
	l.meter.spent += placeSteps * int(p.SegmentsRun)
	var room [2][limits.Depth * levelBytes]byte
	own := appendPlace(room[0][:0], call)
	for _, s := range p.segments {
		if bytes.HasPrefix(call.Path, s.Call.Path) && !bytes.HasPrefix(own, s.childPlace(room[1][:0], int(call.Path[len(s.path)]))) {
			return false
		}
		// A segment that came first had nothing to prove, and may have claimed to come after this call's branch.
		level := 0
		for level < len(s.path) && level < len(call.Path) && s.path[level] == call.Path[level] {
			level++
		}
		if level < len(s.path) && s.Call.Awaited[level]>>call.Path[level]&1 == 1 {
			return false
		}
	}
	for rest := p.Finished; len(rest) > 0; {
		depth, end := int(rest[0]), 2+int(rest[1])*levelBytes
		finished := place(rest[2:end])
		rest = rest[end:]
		level := 0
		for level < depth && level < len(call.Path) && finished.child(level) == call.Path[level] {
			level++
		}
		switch {
		case level == depth: // Only a forward goes on beneath a segment that has finished.
			if finished.depth() == depth || !bytes.HasPrefix(own, finished) {
				return false
			}
		case level == len(call.Path): // It must have come before.
			return false
		case call.Awaited[level]>>finished.child(level)&1 == 1 && !follows(call, finished[:(level+1)*levelBytes]):
			return false
		}
	}
	return true
}

// runsBeneath reports whether a segment at or beneath a path has yet to finish.
func (p *presence) runsBeneath(path []byte) bool {
	return slices.ContainsFunc(p.segments, func(s *segment) bool { return bytes.HasPrefix(s.Call.Path, path) })
}
