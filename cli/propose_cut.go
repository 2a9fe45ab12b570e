package cli

import (
	"bytes"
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
	"harbourline.example/calltree/internal/ops/govern"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

func (app App) proposeCut() *cobra.Command {
	command := app.proposalFor(peersOfCuts, "cut LEDGER FILE|PEER...", "Accept other ledgers' cuts, and fence their old validators",
		"cut @all cash.cut --out accept-cash", 1,
		func(proposal *wire.Proposal, files []string, now standing) error {
			own := append(now.lostRegistrations(), now.strangers()...)
			now = now.after(own)
			cuts, err := now.cutsToAccept(files)
			if err != nil {
				return err
			}
			accepted := &wire.Succession{Version: limits.Version}
			for _, file := range cuts {
				accepted.Handovers = append(accepted.Handovers, now.handoversToCut(file)...)
			}
			switch {
			case len(own) > 0 && (len(accepted.Handovers) == 0 || len(now.Era) == 0): // With no era, a cut waits for the next proposal.
				proposal.Change = govern.Join(own...).Change
				return nil
			case len(accepted.Handovers) == 0:
				return fmt.Errorf("no cut of a peer is left to accept, so %w", errNoChange)
			}
			encoded, err := proto.Marshal(accepted)
			proposal.Change = govern.Join(append(own, &wire.Proposal{Change: &wire.Proposal_Cut{Cut: encoded}})...).Change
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
	mayBeForgotten := func(ledger string) bool {
		isIt := func(founder *wire.LedgerGenesis) bool { return founder.Validators.Ledger == ledger }
		latecomer := !slices.ContainsFunc(s.network.Genesis.Ledgers, isIt)
		return latecomer || !slices.Contains(cutLedgers, ledger) && s.Trust().LatestCut(ledger) > 0
	}
	if len(files) == 1 && !slices.ContainsFunc(s.Trust().Ledgers(), mayBeForgotten) {
		return slices.DeleteFunc(ledgers, func(ledger string) bool { return slices.Contains(cutLedgers, ledger) })
	}
	for _, ledger := range ledgers {
		if slices.Contains(cutLedgers, ledger) {
			s.awaitStart(ctx, ledger)
		}
	}
	return ledgers
}

// awaitStart gives half of the command's time to a ledger whose validators may only just have been started.
func (s *session) awaitStart(ctx context.Context, ledger string) {
	for until := time.Now().Add(spare(ctx)); ctx.Err() == nil && time.Now().Before(until); {
		_, err := s.outline(ctx, ledger)
		if failure, ok := errors.AsType[*client.Error](err); !ok || failure.Code != contract.Unavailable {
			return
		}
		time.Sleep(limits.RetryAfterMs * time.Millisecond)
	}
}

// cutsToAccept reads some files. If one is the ledger's own, it adds the cuts of its peers that this folder has accepted, since
// the ledger may have lost the block in which it accepted those.
func (now standing) cutsToAccept(paths []string) (files []*wire.Succession, _ error) {
	named := map[string]bool{}
	for _, path := range paths {
		file, err := now.readCut(path)
		if err != nil {
			return nil, err
		}
		files, named[cut.Of(file).Ledger] = append(files, file), true
	}
	for _, peer := range now.Peers {
		if file := now.session.acceptedCut(peer.Ledger); file != nil && named[now.Ledger] && !named[peer.Ledger] && !peer.Expelled {
			files = append(files, file)
		}
	}
	return files, nil
}

// lostRegistrations repeats those that a cut has lost. A ledger hears from another only once that has registered it.
func (now standing) lostRegistrations() (parts []*wire.Proposal) {
	for _, other := range now.named {
		here, _ := now.peer(other.Ledger)
		there, _ := other.peer(now.Ledger)
		if heard := there.GetReceived() > 0 || there.GetHeardBefore(); here == nil && heard && !now.expelledElsewhere(other.Ledger) {
			parts = append(parts, &wire.Proposal{Change: &wire.Proposal_Peer{Peer: other.validators()}})
		}
	}
	return parts
}

// after returns the ledger with the peers that some changes register.
func (now standing) after(parts []*wire.Proposal) standing {
	now.Inspection = proto.CloneOf(now.Inspection)
	for _, part := range parts {
		if set := part.GetPeer(); set != nil {
			now.Peers = append(now.Peers, &wire.PeerState{Ledger: set.Ledger, Epoch: set.Epoch})
		}
	}
	return now
}

// strangers lets a ledger that has been cut open without the peers that have never registered it, and so cannot answer.
func (now standing) strangers() (parts []*wire.Proposal) {
	for _, other := range now.named {
		here, _ := now.peer(other.Ledger)
		if there, _ := other.peer(now.Ledger); here.GetMayBeStranger() && there == nil {
			parts = append(parts, &wire.Proposal{Change: &wire.Proposal_Reconciled{Reconciled: other.Ledger}})
		}
	}
	return parts
}

// expelledElsewhere reports whether any ledger that the proposal is also for has expelled one.
func (now standing) expelledElsewhere(ledger string) bool {
	return slices.ContainsFunc(now.named, func(other standing) bool {
		peer, _ := other.peer(ledger)
		return peer.GetExpelled()
	})
}

// readCut refuses a file that lacks signatures, or that is a rival of the cut which the ledger has accepted.
func (now standing) readCut(path string) (*wire.Succession, error) {
	file, err := cut.Read(path)
	if accepted := now.session.acceptedCut(path); accepted != nil { // It is a ledger's name.
		file, err = accepted, nil
	}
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
	digest := certify.CutDigest(cut.Certificate(file).Header)
	if peer, _ := now.peer(header.Ledger); peer.GetCuts() == header.Cut.Number && !bytes.Equal(peer.GetCut(), digest[:]) {
		return nil, fmt.Errorf("%s has accepted cut %.8x of %s, a rival of %s: %s", now.Ledger, peer.GetCut(), header.Ledger, path,
			cut.Supersede)
	}
	return file, nil
}

// handoversToCut returns what a ledger needs of a cut's file, which is nothing if the cut is its own or has been accepted.
func (now standing) handoversToCut(file *wire.Succession) []*wire.Certificate {
	header := cut.Of(file)
	peer, _ := now.peer(header.Ledger)
	if peer == nil || peer.Cuts >= header.Cut.Number {
		return nil
	}
	if peer.Epoch > header.Next.Epoch { // It may have been registered as it was after later handovers.
		now.session.RefreshLedgers(now.ctx, header.Ledger)
		accepted, later := cut.Latest(now.session.Trust().Handovers(header.Ledger))
		if proto.Equal(cut.Of(accepted), header) {
			return append([]*wire.Certificate{cut.Certificate(file)}, later[:min(peer.Epoch-header.Next.Epoch, uint64(len(later)))]...)
		}
	}
	// A cut that supersedes another is followed from the validators that signed that one.
	from := min(peer.Epoch-min(peer.Epoch, uint64(peer.Cuts)), header.Epoch)
	return file.Handovers[min(from, uint64(len(file.Handovers)-1)):]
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

func (app App) proposeReconciled() *cobra.Command {
	return app.proposalOfMany("reconciled LEDGER PEER...",
		"Run any id again after a cut, once members have looked for their lost calls on a peer that could not list them",
		"reconciled cash title --out reconciled.proposal",
		func(proposal *wire.Proposal, args []string, _ standing) error {
			proposal.Change = &wire.Proposal_Reconciled{Reconciled: args[0]}
			return request.CheckName("ledger", args[0])
		})
}
