package blockpath

import (
	"slices"

	"harbourline.example/calltree/internal/budget"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
)

// answerObserver handles all that an observer says. It may ask for certificates. It has no share, reading or request to give,
// and a height that it asks for is no reason to expect a block.
func (m *Machine) answerObserver(observer mesh.Key, message *Message) {
	if notice, ok := message.body.(*nodepb.Notice); ok && notice.GetWanted() > 0 {
		m.bill(2 * budget.Lookup)
		m.answer(observer, notice.GetWanted())
	}
}

// subscribers are those to whom the leader sends each certificate. An observer would otherwise ask every seat for it.
func (m *Machine) subscribers() []mesh.Key {
	keys := m.audience()
	for _, observer := range m.view.Observers {
		if key := mesh.Key(observer.GetNodeKey()); !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}
