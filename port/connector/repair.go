package connector

import (
	"bytes"
	"errors"

	"harbourline.example/calltree/port"
)

// A deal outlasts a busy try, since its next attempt has a new id. A repair tries a lost order again under its old id, and has no
// other. So that try is never answered as busy: it stays listed, and the lost orders after it wait, until it is held or rejected.

// IsRepair reports whether an order is the try of a lost order that governance is having carried out again. Where another try
// would be busy, Carry must leave that one's id unknown, and give it no answer.
func (p Page) IsRepair(order port.Order) bool {
	return order.Verb == port.Try && bytes.Equal(order.ID[:], p.again)
}

// WithRepair returns the page as a witness gives it while an id is being repaired. It is for tests of an Outside.
func (p Page) WithRepair(id port.ID) Page {
	p.again = id[:]
	return p
}

var errRepairIsBusy = errors.New("the outside system says that it is busy. If it has recorded that, the record must be taken " +
	"out, or the order written off")
