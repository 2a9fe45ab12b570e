package cli

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/ops/govern"
	"harbourline.example/calltree/internal/protocol/genesis"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

func (app App) proposeLedger() *cobra.Command {
	return app.proposalOfMany("ledger LEDGER LEDGER-GENESIS|PEER...",
		"Register another ledger or trust a founder so that the two can call each other, let an expelled one back, "+
			"or tell of its new validators",
		"ledger cash freight.pb --out freight.proposal",
		func(proposal *wire.Proposal, args []string, now standing) error {
			if peer, _ := now.peer(args[0]); peer != nil {
				return renewPeer(proposal, peer, now)
			}
			if args[0] == now.Ledger {
				return errOwnPeer
			}
			joining, err := genesis.LoadLedger(args[0])
			if err != nil {
				return err
			}
			name := joining.Validators.Ledger
			if name == now.Ledger {
				return now.registerOthers(proposal, now.askOthers())
			}
			if peer, _ := now.peer(name); peer != nil {
				if known, _ := now.session.Trust().Epochs(name); len(known) > 0 && proto.Equal(known[0], joining.Validators) {
					return renewPeer(proposal, peer, now)
				}
				return fmt.Errorf("%s has registered a ledger named %s already, and this folder does not know %s as its genesis; "+
					"a new ledger needs a new name", now.Ledger, name, args[0])
			}
			proposal.Change = &wire.Proposal_Peer{Peer: joining.Validators}
			return cmp.Or(genesis.Verify(joining), now.session.network.Genesis.CheckNames(joining),
				now.checkFollowedBy(name, joining.Format))
		})
}

var errOwnPeer = fmt.Errorf("a ledger does not register itself, so %w", errNoChange)

// registerOthers has a new ledger register those that the proposal is also for, and say which founders it trusts.
func (now standing) registerOthers(proposal *wire.Proposal, heard opinions) error {
	var parts []*wire.Proposal
	for _, other := range now.named {
		if peer, _ := now.peer(other.Ledger); peer == nil && other.Ledger != now.Ledger && !heard.shun(other.Ledger) {
			parts = append(parts, &wire.Proposal{Change: &wire.Proposal_Peer{Peer: other.validators()}})
		}
	}
	if !rule.FoundersNamed.In(now.Format) {
		return now.registerInFormat6(proposal, parts, heard)
	}
	founders, doubt := now.judgeFounders(heard)
	parts = append(parts, founders...)
	if len(parts) == 0 {
		return cmp.Or(doubt, errOwnPeer)
	}
	if doubt != nil {
		now.note("%v", doubt)
	}
	proposal.Change = govern.Join(parts...).Change
	return nil
}

// renewPeer proposes the newest validators of a registered ledger, if it is expelled or is known there by older ones.
func renewPeer(proposal *wire.Proposal, peer *wire.PeerState, now standing) error {
	if now.lacksName(peer) {
		proposal.Change = trustOf(peer.Ledger).Change
		return nil
	}
	now.session.RefreshLedgers(now.ctx, peer.Ledger)
	switch validators := now.session.Trust().Validators(peer.Ledger); {
	case !peer.Expelled && validators.GetEpoch() <= peer.Epoch:
		return fmt.Errorf("%s is registered and not expelled, so %w", peer.Ledger, errNoChange)
	case validators == nil:
		return usageError("this folder does not know the validators of %s: put its genesis in %s/", peer.Ledger, config.LedgersFolder)
	case validators.Epoch < peer.Epoch:
		return fmt.Errorf("%s knows epoch %d of %s, and this folder only epoch %d: use `checkpoint --seed` first",
			now.Ledger, peer.Epoch, peer.Ledger, validators.Epoch)
	default:
		proposal.Change = &wire.Proposal_Peer{Peer: validators}
		return now.checkFollowedBy(peer.Ledger, peer.Format)
	}
}

func (app App) proposeExpulsion() *cobra.Command {
	return app.revocation("expel LEDGER PEER...", "Refuse another ledger's calls, and call it no more",
		"expel cash freight --out expel.proposal",
		func(proposal *wire.Proposal, args []string, now standing) error {
			if args[0] == now.Ledger {
				return fmt.Errorf("%s is this ledger, so %w", args[0], errNoChange)
			}
			proposal.Change = &wire.Proposal_Expulsion{Expulsion: args[0]}
			trusts := func(there standing) bool {
				peer, _ := there.peer(args[0])
				return peer != nil && !peer.Expelled
			}
			switch peer, err := now.peer(args[0]); {
			case peer.GetExpelled():
				return now.restate(args[0]+" is expelled already", trusts)
			case peer == nil && (now.void || slices.ContainsFunc(now.named, trusts)):
				return now.restate(fmt.Sprintf("%.80q is not a peer", args[0]), trusts)
			default:
				return err
			}
		})
}
