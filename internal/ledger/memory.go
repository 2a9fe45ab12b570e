package ledger

import (
	"slices"
	"strings"
	"unsafe"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/reuse"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// Most segments run to their end at once, and most trees end within a few blocks. Two rules make that cheap.
//
// A block's messages are borrowed. Their strings and bytes point into the payload that brought them, and a contract's own may
// point into its arguments. Whatever has to wait is copied, since one borrowed byte would keep a whole payload in memory.
//
// Presences, segments, calls, commits and holds are flat records, with room inside for the short lists that most of them
// have. One that has ended is used again, so nothing that leaves the ledger may point into one.
//
// The testbed wipes every payload after its block, and records are wiped too, so tests notice a breach of either rule.

// usual is the length of list that a record has room for.
const usual = 4

type records struct {
	presences reuse.Pool[presence]
	segments  reuse.Pool[segment]
	calls     reuse.Pool[callRecord]
	commits   reuse.Pool[committed]
	// borrowing are the segments that have begun since the last tidying.
	borrowing []*segment
}

// callRecord is a call that this ledger has made, or has kept.
type callRecord struct {
	ledgerpb.Call
	path                    [usual]byte
	awaited, lineage, marks [usual]uint64
	token                   [limits.TokenBytes]byte
	hops                    [usual]*ledgerpb.Hop
	hop                     ledgerpb.Hop
}

// newCall returns a call at the same place in its tree as another.
func (r *records) newCall(at *ledgerpb.Call) *callRecord {
	c := r.calls.New()
	c.Path = append(c.path[:0], at.Path...)
	c.Awaited, c.Lineage = append(c.awaited[:0], at.Awaited...), append(c.lineage[:0], at.Lineage...)
	c.Marks, c.Beside = append(c.marks[:0], at.Marks...), at.Beside
	c.Format, c.InTurn, c.OneByOne = at.Format, at.InTurn, at.OneByOne
	return c
}

// tidy has the segments that must wait copy what they have borrowed, and frees the records that have ended. It is called
// whenever nothing is left to run, so that the next segment gets records which are still in the processor's cache.
func (l *presences) tidy() {
	r := &l.records
	for _, s := range r.borrowing {
		if !s.ended {
			r.own(s)
		}
	}
	clear(r.borrowing)
	r.borrowing = r.borrowing[:0]
	r.presences.Recycle()
	r.segments.Recycle()
	r.calls.Recycle()
	r.commits.Recycle()
	if l.trial == nil {
		l.holds.Recycle()
	}
}

// retire gives back a segment, and the call that it has kept, if any.
func (r *records) retire(s *segment, kept *callRecord) {
	r.segments.Retire(s)
	if kept != nil {
		r.calls.Retire(kept)
	}
}

// own needs to be called only once, since all that the segment gets later is a copy or comes from one.
func (r *records) own(s *segment) {
	lent := s.Call
	c := r.newCall(lent)
	c.Token = append(c.token[:0], lent.Token...)
	c.Method, c.Caller, c.ReplyTo, c.Args, c.Trail = lent.Method, lent.Caller, lent.ReplyTo, lent.Args, lent.Trail
	texts := append(make([]*string, 0, 8), &c.Method, &c.Caller, &c.ReplyTo)
	runs := append(make([]*[]byte, 0, 8), &c.Args, &c.Trail, &s.Value)
	c.Hops = c.hops[:0]
	for i, hop := range lent.Hops {
		kept := &c.hop
		if i > 0 {
			kept = new(ledgerpb.Hop)
		}
		kept.Ledger, kept.Fields = hop.Ledger, hop.Fields
		c.Hops, texts, runs = append(c.Hops, kept), append(texts, &kept.Ledger), append(runs, &kept.Fields)
	}
	for _, child := range s.Children {
		texts = append(texts, &child.Method)
	}
	copyTogether(texts, runs)
	s.kept = c
	s.setCall(&c.Call)
}

// copyTogether replaces strings and runs of bytes with copies, in one allocation. A string may outlast the runs, so large ones
// get a second.
func copyTogether(texts []*string, runs []*[]byte) {
	var textBytes, runBytes int
	for _, text := range texts {
		textBytes += len(*text)
	}
	for _, run := range runs {
		runBytes += len(*run)
	}
	var room, rest []byte
	if runBytes <= operationBytes {
		rest = make([]byte, textBytes+runBytes)
		room = rest[textBytes:]
	} else {
		room, rest = make([]byte, runBytes), make([]byte, textBytes)
	}
	for _, text := range texts {
		n := copy(rest, *text)
		*text, rest = unsafe.String(unsafe.SliceData(rest), n), rest[n:]
	}
	for _, run := range runs {
		if n := copy(room, *run); n > 0 {
			*run, room = room[:n:n], room[n:]
		} else {
			*run = nil
		}
	}
}

// ownTree copies into a presence a tree whose root and signers this ledger knows.
func (l *presences) ownTree(p *presence, lent *ledgerpb.Tree) {
	t := &p.room.tree
	t.Root, t.Serial, t.Id, t.Priority = l.streams[lent.Root].Peer(), lent.Serial, strings.Clone(lent.Id), lent.Priority
	t.StartedMs, t.LeaseEnd, t.DryRun = lent.StartedMs, lent.LeaseEnd, lent.DryRun
	t.Signers, t.Keys, t.SealingKey = p.room.signers[:0], append(p.room.keys[:0], lent.Keys...), slices.Clone(lent.SealingKey)
	for _, signer := range lent.Signers {
		if lent.Firing != nil {
			t.Signers, t.Firing = append(t.Signers, strings.Clone(signer)), ownFiring(lent.Firing)
			p.BytesKept += uint32(serialBytes*len(t.Firing.Parties) + t.Firing.SizeVT())
		} else {
			t.Signers = append(t.Signers, l.members[signer].Name)
		}
	}
	t.Provable, t.TimerMarks, t.FormerId = lent.Provable, slices.Clone(lent.TimerMarks), strings.Clone(lent.FormerId)
	p.ownActors(lent.Actors)
	t.Latecomers, t.Expelled = p.ownNames(lent.Latecomers), p.ownNames(lent.Expelled)
}

func (p *presence) ownNames(lent []string) (names []string) {
	for _, name := range lent {
		names = append(names, strings.Clone(name))
		p.BytesKept += uint32(serialBytes + len(name))
	}
	return names
}

// attemptRecord is what only a root has of a tree. It is never used again, since parts of it leave the ledger in the outcome.
type attemptRecord struct {
	ledgerpb.Attempt
	signers [2]string
	votes   [usual]uint32
	secrets [usual]uint64
	intent  identity.Digest
	token   [limits.TokenBytes]byte
	trace   [usualTraceBytes]byte
}

// ownRequest gives a root its attempt, and copies what it needs of a signed call, whose payload would otherwise stay as long
// as the tree.
func (l *presences) ownRequest(p *presence, call *request.Call) {
	t, a := p.Tree, &attemptRecord{intent: call.Intent}
	a.Method, a.Intent, a.Token, a.Votes = call.Method, a.intent[:], a.token[:0], a.votes[:0]
	t.Id, t.Signers, t.SealingKey = call.Id, append(a.signers[:0], call.Signers...), call.SealingKey
	p.Attempt, p.Trace, a.Secrets = &a.Attempt, a.trace[:0], a.secrets[:0]
	if l.has(rule.ProvableCommits) {
		t.Provable, t.Latecomers = true, l.latecomers
	}
	t.Expelled = l.shutOut()
	texts := append(make([]*string, 0, 8), &t.Id, &a.Method)
	for i, signer := range t.Signers {
		if member := l.members[signer]; member != nil {
			t.Signers[i] = member.Name // Maps compare a name with itself without reading it.
		} else {
			texts = append(texts, &t.Signers[i])
		}
	}
	if l.has(rule.ChangeLogs) && !call.DryRun {
		a.Args = call.Args
	}
	copyTogether(texts, []*[]byte{&t.SealingKey, &a.Args})
}

// newLeaf returns a leaf and room for its statement, in one allocation.
func newLeaf[S any]() (*wire.Leaf, *S) {
	room := new(struct {
		leaf      wire.Leaf
		statement S
	})
	return &room.leaf, &room.statement
}

func ownFault(lent *wire.Fault) *wire.Fault { return decodeStored(encode(lent), &wire.Fault{}) }
