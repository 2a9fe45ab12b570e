package request

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

const (
	// OutsideHold is the mode of a hold through a port. In the first span of a commit's trace, its key is ledger/port/id.
	OutsideHold = "outside"
	// UnjudgedPort is the mode by which that span of a dry run names a port that it did not ask, as ledger/port.
	UnjudgedPort = "unjudged port"
	// BookedEvent names the event, of no contract, by which a port's ledger says that the outside system has carried out a confirm.
	BookedEvent = "booked"
	// JournalEvent names the event, of no contract and no deal, by which it keeps booked orders for the witnesses as a port.Journal.
	JournalEvent = "journal"
)

// IsJournal reports whether an event, which may be nil, is part of a port's journal.
func IsJournal(event *wire.Event) bool {
	return event.GetName() == JournalEvent && event.Contract == ""
}

// CheckPortQuery refuses a query that is malformed or past a limit.
func CheckPortQuery(query *wire.PortQuery) error {
	report, ids := query.GetReport(), query.GetBookings().GetIds()
	leftOut, doubted := report.GetAudit().GetLeftOut(), report.GetAudit().GetDoubtedFrom()
	accounted := report.GetAudit().GetAccount().GetDeals()
	switch after := query.GetOpenAfter(); {
	case len(report.GetAnswers()) > limits.PortPageOrders || report.GetLimit() > limits.PortPageOrders:
		return fmt.Errorf("a report can have %d answers at most, and ask for as many orders", limits.PortPageOrders)
	case len(ids) > limits.QueryItems:
		return fmt.Errorf("the query asks after %d orders, and the limit is %d", len(ids), limits.QueryItems)
	case slices.ContainsFunc(ids, isNoOrderID) || len(after) > 0 && isNoOrderID(after), len(doubted) > 0 && isNoOrderID(doubted):
		return errOrderID
	case len(leftOut) > limits.PortLeftOut || slices.ContainsFunc(leftOut, isNoPart):
		return fmt.Errorf("an audit can leave out %d parts, each named by 1 to %d bytes", limits.PortLeftOut, limits.NameBytes)
	case len(accounted) > limits.PortSuspects || slices.ContainsFunc(accounted, namesNoDeal):
		return fmt.Errorf("an audit can name %d deals, each by its root, its submitter and its id", limits.PortSuspects)
	}
	for _, answer := range report.GetAnswers() {
		if err := checkPortAnswer(answer); err != nil {
			return err
		}
	}
	return CheckName("port", query.Port)
}

var errOrderID = fmt.Errorf("an order's id has %d bytes", limits.PortIDBytes)

func isNoOrderID(id []byte) bool { return len(id) != limits.PortIDBytes }

func isNoPart(name string) bool { return name == "" || len(name) > limits.NameBytes }

func checkPortAnswer(answer *wire.PortAnswer) error {
	switch {
	case isNoOrderID(answer.Id):
		return errOrderID
	case answer.Verb < uint32(port.Try) || answer.Verb > uint32(port.Instruct) || answer.State > uint32(port.Cancelled):
		return fmt.Errorf("the answer to order %x has an unknown verb or state", answer.Id)
	case max(len(answer.Result), len(answer.Reason), len(answer.Code)) > limits.PortResultBytes:
		return fmt.Errorf("the result, code or reason for order %x has over %d bytes", answer.Id, limits.PortResultBytes)
	}
	return nil
}

// SplitPort returns the parts of ledger/port.
func SplitPort(full string) (ledger, name string, _ error) {
	ledger, name, _ = strings.Cut(full, "/")
	if !ValidName(ledger) || !ValidName(name) {
		return "", "", fmt.Errorf("%.200q is not ledger/port", full)
	}
	return ledger, name, nil
}

// PortWithDefaults fills in what a proposal has left out.
func PortWithDefaults(proposed *wire.Port) *wire.Port {
	whole := proto.CloneOf(proposed)
	whole.PatienceMs = cmp.Or(whole.PatienceMs, limits.DefaultPortPatienceMs)
	whole.OpenOrders = cmp.Or(whole.OpenOrders, limits.DefaultPortOrders)
	return whole
}

// Flaw is why a proposal cannot be enacted, whatever the ledger's state.
type Flaw struct {
	Cause   reason.Cause
	Details []string
}

func flaw(cause reason.Cause, details ...any) *Flaw {
	found := &Flaw{Cause: cause}
	for _, detail := range details {
		found.Details = append(found.Details, fmt.Sprint(detail))
	}
	return found
}

// Err words a flaw, which may be nil.
func (f *Flaw) Err() error {
	if f == nil {
		return nil
	}
	return errors.New(reason.Text(&wire.Fault{Cause: string(f.Cause), Details: f.Details}))
}

// FlawOfPort returns nil if there is none.
func FlawOfPort(proposed *wire.Port) *Flaw {
	p := PortWithDefaults(proposed)
	distinct := len(slices.Compact(slices.Sorted(slices.Values(p.Witnesses))))
	isNoCaller := func(caller string) bool {
		first, second, isContract := strings.Cut(caller, "/")
		return !ValidName(first) || isContract && !ValidName(second)
	}
	switch {
	case !ValidName(p.Name):
		return flaw(reason.BadName, "port", p.Name, limits.NameBytes)
	case distinct == 0 || distinct < len(p.Witnesses) || distinct > limits.PortWitnesses:
		return flaw(reason.BadWitnesses, limits.PortWitnesses)
	case len(p.Callers) > limits.PortCallers || slices.ContainsFunc(p.Callers, isNoCaller):
		return flaw(reason.BadCallers, limits.PortCallers)
	case len(p.Place) > limits.PortPlaceBytes || p.ChecksCertificates && len(p.Place) == 0:
		return flaw(reason.BadPlace, limits.PortPlaceBytes)
	case p.PatienceMs < limits.LeastPortPatienceMs || p.PatienceMs > limits.DeadlineMs || p.OpenOrders > limits.MostPortOrders:
		return flaw(reason.BadPortLimits, limits.LeastPortPatienceMs, limits.DeadlineMs, limits.MostPortOrders)
	case len(p.DryResult) > limits.PortResultBytes || len(p.Callers) > 0 && len(p.DryResult) > 0 && !json.Valid(p.DryResult):
		return flaw(reason.BadDryResult, limits.PortResultBytes)
	}
	return nil
}

// FlawOfRepair returns nil if there is none.
func FlawOfRepair(repair *wire.PortRepair) *Flaw {
	named := len(repair.Orders) + len(repair.WriteOff) + len(repair.Forgotten)
	if named == 0 && !repair.Resume && repair.Lost == nil && len(repair.Paid) == 0 && !repair.AllNamed {
		return flaw(reason.NoChange)
	}
	ids, sound := map[string]bool{}, !slices.ContainsFunc(repair.WriteOff, isNoOrderID)
	for _, id := range repair.WriteOff {
		ids[string(id)] = true
	}
	for _, order := range repair.Orders {
		ends := order.Verb >= uint32(port.Try) && order.Verb <= uint32(port.Cancel) && !isNoOrderID(order.Id)
		instructs := order.Verb == uint32(port.Instruct) && len(order.Id) == 0
		ids[string(order.Id)], sound = true, sound && (ends || instructs) && len(order.Terms) <= limits.PortTermsBytes
	}
	for _, order := range repair.Forgotten {
		ids[string(order.Id)], sound = true, sound && !isNoOrderID(order.Id) && namesDealOrNone(order)
	}
	for _, deal := range repair.Paid {
		sound = sound && !namesNoDeal(deal)
	}
	for _, order := range repair.Deals {
		sound = sound && ids[string(order.Id)] && namesDealOrNone(order)
	}
	if !sound || len(ids) < named {
		return flaw(reason.BadRepair, limits.PortTermsBytes)
	}
	return nil
}

func namesNoDeal(deal *wire.NamedOrder) bool {
	return deal.Root == "" || len(deal.Id) > 0 || !namesDealOrNone(deal)
}

func namesDealOrNone(order *wire.NamedOrder) bool {
	if len(order.Terms) > limits.PortTermsBytes {
		return false
	}
	if len(order.Signers) == 0 {
		return order.Root == "" && order.Call == ""
	}
	return ValidName(order.Root) && ValidID(order.Call) && len(order.Signers) <= limits.Signers &&
		ValidSubmitter(order.Signers[0]) && len(order.Parties) <= limits.Signers+limits.Parties &&
		!slices.ContainsFunc(slices.Concat(order.Signers[1:], order.Parties), func(member string) bool { return !ValidName(member) })
}
