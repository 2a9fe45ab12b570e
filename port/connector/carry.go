package connector

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"harbourline.example/calltree/port"
)

// carry gives a page to the outside system. If that fails for a reason that may be one order's, it goes on in halves, so that
// such an order holds up no other.
func (r *run) carry(ctx context.Context, page Page) {
	size := int64(len(page.Orders))
	if r.carryInHalves(ctx, page) {
		r.pageOrders.Store(min(max(r.pageOrders.Load(), 2*size), int64(r.pace.PageOrders)))
	} else if size > 1 {
		r.pageOrders.Store(size / 2)
	}
}

// carryInHalves reports false if the page may have been too large.
func (r *run) carryInHalves(ctx context.Context, page Page) (fits bool) {
	carrying, cancel := context.WithTimeout(ctx, r.pace.Timeout)
	rest, err := r.deliver(carrying, page)
	late := carrying.Err() != nil
	cancel()
	switch {
	case err == nil || errors.Is(err, ErrUnreachable):
		r.schedule.putOff(rest, promptly)
		back := r.troubles.note(ctx, reaching, err)
		if back { // It may have come back without its latest commits.
			r.suspect.raise()
		}
		return true
	case len(rest) == 0 || errors.Is(err, ErrOwnFailure):
		r.schedule.putOff(rest, warily)
		r.troubles.mention(ctx, "an order has failed", err)
		return true
	case len(page.Orders) == 1:
		r.schedule.putOff(rest, warily)
		r.troubles.mention(ctx, "an order has failed", fmt.Errorf("%v %v: %w", page.Orders[0].Verb, page.Orders[0].ID, err))
	case late:
		r.schedule.putOff(rest, promptly)
		r.troubles.mention(ctx, "a page has failed", err)
	default:
		r.troubles.mention(ctx, "a page has failed, and is carried in halves", err)
		for half := range slices.Chunk(rest, (len(rest)+1)/2) {
			r.carryInHalves(ctx, Page{Orders: half, Receipt: page.Receipt, again: page.again})
		}
	}
	return false
}

// delivery is one call of Carry.
type delivery struct {
	*run
	// began is the count of breaks before the call.
	began uint64
	page  Page
	mu    sync.Mutex
	// answered is false for a try whose answer has been withheld.
	answered map[orderKey]bool
}

// deliver calls Carry, passes its answers on, and returns the orders that have none.
func (r *run) deliver(ctx context.Context, page Page) (unanswered []port.Order, _ error) {
	d := &delivery{run: r, began: r.breaks(), page: page, answered: make(map[orderKey]bool, len(page.Orders))}
	page.Early = func(answers []port.Answer) { d.passOn(ctx, answers) }
	answers, err := r.Outside.Carry(ctx, page)
	if errors.Is(err, ErrUnreachable) {
		r.outages.Add(1)
	}
	if r.breaks() != d.began {
		r.suspect.raise()
	}
	d.passOn(ctx, answers)
	var answered, withheld []port.Order
	for _, order := range page.Orders {
		switch passed, given := d.answered[keyOf(order)]; {
		case passed:
			answered = append(answered, order)
		case given:
			withheld = append(withheld, order)
		default:
			unanswered = append(unanswered, order)
		}
	}
	r.schedule.putOff(answered, patiently)
	r.schedule.putOff(withheld, promptly)
	return unanswered, err
}

var errUnvouched = errors.New("no audit has reconciled since the outside system may have lost commits")

// passOn reports answers. Those to deals' tries need an audit that vouches for them, and the others do not wait for that.
func (d *delivery) passOn(ctx context.Context, answers []port.Answer) {
	d.mu.Lock()
	defer d.mu.Unlock()
	forDeal := func(a port.Answer) bool { return a.Verb == port.Try && !d.answersRepair(a) }
	tries := slices.DeleteFunc(slices.Clone(answers), func(a port.Answer) bool { return !forDeal(a) })
	if covered, _ := d.assurance.covers(d.began); len(tries) == 0 || covered && d.breaks() == d.began {
		d.send(ctx, answers)
		return
	}
	d.send(ctx, slices.DeleteFunc(slices.Clone(answers), forDeal))
	if d.vouchesFor(ctx, d.began) {
		d.send(ctx, tries)
		return
	}
	d.troubles.mention(ctx, "new deals wait for an audit", errUnvouched)
	for _, try := range tries {
		key := orderKey{try.ID, port.Try}
		if !d.answered[key] {
			d.answered[key] = false
		}
	}
}

func (d *delivery) answersRepair(a port.Answer) bool {
	return d.page.IsRepair(port.Order{Verb: a.Verb, ID: a.ID})
}

func (d *delivery) send(ctx context.Context, answers []port.Answer) {
	var sound []port.Answer
	for _, given := range answers {
		key := orderKey{given.ID, given.Verb}
		if d.answered[key] {
			continue
		}
		d.answered[key] = true
		if given.State == port.Busy && d.answersRepair(given) {
			d.troubles.mention(ctx, "a repair waits", fmt.Errorf("try %v: %w", given.ID, errRepairIsBusy))
			continue
		}
		answer, err := vet(given)
		if err != nil {
			d.troubles.mention(ctx, "an answer breaks the rules, and is not reported", fmt.Errorf("%v: %w", given.ID, err))
			continue
		}
		sound = append(sound, answer)
		if trouble := troubleWith(answer); trouble != "" {
			d.troubles.mention(ctx, trouble, fmt.Errorf("%v %v finds it %v", answer.Verb, answer.ID, answer.State))
		}
	}
	d.outbox.add(sound)
}

// vet returns an answer as the ledger takes it, so that one that is malformed cannot spoil a whole report.
func vet(answer port.Answer) (port.Answer, error) {
	switch {
	case !answer.State.Valid(), answer.State == port.Unknown && answer.Verb != port.Confirm:
		return answer, fmt.Errorf("a %v cannot leave its id %v", answer.Verb, answer.State)
	case len(answer.Result) > port.ResultBytes:
		return answer, fmt.Errorf("the result has %d bytes, and the limit is %d", len(answer.Result), port.ResultBytes)
	}
	if answer.Verb != port.Try || answer.State != port.Held {
		answer.Result = nil
	}
	if answer.State != port.Rejected || answer.Verb == port.Confirm || answer.Verb == port.Cancel {
		answer.Code, answer.Reason = "", ""
	}
	answer.Code, answer.Reason = clip(answer.Code, codeBytes), clip(answer.Reason, port.ResultBytes)
	return answer, nil
}

const codeBytes = 64

func clip(text string, size int) string {
	text = strings.ToValidUTF8(text, "?")
	return strings.ToValidUTF8(text[:min(len(text), size)], "")
}

// troubleWith says what an operator should know about an answer, if anything.
func troubleWith(answer port.Answer) string {
	switch {
	case answer.Verb != port.Confirm && answer.Verb != port.Cancel:
	case answer.State == port.Held:
		return "a hold cannot be ended yet"
	case (answer.Verb == port.Confirm) != (answer.State == port.Confirmed):
		return "a deal is split"
	}
	return ""
}
