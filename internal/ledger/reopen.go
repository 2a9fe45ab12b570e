package ledger

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A cut brings back whatever its lost blocks had taken away. Peers return what they had heard of that, but a block may have
// reached none of them, and a faulty one may take away too much. Only the operators can tell. So once every peer has answered,
// the ledger lists all that it allows and every tree that it could commit. Until a proposal signs the digest of that inventory,
// it stays closed, only its seats read, and it commits no tree. Operators first put right what is wrong, by ordinary proposals.
//
// The words of the inventory are hashed, so they must not change within a format.

// mustBeReopened reports whether the latest cut is under this rule.
func (l *losses) mustBeReopened() bool {
	return l.charter.Cut != nil && rule.ReopeningsConfirmed.In(decodeStored(l.charter.Cut.Header, &wire.Header{}).Format())
}

func (l *losses) unconfirmed() bool { return l.charter.Cut.GetUnconfirmed() }

// holdsCommits reports whether the peer is the root of trees that must not commit here yet.
func (v peerLosses) holdsCommits() bool { return v.l.unconfirmed() && v.trees.first != nil }

// awaitsReopening reports whether such a root has said all that can be heard meanwhile. Its commits come next.
func (v peerLosses) awaitsReopening() bool { return v.holdsCommits() && v.Restart.GetTheirs() != nil }

// hasAnswered reports whether the peer's standing has come since the cut, with its deposit. The rest of its records are waited
// for too, unless they may be waiting themselves, for this ledger's reopening or for the peer's own.
func (v peerLosses) hasAnswered() bool {
	return v.heard() || !v.Outdated(v.l.charter.Cuts) && (v.awaitsReopening() || v.Restart.GetTheirs().GetOwnCut())
}

// unanswered names the ledgers that must answer, or be expelled, before the inventory is made.
func (l *losses) unanswered() (names []string) {
	for _, p := range l.peers {
		if !p.Expelled && !p.isStranger() && !l.lossesWith(p).hasAnswered() {
			names = append(names, p.Peer())
		}
	}
	return append(names, l.forgottenPeers()...)
}

// adoptOnceAnswered lets the operators see the expulsions that peers ask for, and undo them, before they confirm.
func (l *cuts) adoptOnceAnswered() {
	if l.unconfirmed() && len(l.unanswered()) == 0 {
		l.adoptExpulsions()
	}
}

func (l *cuts) inventory() *wire.Inventory {
	inventory := &wire.Inventory{Grants: l.Grants()}
	for _, root := range l.peers {
		root.trees.each(func(p *presence) {
			if !p.mayHaveCommitted() {
				return
			}
			t := p.Tree
			line := fmt.Sprintf("tree %016x of %s, call %s of %s", t.Serial, t.Root, t.Id, strings.Join(t.Signers, ", "))
			if p.Fenced {
				line += ", which is fenced"
			} else if !root.Expelled {
				inventory.Unheard = append(inventory.Unheard, l.mayHaveGuessed(p)...)
			}
			inventory.Held = append(inventory.Held, line)
		})
	}
	slices.Sort(inventory.Held)
	inventory.Unheard = slices.Compact(slices.Sorted(slices.Values(inventory.Unheard)))
	return inventory
}

// namedGrants are the grants that grants() leaves out, since no hash in a deposit takes them away.
func (l *cuts) namedGrants() (names []string) {
	for seat, v := range l.charter.Validators.Validators {
		names = append(names, fmt.Sprintf("seat %d of %s, of key %x", seat, v.Name, v.NodeKey))
	}
	for _, p := range l.peers {
		if !p.Expelled && !p.Unnamed {
			names = append(names, "dealings with ledger "+p.Peer())
		}
	}
	for _, member := range l.charter.Members {
		names = append(names, fmt.Sprintf("member %s, of key %x", member.Name, member.PublicKey))
		if len(member.OldKey) > 0 {
			names = append(names, fmt.Sprintf("member %s, of the old key %x", member.Name, member.OldKey))
		}
		names = append(names, staff{l.state, member.Name}.named()...)
	}
	return slices.Concat(names, porting{l.state}.named(), agenda{l.state}.named())
}

// mayHaveGuessed names the ledgers that this one does without. One of them may have aborted a tree behind a fence that the cut
// has lost, and be the only one to know.
func (l *cuts) mayHaveGuessed(p *presence) []string {
	names := slices.Clone(l.charter.Cut.Named)
	for _, period := range l.charter.Cut.Unlisted {
		if period.Unheard && p.Tree.StartedMs <= period.UntilMs+limits.ClockLeadMs {
			names = append(names, period.Peer)
		}
	}
	return slices.DeleteFunc(names, func(name string) bool {
		other := l.streams[name]
		return other != nil && (other.isStranger() || other.Restart.GetTheirs() != nil || l.lossesWith(other).heard())
	})
}

// reopen takes the operators' word. The ledger opens as soon as it is level with its peers.
func (l *cuts) reopen(reopening *wire.Reopening) *wire.Fault {
	if !l.unconfirmed() {
		return l.fault(contract.Invalid, reason.NoChange)
	}
	if names := l.unanswered(); len(names) > 0 {
		return l.fault(contract.Invalid, reason.Unanswered, names[0])
	}
	l.adoptExpulsions() // The last answer may have come in this very block.
	inventory := l.inventory()
	switch wanted := cut.Confirm(inventory); {
	case !bytes.Equal(reopening.GetDigest(), wanted.Digest):
		return l.fault(contract.Invalid, reason.OtherInventory)
	case wanted.Guess && !reopening.Guess:
		return l.fault(contract.Invalid, reason.UnheardGuess, inventory.Unheard[0])
	}
	l.changeCut().Unconfirmed = false
	for _, root := range l.peers {
		if root.AcceptedWhileClosed {
			l.settleHeldCommits(root)
		}
	}
	return nil
}

// ShutsOut reports whether a node key has a place only from before the cut, as an observer or as a newcomer, which has yet to be
// confirmed. It is sent no block and no state.
func (v *View) ShutsOut(nodeKey []byte) bool {
	kept := v.RotationHeld && bytes.Equal(v.Rotation.GetNewcomer().GetNodeKey(), nodeKey)
	return v.Cut.GetUnconfirmed() && v.Validators.Seat(nodeKey) < 0 && (kept || v.OnlyObserves(nodeKey))
}
