package ledger

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
)

// A timer must get the same id if a cut loses the tree that sets it, and that runs again, since only the id shows that it has
// fired. Its name, time and arguments may all come from a counter or the clock, and differ in that run. So the id says only which
// call has set it, for which method, and how many timers that call had set for the method before.
// timer_doubt.go deals with a call that sets them in another order.

var timerIDs = regexp.MustCompile("^" + request.TimerIDPrefix + "[0-9a-f]{40}$")

const (
	// timerFamilyDigits begin an id. They come from the member's call, and are handed on along a chain of timers.
	timerFamilyDigits = 12
	// timerPlaceDigits end an id, and are that count. What comes before them is its stem.
	timerPlaceDigits = 8
)

func familyOf(id string) string { return id[:len(request.TimerIDPrefix)+timerFamilyDigits] }

func stemOf(id string) string { return id[:len(id)-timerPlaceDigits] }

func timerPlace(id string) uint64 {
	place, _ := strconv.ParseUint(id[len(id)-timerPlaceDigits:], 16, 64) // This ledger has written it.
	return place
}

func idAt(stem string, place uint64) string {
	return fmt.Sprintf("%s%0*x", stem, timerPlaceDigits, place)
}

func stemFrom(digest identity.Digest) string {
	return request.TimerIDPrefix + hex.EncodeToString(digest[:20-timerPlaceDigits/2])
}

// idInPlaceOf returns an id that no call has given to a timer.
func idInPlaceOf(id string) string {
	return idAt(stemFrom(identity.Hash("calltree cleared timer", []byte(id))), 0)
}

// idFor returns the id of a timer that the segment is setting.
//
// Format 7 made an id from the timer's name and its call's id, and lost blocks may have been of that format. So a timer takes
// such an id if a lost firing shows that it has had it. Otherwise its id is by place. But a firing that stays on its ledger
// leaves no trace, so the timer then keeps the other id as its former one, from which those of its successors are made.
func (h timerHost) idFor(key, method string) (id, former string) {
	l, s := h.ledger, h.segment
	t := s.presence.Tree
	root, submitter, call := []byte(t.Root), []byte(t.Signers[0]), []byte(t.Id)
	byName := func(call string) string {
		digest := identity.Hash("calltree timer", root, submitter, []byte(call), []byte(key))
		return request.TimerIDPrefix + hex.EncodeToString(digest[:20])
	}
	if !l.has(rule.TimersKeepPlaces) {
		return byName(t.Id), ""
	}
	if l.weighsPaidCalls() {
		former = byName(cmp.Or(t.FormerId, t.Id))
		if h.isNamedAsLost(former) {
			return former, ""
		}
	}
	digest := identity.Hash("calltree timer's place", root, submitter, call, []byte(l.name), []byte(s.contract), []byte(method))
	stem := stemFrom(digest)
	if t.Firing != nil && t.Root == l.name {
		stem = familyOf(t.Id) + stem[len(familyOf(t.Id)):]
	}
	return idAt(stem, h.nextPlace(stem)), former
}

// nextPlace reads the count from the events of a tree, which has one for every timer that it has set.
func (h timerHost) nextPlace(stem string) uint64 {
	field := []byte(`"id":"` + stem)
	for _, e := range slices.Backward(h.segment.presence.events) {
		h.ledger.meter.spent++
		if !isScheduling(e) {
			continue
		}
		if _, rest, found := bytes.Cut(e.Data, field); found {
			return timerPlace(string(rest[:timerPlaceDigits])) + 1
		}
	}
	return 0
}

// isNamedAsLost reports whether anybody has said that a timer of the segment's contract has fired under some id, or has
// led to one that fired after the switch.
func (h timerHost) isNamedAsLost(id string) bool {
	l := h.ledger
	signer := request.ContractSigner(l.name, h.segment.contract)
	return slices.ContainsFunc([]string{id, id + onRejectSuffix}, func(id string) bool {
		return isFinal(l.lookUp(signer, id)) || l.usedByPredecessor(signer, id) || l.doubtOf(signer, id, true) != nil
	}) || agenda{l.state}.hasLostKin(h.segment.contract, id)
}
