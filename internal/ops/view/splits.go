package view

import (
	"encoding/json"

	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/port"
)

// part is one ledger's part in a call, or one order of a port, as the history of one ledger speaks of it.
type part struct{ history, root, submitter, id, ledger, order string }

// place orders the entries of one ledger's history.
type place struct {
	height uint64
	index  uint32
}

func (p place) before(other place) bool {
	return p.height < other.height || p.height == other.height && p.index < other.index
}

// Mends has the latest event that has mended each part. It takes entries in any order, and its zero value is ready for use.
type Mends struct{ latest map[part]place }

// Note passes over an entry that takes no split back.
func (m *Mends) Note(e Entry) {
	if !e.MayTakeBack() {
		return
	}
	if m.latest == nil {
		m.latest = map[part]place{}
	}
	if key := e.part(); m.latest[key].before(e.place()) {
		m.latest[key] = e.place()
	}
}

// TakeBack reports whether an entry is a split event that a later event has mended.
func (m *Mends) TakeBack(e Entry) bool {
	// Booking a deal that has aborted does not mend it.
	return e.is(request.SplitEvent) && e.Event.notice().Verb != port.Cancel.String() && e.place().before(m.latest[e.part()])
}

// Splits gathers the splits that some entries show. Its zero value is ready for use.
type Splits struct {
	shown []Entry
	mends Mends
}

// Note takes entries in any order.
func (s *Splits) Note(e Entry) {
	s.mends.Note(e)
	if e.Split() != nil {
		s.shown = append(s.shown, e)
	}
}

// Err returns the error of the first split that has not been mended, or nil.
func (s *Splits) Err() error {
	for _, e := range s.shown {
		if !s.mends.TakeBack(e) {
			return e.Split()
		}
	}
	return nil
}

// IsMend reports whether an entry is a root's word that a ledger has its part of a split call again.
func (e Entry) IsMend() bool { return e.is(request.MendedEvent) }

// MayTakeBack is IsMend, or a port's word that it has booked an order after a repair.
func (e Entry) MayTakeBack() bool {
	return e.IsMend() || e.is(request.BookedEvent) && e.Event.notice().Repaired
}

// notice is the data of the events split, mended and booked.
type notice struct {
	DroppedBy string `json:"dropped_by"`
	AppliedBy string `json:"applied_by"`
	Port      string `json:"port"`
	Order     string `json:"order"`
	Verb      string `json:"verb"`
	Repaired  bool   `json:"repaired"`
}

func (e *Event) notice() (data notice) {
	_ = json.Unmarshal(e.Data, &data) // Only a faulty ledger names nothing.
	return data
}

// About returns the ledger or the port whose part a split, mended or booked event speaks of.
func (e *Event) About() string {
	data := e.notice()
	return data.DroppedBy + data.AppliedBy + data.Port
}

// is reports whether an entry is one of the ledger's own events. A contract may give an event the same name.
func (e Entry) is(name string) bool {
	return e.Event != nil && e.Event.Contract == "" && e.Event.Name == name
}

func (e Entry) place() place { return place{e.Height, e.index} }

func (e Entry) part() part {
	p := part{history: e.Ledger, root: e.Event.Root, id: e.Event.ID, ledger: e.Event.About(), order: e.Event.notice().Order}
	if len(e.Event.Signers) > 0 {
		p.submitter = e.Event.Signers[0]
	}
	return p
}
