package outside

import (
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/port"
)

// Account is one balance of an outside system.
type Account struct {
	Balance int64
	holds   map[port.ID]debit
}

type debit struct {
	attempt port.ID
	amount  int64
}

// Hold answers a try to take an amount.
func (a *Account) Hold(id, attempt port.ID, amount int64) port.Answer {
	free, mayBeFreed := a.Balance, int64(0)
	for _, held := range a.holds {
		free -= held.amount
		if held.attempt != attempt {
			mayBeFreed += held.amount
		}
	}
	switch {
	case amount > free+mayBeFreed:
		return port.Answer{State: port.Rejected, Code: contract.Insufficient}
	case amount > free:
		return port.Answer{State: port.Busy}
	case a.holds == nil:
		a.holds = map[port.ID]debit{}
	}
	a.holds[id] = debit{attempt, amount}
	return port.Answer{State: port.Held}
}

// End carries out the confirm or the cancel of a hold.
func (a *Account) End(order port.Order) (done bool) {
	if order.Verb == port.Confirm {
		a.Balance -= a.holds[order.ID].amount
	}
	delete(a.holds, order.ID)
	return true
}
