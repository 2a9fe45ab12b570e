package ledger

import (
	"bytes"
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

// idFor returns the id of a timer that the segment is setting. Only one that is by place ends in a count.
func (h timerHost) idFor(key, method string) (id string, byPlace bool) {
	l, s := h.ledger, h.segment
	t := s.presence.Tree
	root, submitter, call := []byte(t.Root), []byte(t.Signers[0]), []byte(t.Id)
	digest := identity.Hash("calltree timer", root, submitter, call, []byte(key))
	byName := request.TimerIDPrefix + hex.EncodeToString(digest[:20])
	// The lost blocks may have been of an earlier format.
	if !l.has(rule.TimersKeepPlaces) || l.weighsPaidCalls() && h.isNamedAsLost(byName) {
		return byName, false
	}
	digest = identity.Hash("calltree timer's place", root, submitter, call, []byte(l.name), []byte(s.contract), []byte(method))
	stem := stemFrom(digest)
	if t.Firing != nil && t.Root == l.name {
		stem = familyOf(t.Id) + stem[len(familyOf(t.Id)):]
	}
	return idAt(stem, h.nextPlace(stem)), true
}

// nextPlace reads the count from the events of a tree, which has one for every timer that it has set.
func (h timerHost) nextPlace(stem string) uint64 {
	field := []byte(`"id":"` + stem)
	for _, e := range slices.Backward(h.segment.presence.events) {
		h.ledger.meter.spent++
		if e.Contract != "" || e.Name != request.ScheduledEvent {
			continue
		}
		if _, rest, found := bytes.Cut(e.Data, field); found {
			return timerPlace(string(rest[:timerPlaceDigits])) + 1
		}
	}
	return 0
}

// isNamedAsLost reports whether anybody has said that a timer of the segment's contract has fired under some id.
func (h timerHost) isNamedAsLost(id string) bool {
	l := h.ledger
	signer := request.ContractSigner(l.name, h.segment.contract)
	return slices.ContainsFunc([]string{id, id + onRejectSuffix}, func(id string) bool {
		return isFinal(l.lookUp(signer, id)) || l.usedByPredecessor(signer, id) || l.doubtOf(signer, id, true) != nil
	})
}
