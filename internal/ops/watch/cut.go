package watch

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

// Cut is a ledger's latest cut, and how far the ledger has come since.
type Cut struct {
	Name   string `json:"name"`
	Number uint32 `json:"number"`
	// Kept is the last block that it kept, and TimeMs that block's time.
	Kept   uint64 `json:"kept_height"`
	TimeMs int64  `json:"time_ms"`
	// Loss is set if blocks may be missing.
	Loss bool `json:"loss"`
	// Accepted says whether the asker has accepted it.
	Accepted bool `json:"accepted"`
	Closed   bool `json:"closed"`
	// Splits counts the deals that the ledger has named as split since. It takes a key to see it.
	Splits *uint64 `json:"splits,omitempty"`
	// Notes say this in words, with what else the cut has left to be done. They are among the warnings too.
	Notes []string `json:"-"`
}

func (c *Cut) String() string {
	loss := "with nothing missing by the word of its signers, which is no proof"
	if c.Loss {
		loss = "and later blocks may be missing"
	}
	text := fmt.Sprintf("cut %s kept its blocks up to %d, of %s, %s", c.Name, c.Kept, moment(c.TimeMs), loss)
	if c.Splits != nil && (c.Loss || *c.Splits > 0) {
		text += fmt.Sprintf("; deals named as split: %d", *c.Splits)
	}
	return text
}

// open reports whether the asker can use a ledger whose latest cut this is, or which has had none.
func (c *Cut) open() bool { return c == nil || c.Accepted && !c.Closed }

// closed reports whether more validators say so than may be lying.
func closed(set *wire.ValidatorSet, answers []*wire.HealthResponse) bool {
	return len(slices.DeleteFunc(slices.Clone(answers), func(h *wire.HealthResponse) bool { return !h.Closed })) > set.Faulty()
}

func enteredCuts(replies []reply[*wire.HealthResponse]) map[string][]byte {
	entered := map[string][]byte{}
	for _, reply := range replies {
		if digest := reply.value.GetCut(); len(digest) > 0 {
			entered[reply.from.Name] = digest
		}
	}
	return entered
}

func moment(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339) }

// LatestCut returns the latest cut of a ledger that a Trust has been shown, or nil. The ledger is not asked.
func LatestCut(trust *receipt.Trust, ledger string) *Cut {
	file, _ := cut.Latest(trust.Handovers(ledger))
	unaccepted := trust.Unaccepted(ledger)
	if unaccepted != nil {
		file = unaccepted.File
	}
	header := cut.Of(file)
	if header == nil {
		return nil
	}
	return &Cut{
		Name: cut.Name(cut.Certificate(file).Header), Number: header.Cut.Number, Kept: header.Height - 1, TimeMs: header.TimeMs,
		Loss: !header.Cut.Whole, Accepted: unaccepted == nil,
	}
}

// addCut comes after the validators and the inspection, if there is one.
func (h *Health) addCut(trust *receipt.Trust) {
	if unaccepted := trust.Unaccepted(h.Ledger); unaccepted != nil {
		h.problem("%v", unaccepted)
	} else {
		for _, name := range slices.Sorted(maps.Keys(h.entered)) {
			if !bytes.Equal(h.entered[name], trust.CutDigest(h.Ledger)) {
				h.problem("the latest cut of %s is %.8x, which is not the accepted one", name, h.entered[name])
			}
		}
	}
	for _, peer := range h.Inspection.GetPeers() {
		if peer.Untold {
			h.problem("decides only calls with a new UUIDv7, until %s has said which lost calls it or its ports have carried out: "+
				"start and reopen that ledger, and repair any ports of its, or else see `propose reconciled`", peer.Ledger)
		}
		if peer.Claims > 0 {
			h.Warnings = append(h.Warnings, fmt.Sprintf("%s says that it has carried out %d calls that this ledger has lost; each is "+
				"split when it reaches that ledger again, or at `propose reconciled`", peer.Ledger, peer.Claims))
		}
		if peer.Doubted > 0 && len(peer.Unheard) > 0 {
			h.problem("keeps %d trees of %s in doubt, since %s may have committed them before its cut and has shown it no certificate: "+
				"if %[2]s has expelled that ledger, or either has yet to switch its format, put that right first. "+
				"Otherwise only a guess ends them: see `propose settle`",
				peer.Doubted, peer.Ledger, strings.Join(peer.Unheard, " or "))
		}
	}
	state := h.Inspection.GetCut()
	h.Cut = LatestCut(trust, h.Ledger)
	if h.Cut == nil {
		return
	}
	h.Cut.Closed = h.closed
	if state != nil {
		h.Cut.Closed, h.Cut.Loss, h.Cut.Splits = state.Closed, h.Cut.Loss || state.Loss, new(state.Splits)
	}
	if h.Cut.Closed {
		h.Problems = append(h.Problems, WhyClosed(h.Cut.Name, h.Inspection)...)
	}
	h.Cut.Notes = append(h.Cut.Notes, h.Cut.String())
	for _, unlisted := range state.GetUnlisted() {
		h.Cut.Notes = append(h.Cut.Notes, fmt.Sprintf("deals with %s from the cut until %s may be split without having been named, "+
			"so look there before you send one again",
			unlisted.Peer, moment(unlisted.UntilMs)))
		if unlisted.Unreconciled {
			h.problem("runs only calls with a new UUIDv7, until members have looked for their lost calls on %s: see `propose reconciled`",
				unlisted.Peer)
		}
	}
	h.Cut.Notes = append(h.Cut.Notes, TakenAway(state)...)
	h.Warnings = append(h.Warnings, h.Cut.Notes...)
}

// TakenAway says what a ledger no longer allows since its cut, on the word of its peers or of the cut itself.
func TakenAway(state *wire.CutState) (notes []string) {
	for _, barred := range state.GetBarred() {
		notes = append(notes, fmt.Sprintf(
			"the key %x of %s is barred, since %s says that a lost block may have retired it: see `propose member`",
			barred.Key, barred.Member, cmp.Or(barred.Peer, "the cut")))
	}
	for _, revoked := range state.GetRevoked() {
		notes = append(notes, fmt.Sprintf("a lost block had done away with %s, and that stands", revoked))
	}
	for _, stopped := range state.GetStopped() {
		notes = append(notes, fmt.Sprintf(
			"contract %s takes no calls, since the cut has lost the successor of version %d: see `propose contract`",
			stopped.Name, stopped.Version))
	}
	for _, adopted := range state.GetAdopted() {
		notes = append(notes, fmt.Sprintf(
			"%s is expelled, since %s says that a lost block may have done so: see `propose ledger`", adopted.Ledger, adopted.Peer))
	}
	return notes
}

// Behind reports whether the ledger seems to have had a handover or a cut that the asker has not been shown.
func (h *Health) Behind() bool {
	latest, _ := anchor.Decode(h.Inspection.GetCut().GetHeader()) // If it is malformed, it shows nothing.
	unseen := latest.GetCut() != nil && (h.Cut == nil || latest.Cut.Number >= h.Cut.Number && cut.Name(latest.Encoded) != h.Cut.Name)
	return unseen || h.Inspection.GetValidators().GetEpoch() > h.Epoch
}

// WhyClosed says what a closed ledger waits for, given the name of its cut. The inspection may be nil.
func WhyClosed(name string, inspection *wire.Inspection) (problems []string) {
	awaited := slices.Clone(inspection.GetCut().GetAwaited())
	for _, later := range inspection.GetCut().GetLater() {
		problems = append(problems, fmt.Sprintf("is closed, since cut %s says that nothing is missing, and %s has its block %d: "+
			"recover it again, from that block or with a stated loss", name, later.Peer, later.Height))
		awaited = slices.DeleteFunc(awaited, func(peer string) bool { return peer == later.Peer })
	}
	awaited = slices.DeleteFunc(awaited, func(ledger string) bool {
		peer := peerOf(inspection, ledger)
		forgotten := peer == nil || peer.Expelled
		if forgotten {
			problems = append(problems, fmt.Sprintf("is closed after cut %s, since its peers deal with %s, as its lost blocks may have: "+
				"let that ledger in with `propose ledger`, or do without it with `propose expel`", name, ledger))
		}
		return forgotten
	})
	if len(awaited) > 0 {
		problems = append(problems, fmt.Sprintf("is closed after cut %s, and waits for %s to enact `propose cut`",
			name, strings.Join(awaited, ", ")))
	}
	switch {
	case problems != nil:
	case inspection.GetCut().GetUnconfirmed():
		problems = []string{"is closed after cut " + name + ", until its operators confirm what it allows with `propose reopen`"}
	default:
		problems = []string{fmt.Sprintf("is closed after cut %s, until each of its peers has enacted `propose cut`, "+
			"and its own operators `propose reopen`", name)}
	}
	return problems
}

// peerOf is nil for a ledger that is not registered.
func peerOf(inspection *wire.Inspection, ledger string) *wire.PeerState {
	for _, peer := range inspection.GetPeers() {
		if peer.Ledger == ledger {
			return peer
		}
	}
	return nil
}

// compareCuts names the ledgers that have yet to accept another's cut, or to learn what either of the two has lost.
func compareCuts(report []Health) {
	for i, health := range report {
		for _, peer := range health.Inspection.GetPeers() {
			var other Health
			if n := slices.IndexFunc(report, func(other Health) bool { return other.Ledger == peer.Ledger }); n >= 0 {
				other = report[n]
			}
			if !peer.Expelled {
				report[i].compareCut(peer, other)
			}
		}
	}
}

// compareCut is given the peer's own health, which is empty if that has not been asked for.
func (h *Health) compareCut(peer *wire.PeerState, other Health) {
	const risk = "so deals between the two may be split without having been named"
	switch back := peerOf(other.Inspection, h.Ledger); {
	case other.Cut != nil && peer.Cuts < other.Cut.Number:
		h.problem("has not accepted cut %s of %s: see `propose cut`", other.Cut.Name, peer.Ledger)
	case other.Cut != nil && peer.Cuts == other.Cut.Number && fmt.Sprintf("%.8x", peer.Cut) != other.Cut.Name:
		h.problem("has accepted cut %.8x of %s, a rival of cut %s: %s", peer.Cut, peer.Ledger, other.Cut.Name, cut.Supersede)
	case !peer.Levelling:
	case other.Inspection != nil && back == nil:
		h.problem("cannot get level with %s after a cut, since that ledger has not registered it, %s: "+
			"use `propose ledger` there, or `propose cut @all %s` to open without it", peer.Ledger, risk, h.Ledger)
	case back.GetExpelled():
		h.Warnings = append(h.Warnings,
			fmt.Sprintf("cannot get level with %s after a cut while it is expelled there, %s", peer.Ledger, risk))
	case h.Cut.open() && other.Cut.open():
		h.problem("is not yet level with %s after a cut, %s", peer.Ledger, risk)
	}
	if peer.Cuts > 0 && other.Cut.open() && !other.NoQuorum &&
		!rule.CommitsDenied.In(h.Inspection.Format) && h.waitsFor(peer.Ledger) {
		h.problem("is in format 5, so %s does not tell it that a tree from before a cut with a loss has aborted: "+
			"switch %s with `propose format`", peer.Ledger, h.Ledger)
	}
}

// waitsFor reports whether a root's tree has held something for longer than it should.
func (h *Health) waitsFor(root string) bool {
	return slices.ContainsFunc(h.Inspection.Roots, func(held *wire.RootHolds) bool {
		return held.Root == root && held.OldestMs > stuckAfter.Milliseconds()
	})
}

// ErrWithheld refuses a question that the outline of a closed ledger cannot answer.
func ErrWithheld(now *wire.Inspection) error {
	why := fmt.Sprintf("%s %s. Until it is reopened only its validators read it, so give --validator in place of --as",
		now.Ledger, strings.Join(WhyClosed(cut.Name(now.GetCut().GetHeader()), now), "; it "))
	return &client.Error{Kind: client.ErrRefused, Code: contract.Unavailable, Ledger: now.Ledger, Reason: why}
}
