package validator_test

import (
	"encoding/json"
	"slices"
	"strings"

	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/shipment"
	"harbourline.example/calltree/wire"
)

// confirmed is a call for which a member has a receipt. Its line ends with it.
type confirmed struct {
	line
	id      string
	receipt *wire.Receipt
	header  anchor.Header
}

// cutsIn names the cuts among some handovers.
func cutsIn(handovers []*wire.Certificate) (names []string) {
	for _, handover := range handovers {
		if end, _ := anchor.Decode(handover.Header); end.Cut != nil {
			names = append(names, cut.Name(handover.Header))
		}
	}
	return names
}

func begins(whole, part []string) bool {
	return len(part) <= len(whole) && slices.Equal(whole[:len(part)], part)
}

// isOwedBy reports whether a line lacks the call, and has no cut since the call's own that could have given it up.
func (c *confirmed) isOwedBy(l line) bool {
	own, theirs := cutsIn(c.handovers), cutsIn(l.handovers)
	return !slices.Contains(l.ids, c.id) && (len(theirs) <= len(own) || !begins(theirs, own))
}

// isOfRival reports whether the call follows a cut that is the rival of one of a line's.
func (c *confirmed) isOfRival(l line) bool {
	own, theirs := cutsIn(c.handovers), cutsIn(l.handovers)
	return !begins(own, theirs) && !begins(theirs, own)
}

// sharedEpoch returns the last epoch that the call's line has begun as another has.
func (c *confirmed) sharedEpoch(l line) (epoch int) {
	for epoch < min(len(c.handovers), len(l.handovers)) && slices.Equal(c.handovers[epoch].Header, l.handovers[epoch].Header) {
		epoch++
	}
	return epoch
}

// backupCanStop reports whether a line has had no cut since it parted from the call's, however many seats have changed hands.
func (c *confirmed) backupCanStop(l line) bool {
	return len(cutsIn(l.handovers[c.sharedEpoch(l):])) == 0
}

// memberCanStop reports whether a line has had no cut since it parted from the call's, and the call follows none but one at which
// they parted. No other receipt stops a ledger, since it may be of a rival that has been given up.
func (c *confirmed) memberCanStop(l line) bool {
	later := c.handovers[c.sharedEpoch(l):]
	return c.backupCanStop(l) && (len(cutsIn(later)) == 0 || len(cutsIn(later[:1])) > 0)
}

// judgeAnswer takes a call that has been confirmed. No witness at hand may know of one that the ledger has lost without a cut.
func (s *series) judgeAnswer(id string, ids []string, receipt *wire.Receipt) {
	s.tell("%s is confirmed: %v", id, ids)
	header, err := anchor.Decode(receipt.Certificate.Header)
	s.must(err)
	if !begins(ids, s.machines.ids) {
		s.t.Fatalf("the folders had %v, and have lost a call by themselves", s.machines.ids)
	}
	s.machines.ids = ids
	for _, call := range s.calls {
		if !call.isOwedBy(s.machines) {
			continue
		}
		isShipped := s.shipped[call] && !s.isAway && call.backupCanStop(s.machines)
		s.mustStop = s.mustStop || isShipped
		if slices.Contains(s.member.calls, call) && call.memberCanStop(s.machines) || isShipped && s.awaitsBackup {
			s.t.Fatalf("the ledger confirms calls although a witness knows that it has lost %s", call.id)
		}
	}
	call := &confirmed{s.machines, id, receipt, header}
	s.calls, s.member.calls = append(s.calls, call), append(s.member.calls, call)
}

// judgeRecovery demands every call that a source had, unless the operators have named another history.
func (s *series) judgeRecovery(found validator.Findings, isNamed bool, receipts []*confirmed) {
	after := s.lineIn(s.up[1])
	before := after
	if found.Draft != nil {
		if before.handovers = found.Draft.File.Handovers[:found.Draft.Epoch]; found.Draft.Cut.Whole {
			s.t.Fatal("a cut claims to be whole")
		}
	}
	s.tell("it gives %v, after the cuts %v", after.ids, cutsIn(after.handovers))
	for _, call := range s.calls {
		isHeld := slices.Contains(s.machines.ids, call.id) || s.shipped[call] && !s.isAway
		isShown := slices.Contains(receipts, call)
		switch {
		case !call.isOwedBy(before):
		case found.Draft == nil && (isHeld || isShown) && (!isNamed || !call.isOfRival(before)):
			s.t.Fatalf("recover gives up %s with no cut", call.id)
		case !isNamed && (isHeld || isShown && (call.header.Height <= found.Height || call.header.TimeMs < found.TimeMs)):
			s.t.Fatalf("recover gives up %s unasked", call.id)
		}
	}
	s.machines = after
}

// lineIn reads a stopped validator's folder alone.
func (s *series) lineIn(v *seated) (l line) {
	request := s.dryRun(validator.Recovery{AcceptDamage: true})
	request.Export = func(key string, value []byte) bool {
		var ids string
		if key == "counter/ids/all" && json.Unmarshal(value, &ids) == nil {
			l.ids = strings.Fields(ids)
		}
		return true
	}
	alone := &seated{Config: v.Config}
	alone.EpochFile = ""
	_, err := s.recover(request, alone)
	s.must(err)
	l.handovers, err = validator.HandoversIn(v.Config)
	s.must(err)
	return l
}

// judgeShelves demands that the storage still has the block of every call that it has had, unless a cut has given that up.
func (s *series) judgeShelves() {
	held := map[string]bool{}
	shelves, _, err := shipment.Shelves(s.ctx, s.storage(false), s.seats[0].Genesis.ID, "main")
	s.must(err)
	for _, shelf := range shelves {
		contents, err := shelf.List(s.ctx)
		s.must(err)
		for _, span := range contents.Log {
			blocks, err := shelf.Blocks(s.ctx, span)
			s.must(err)
			for _, block := range blocks {
				held[string(block.Certificate.GetHeader())] = true
			}
		}
		for _, span := range contents.History {
			segment, err := shelf.Segment(s.ctx, span)
			s.must(err)
			for _, block := range archive.Unpack(segment, span.First) {
				held[string(block.Certificate.GetHeader())] = true
			}
		}
	}
	for _, call := range s.calls {
		isHeld := held[string(call.header.Encoded)]
		isVoid := !slices.Contains(s.machines.ids, call.id) && !call.isOwedBy(s.machines)
		if s.shipped[call] && !isHeld && !isVoid {
			s.t.Fatalf("the storage has lost the block of %s", call.id)
		}
		s.shipped[call] = isHeld
	}
}
