package watch

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/cut"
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
	loss := "with nothing missing"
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

func moment(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339) }

// LatestCut returns the latest cut of a ledger that a Trust has been shown, or nil. The ledger is not asked.
func LatestCut(trust *receipt.Trust, ledger string) *Cut {
	file, unaccepted := &wire.Succession{Handovers: trust.Handovers(ledger)}, trust.Unaccepted(ledger)
	if unaccepted != nil {
		file = unaccepted.File
	}
	for ; len(file.Handovers) > 0; file.Handovers = file.Handovers[:len(file.Handovers)-1] {
		if header := cut.Of(file); header != nil {
			return &Cut{
				Name: cut.Name(cut.Certificate(file).Header), Number: header.Cut.Number, Kept: header.Height - 1, TimeMs: header.TimeMs,
				Loss: !header.Cut.Whole, Accepted: unaccepted == nil,
			}
		}
	}
	return nil
}

// addCut comes after the validators and the inspection, if there is one.
func (h *Health) addCut(trust *receipt.Trust) {
	if unaccepted := trust.Unaccepted(h.Ledger); unaccepted != nil {
		h.problem("%v", unaccepted)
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
		h.Problems = append(h.Problems, whyClosed(h.Cut.Name, h.Inspection)...)
	}
	h.Cut.Notes = append(h.Cut.Notes, h.Cut.String())
	for _, unlisted := range state.GetUnlisted() {
		note := fmt.Sprintf("deals with %s from the cut until %s may be split without having been named",
			unlisted.Peer, moment(unlisted.UntilMs))
		if unlisted.RootedHere {
			note += ", so a member's calls run only once it has used `reconcile`"
		}
		h.Cut.Notes = append(h.Cut.Notes, note)
	}
	for _, barred := range state.GetBarred() {
		h.Cut.Notes = append(h.Cut.Notes, fmt.Sprintf(
			"the key %x of %s is barred, since a lost block may have retired it: see `propose key`", barred.Key, barred.Member))
	}
	h.Warnings = append(h.Warnings, h.Cut.Notes...)
}

// Behind reports whether the ledger seems to have had a handover or a cut that the asker has not been shown.
func (h *Health) Behind() bool {
	latest, _ := anchor.Decode(h.Inspection.GetCut().GetHeader()) // If it is malformed, it shows nothing.
	unseen := latest.GetCut() != nil && (h.Cut == nil || latest.Cut.Number > h.Cut.Number)
	return unseen || h.Inspection.GetValidators().GetEpoch() > h.Epoch
}

func whyClosed(name string, inspection *wire.Inspection) (problems []string) {
	awaited := slices.Clone(inspection.GetCut().GetAwaited())
	for _, later := range inspection.GetCut().GetLater() {
		problems = append(problems, fmt.Sprintf("is closed, since cut %s says that nothing is missing, and %s has its block %d: "+
			"recover it again, from that block or with a stated loss", name, later.Peer, later.Height))
		awaited = slices.DeleteFunc(awaited, func(peer string) bool { return peer == later.Peer })
	}
	if len(awaited) > 0 {
		problems = append(problems, fmt.Sprintf("is closed after cut %s, and waits for %s to enact `propose cut`",
			name, strings.Join(awaited, ", ")))
	}
	if problems == nil {
		problems = []string{fmt.Sprintf("is closed after cut %s, until each of its peers has enacted `propose cut`", name)}
	}
	return problems
}

// compareCuts names the ledgers that have yet to accept another's cut.
func compareCuts(report []Health) {
	for i, health := range report {
		for _, peer := range health.Inspection.GetPeers() {
			n := slices.IndexFunc(report, func(other Health) bool { return other.Ledger == peer.Ledger })
			switch accepted := fmt.Sprintf("%.8x", peer.Cut); {
			case n < 0 || report[n].Cut == nil || peer.Expelled:
			case peer.Cuts < report[n].Cut.Number:
				report[i].problem("has not accepted cut %s of %s: see `propose cut`", report[n].Cut.Name, peer.Ledger)
			case peer.Cuts == report[n].Cut.Number && accepted != report[n].Cut.Name:
				report[i].problem("has accepted cut %s of %s, a rival of cut %s. %s",
					accepted, peer.Ledger, report[n].Cut.Name, cut.Supersede)
			}
		}
	}
}
