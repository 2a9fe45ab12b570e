package cuts

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/testing/outside"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// Proposals are drawn from the descriptor of their message, so a new kind is drawn as soon as it exists. The tests demand that
// each kind is enacted now and then, and so fail until these values are good enough for it.

// subjectNames are what drawn proposals are about: members, observers and contracts that no deal needs, and the faulty ledger.
var subjectNames = []string{"x", "y", rogue}

// scripted are the kinds that operators make only for a purpose, elsewhere in this package. A cut names its own validators.
var scripted = []protoreflect.Name{
	"rotation", "successors", "peer", "settlement", "fence", "cut", "reconciled", "upgrade", "reopening", "trust",
	"port_repair", "held_timers", "timer_verdict",
}

const (
	// spareVersions is also the highest number that is drawn.
	spareVersions = 3
	// limitStep is what such a number is multiplied by in a limit, so that no deal is stopped for good.
	limitStep = 1 << 22
)

// drawnKinds returns every other kind of change.
func drawnKinds() (kinds []protoreflect.FieldDescriptor) {
	changes := new(wire.Proposal).ProtoReflect().Descriptor().Oneofs().ByName("change").Fields()
	for i := range changes.Len() {
		if kind := changes.Get(i); !slices.Contains(scripted, kind.Name()) {
			kinds = append(kinds, kind)
		}
	}
	return kinds
}

func (w *world) contracts() []contract.Definition {
	all := []contract.Definition{{Name: contractName, Version: 1, Program: program{w}}}
	for version := uint32(0); version <= spareVersions && w.Governance; version++ {
		for _, name := range subjectNames {
			all = append(all, contract.Definition{Name: name, Version: version, Program: program{w}})
		}
	}
	return all
}

// draw returns a proposal for an open ledger now and then. The ledger refuses those that make no sense.
// Any height in one has passed.
func (w *world) draw(n *node) *wire.Proposal {
	if !w.Governance || !w.stormy() || n.View().Cut.GetClosed() || n.View().Height < spareVersions || !w.chance(25) {
		return nil
	}
	proposal := w.drawChange()
	proposal.ExpiresMs, proposal.Epoch = w.nowMs()+60_000, n.View().Validators.Epoch
	return proposal
}

func (w *world) drawChange() *wire.Proposal {
	proposal, kind := new(wire.Proposal), pick(w, drawnKinds()...)
	if kind.Name() == "port" {
		return &wire.Proposal{Change: &wire.Proposal_Port{Port: w.drawPort()}}
	}
	message := proposal.ProtoReflect()
	message.Set(kind, w.drawValue(message, kind, pick(w, subjectNames...)))
	return proposal
}

// drawPort knows which terms fit together. Its witnesses are members that no proposal removes, so that it can be repeated.
func (w *world) drawPort() *wire.Port {
	some := func(names []string) []string {
		names = slices.Clone(names)
		w.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
		return names[:1+w.IntN(len(names))]
	}
	p := &wire.Port{Name: pick(w, "x", "passing"), Witnesses: some(outside.Witnesses[:3]), Closed: w.chance(30)}
	p.Place = pick(w, nil, []byte("here"), []byte("there"))
	if p.Name == "passing" {
		p.Callers = some(subjectNames)
	}
	return p
}

// drawValue returns a value for a field, or for one element of it, in a change that is about some name.
func (w *world) drawValue(parent protoreflect.Message, field protoreflect.FieldDescriptor, name string) protoreflect.Value {
	number := w.Uint32N(spareVersions + 1)
	if parent.Descriptor().Name() == "Limits" {
		number *= limitStep
	}
	switch field.Kind() { //nolint:exhaustive // Any other kind stops the run.
	case protoreflect.BoolKind:
		return protoreflect.ValueOf(w.chance(50))
	case protoreflect.Uint32Kind:
		return protoreflect.ValueOf(number)
	case protoreflect.Uint64Kind:
		return protoreflect.ValueOf(uint64(number))
	case protoreflect.Int64Kind:
		return protoreflect.ValueOf(int64(number))
	case protoreflect.BytesKind:
		return protoreflect.ValueOf([]byte(testbed.KeyOf(name + pick(w, "-one", "-other"))))
	case protoreflect.StringKind:
		if strings.HasSuffix(string(field.Name()), "address") {
			return protoreflect.ValueOf(name + ".test:1")
		}
		return protoreflect.ValueOf(name)
	case protoreflect.MessageKind:
		return protoreflect.ValueOf(w.drawMessage(parent.NewField(field), field, name))
	}
	panic("no value can be drawn for " + field.FullName())
}

// drawMessage always gives a name, and leaves each other field out half of the time.
func (w *world) drawMessage(empty protoreflect.Value, of protoreflect.FieldDescriptor, name string) protoreflect.Message {
	if of.IsList() {
		empty = empty.List().NewElement()
	}
	message := empty.Message()
	if _, isPart := message.Interface().(*wire.Proposal); isPart {
		return w.drawChange().ProtoReflect()
	}
	for fields, i := message.Descriptor().Fields(), 0; i < fields.Len(); i++ {
		switch field := fields.Get(i); {
		case field.Name() == "source": // After a cut, a lost source needs a new number, so its proposal cannot just be repeated.
		case field.IsList():
			for range 2 {
				message.Mutable(field).List().Append(w.drawValue(message, field, name))
			}
		case i == 0 || w.chance(50):
			message.Set(field, w.drawValue(message, field, name))
		}
	}
	return message
}
