package cli

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

func (app App) proposeCut() *cobra.Command {
	command := app.proposalFor(peersOfCuts, "cut LEDGER FILE...", "Accept other ledgers' cuts, and fence their old validators",
		"cut @all cash.cut --out accept-cash", 1,
		func(proposal *wire.Proposal, files []string, now standing) error {
			accepted := &wire.Succession{Version: limits.Version}
			for _, file := range files {
				handovers, err := now.handoversToCut(file)
				if err != nil {
					return err
				}
				accepted.Handovers = append(accepted.Handovers, handovers...)
			}
			switch {
			case len(accepted.Handovers) == 0:
				return fmt.Errorf("no cut of a peer is left to accept, so %w", errNoChange)
			case !rule.Cuts.In(now.Format):
				return fmt.Errorf("%s must switch to format %d before it can accept a cut: see `propose format`", now.Ledger, limits.Format)
			}
			encoded, err := proto.Marshal(accepted)
			proposal.Change = &wire.Proposal_Cut{Cut: encoded}
			return err
		})
	command.Args = cobra.MinimumNArgs(2)
	return command
}

// peersOfCuts leaves out a ledger that has only its own cut to accept, since that one need not be up yet. It waits for those that
// have been cut together, and may just have been started.
func peersOfCuts(ctx context.Context, s *session, ledgers, files []string) []string {
	var cutLedgers []string
	for _, path := range files {
		if file, err := cut.Read(path); err == nil { // Any error is reported for the first ledger.
			cutLedgers = append(cutLedgers, cut.Of(file).Ledger)
		}
	}
	if len(files) == 1 {
		return slices.DeleteFunc(ledgers, func(ledger string) bool { return slices.Contains(cutLedgers, ledger) })
	}
	for _, ledger := range ledgers {
		for slices.Contains(cutLedgers, ledger) && ctx.Err() == nil {
			_, err := s.standing(ctx, ledger)
			if failure, ok := errors.AsType[*client.Error](err); !ok || failure.Code != contract.Unavailable {
				break
			}
			time.Sleep(limits.RetryAfterMs * time.Millisecond)
		}
	}
	return ledgers
}

// handoversToCut returns what a ledger needs of a cut's file, which is nothing if the cut is its own or has been accepted.
func (now standing) handoversToCut(path string) ([]*wire.Certificate, error) {
	file, err := cut.Read(path)
	if err != nil {
		return nil, err
	}
	header := cut.Of(file)
	known, _ := now.session.Trust().Epochs(header.Ledger)
	if len(known) == 0 {
		return nil, fmt.Errorf("%s is a cut of ledger %.80q, which this folder does not know", path, header.Ledger)
	}
	draft, err := cut.Open(certify.NewVerifier(), now.session.network.Genesis.ID, known[0], file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if draft.Missing() > 0 {
		return nil, fmt.Errorf("%s needs %d more signatures", path, draft.Missing())
	}
	peer, _ := now.peer(header.Ledger)
	if peer == nil || peer.Cuts >= header.Cut.Number {
		return nil, nil
	}
	// A cut that supersedes another is followed from the validators that signed that one.
	from := min(peer.Epoch-min(peer.Epoch, uint64(peer.Cuts)), header.Epoch)
	return file.Handovers[min(from, uint64(len(file.Handovers)-1)):], nil
}

func describeCuts(t table, encoded []byte) {
	accepted := new(wire.Succession)
	err := proto.Unmarshal(encoded, accepted)
	files := cut.ByLedger(accepted)
	if err != nil || len(files) == 0 || slices.ContainsFunc(files, func(file *wire.Succession) bool { return cut.Of(file) == nil }) {
		t.row("Change", fmt.Sprintf("nothing, since its cuts, with the SHA-256 %x, are malformed", sha256.Sum256(encoded)))
		return
	}
	for _, file := range files {
		header := cut.Of(file)
		t.row("Change", fmt.Sprintf("ACCEPT A CUT of ledger %s, and let that ledger back if it is expelled", header.Ledger))
		for line := range strings.Lines(cut.Summary(cut.Certificate(file).Header, header)) {
			t.row("", strings.TrimSpace(line))
		}
		t.row("  from then on", "nothing that its old validators certify is heard here, and no rival cut is accepted")
		describeSet(t, header.Next)
	}
}
