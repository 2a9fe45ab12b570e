package cuts

import (
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

// No open ledger may allow what its proposals have taken away, whichever blocks it has lost. Operators see to that with nothing
// but the list that they confirm after a cut: where it shows something that they had taken away, they repeat their proposals
// about it. The check goes by the ledger's inspection and not by that list, so it fails if the list leaves a kind of grant out.

// records is what outlasts a ledger's blocks: its operators' files, and the checker's.
type records struct {
	// enacted has the drawn changes, by subject and in order.
	enacted map[string][]*wire.Proposal
	// struck has the lines of the list that have gone, each with the subjects of the proposal that took it away.
	struck map[string][]string
	// taken has the checker's facts that have gone.
	taken map[string]bool
	// reviewed says that operators have read the list since the latest cut, and undone is what they have yet to repeat.
	reviewed bool
	undone   []*wire.Proposal
}

func newRecords() records {
	return records{enacted: map[string][]*wire.Proposal{}, struck: map[string][]string{}, taken: map[string]bool{}}
}

// allowance is what a ledger allows at one moment, as its operators and as the checker see that.
type allowance struct{ lines, facts []string }

func (n *node) allowance() allowance { return allowance{n.Grants(), facts(n.Inspect())} }

// passedOver are the messages in an inspection that are not plain grants of drawn proposals. Any other is taken for one.
var passedOver = []protoreflect.Name{
	"validators", "rotation", "peers", "roots", "highest_versions", "skipped_versions", "cut", "sites", "limits",
	"ports", "held_timers",
}

// harmless are the fields of a grant that allow nothing. An observer signs no header, and is known by its node key.
var harmless = []protoreflect.Name{"bls_key", "bls_possession", "peer_address", "api_address"}

func facts(state *wire.Inspection) []string {
	all := append(factsOfLimits(state.Limits.ProtoReflect()), factsOfPorts(state.Ports)...)
	state.Contracts = slices.DeleteFunc(slices.Clone(state.Contracts), func(active *wire.ContractVersion) bool {
		return slices.ContainsFunc(state.Cut.GetStopped(), func(v *wire.ContractVersion) bool { return v.Name == active.Name })
	})
	add := func(kind protoreflect.Name, grant protoreflect.Message) {
		var name string
		if field := grant.Descriptor().Fields().ByName("name"); field != nil {
			name = grant.Get(field).String()
		}
		for fields, i := grant.Descriptor().Fields(), 0; i < fields.Len(); i++ {
			if field := fields.Get(i); grant.Has(field) && !slices.Contains(harmless, field.Name()) {
				all = append(all, fmt.Sprintf("%s %s with %s %v", kind, name, field.Name(), grant.Get(field)))
			}
		}
	}
	for fields, i := state.ProtoReflect().Descriptor().Fields(), 0; i < fields.Len(); i++ {
		switch field := fields.Get(i); {
		case field.Message() == nil || slices.Contains(passedOver, field.Name()):
		case field.IsList():
			for list, j := state.ProtoReflect().Get(field).List(), 0; j < list.Len(); j++ {
				add(field.Name(), list.Get(j).Message())
			}
		default:
			add(field.Name(), state.ProtoReflect().Get(field).Message())
		}
	}
	if slices.ContainsFunc(state.Peers, func(p *wire.PeerState) bool { return p.Ledger == rogue && !p.Expelled }) {
		all = append(all, "the faulty ledger as a peer")
	}
	return all
}

// factsOfPorts passes over one that is suspended, since it allows nothing.
func factsOfPorts(ports []*wire.PortStatus) (all []string) {
	for _, status := range ports {
		p := status.Port
		if len(status.Revoked) > 0 {
			continue
		}
		all = append(all, fmt.Sprintf("port %s at %q", p.Name, p.Place))
		all = append(all, fmt.Sprintf("port %s for %d", p.Name, port.Quorum(len(p.Witnesses))))
		for _, name := range slices.Concat(p.Witnesses, p.Callers) {
			all = append(all, "port "+p.Name+" for "+name)
		}
		if !p.Closed {
			all = append(all, "deals through port "+p.Name)
		}
	}
	return all
}

// factsOfLimits has each step that a limit passes, since a tighter one than was enacted allows nothing more. A retention is
// tighter if it is longer.
func factsOfLimits(set protoreflect.Message) (all []string) {
	for fields, i := set.Descriptor().Fields(), 0; i < fields.Len(); i++ {
		for step := int64(limitStep); step <= spareVersions*limitStep; step += limitStep {
			field := fields.Get(i)
			if field.Kind() == protoreflect.Uint32Kind && int64(set.Get(field).Uint()) >= step ||
				field.Kind() == protoreflect.Int64Kind && set.Get(field).Int() <= step {
				all = append(all, fmt.Sprintf("%d for %s", step, field.Name()))
			}
		}
	}
	return all
}

// record follows the block that has judged a drawn proposal.
func (w *world) record(n *node, proposal *wire.Proposal, before allowance) {
	enacts := func(leaf ledger.Leaf) bool {
		answer := leaf.GetAnswer()
		return answer != nil && answer.Fault == nil && answer.Port == nil && answer.Delegates == nil
	}
	if !slices.ContainsFunc(n.history[len(n.history)-1].leaves, enacts) {
		return
	}
	message := proposal.ProtoReflect()
	w.tally[enactedKind(message.WhichOneof(message.Descriptor().Oneofs().ByName("change")))]++
	var subjects []string
	for _, part := range proposal.Parts() {
		subject := request.Subject(part)
		subjects, n.enacted[subject] = append(subjects, subject), append(n.enacted[subject], &wire.Proposal{Change: part.Change})
	}
	after := n.allowance()
	for _, line := range before.lines {
		if !slices.Contains(after.lines, line) {
			n.struck[line] = subjects
		}
	}
	for _, fact := range before.facts {
		n.taken[fact] = true
	}
	maps.DeleteFunc(n.struck, func(line string, _ []string) bool { return slices.Contains(after.lines, line) })
	maps.DeleteFunc(n.taken, func(fact string, _ bool) bool { return slices.Contains(after.facts, fact) })
}

func enactedKind(kind protoreflect.FieldDescriptor) string {
	return "proposals of the kind " + string(kind.Name())
}

// repeat returns the next proposal that the operators of a closed ledger make again, or nil.
func (w *world) repeat(n *node) *wire.Proposal {
	if !w.Governance || n.Reopening() == nil {
		return nil
	}
	if !n.reviewed {
		var subjects []string
		for _, line := range n.Inspect().Cut.Inventory.Grants {
			subjects = append(subjects, n.struck[line]...)
		}
		for _, subject := range slices.Compact(slices.Sorted(slices.Values(subjects))) {
			n.undone = append(n.undone, n.enacted[subject]...)
		}
		n.reviewed = true
	}
	if len(n.undone) == 0 {
		return nil
	}
	w.tally["repeated proposals"]++
	next := proto.CloneOf(n.undone[0])
	n.undone = n.undone[1:]
	return next
}

// lostPort returns the latest terms of a port that the ledger lacks, if it says that it waits for one.
func (n *node) lostPort() *wire.Proposal {
	if !slices.Contains(n.Grants(), ledger.AwaitsLostPorts) {
		return nil
	}
	for _, subject := range slices.Sorted(maps.Keys(n.enacted)) {
		for _, proposal := range slices.Backward(n.enacted[subject]) {
			isOpen := func(status *wire.PortStatus) bool { return status.Port.Name == proposal.GetPort().GetName() }
			if proposal.GetPort() != nil && !slices.ContainsFunc(n.View().Ports, isOpen) {
				return proto.CloneOf(proposal)
			}
		}
	}
	return nil
}

func (w *world) isRepeated(n *node) bool { return !w.Governance || n.reviewed && len(n.undone) == 0 }

// judgeGrants follows each block of a ledger's present validators.
func (w *world) judgeGrants(n *node) {
	if len(n.taken) == 0 || n.View().Cut.GetClosed() || w.breach != nil {
		return
	}
	for _, fact := range facts(n.Inspect()) {
		if n.taken[fact] {
			w.breach = fmt.Errorf("%s allows what a proposal has taken away: %s", n.name, fact)
		}
	}
}
