package ledger_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/testing/long"
	"harbourline.example/calltree/internal/testing/outside"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

// portWorld has a port for the contract s on ledger b, whose one witness is bob.
type portWorld struct {
	cutWorld
	*outside.System
}

func opening(p *wire.Port) *wire.Proposal {
	return &wire.Proposal{Change: &wire.Proposal_Port{Port: p}}
}

func repairing(repair *wire.PortRepair) *wire.Proposal {
	repair.Port = "s"
	return &wire.Proposal{Change: &wire.Proposal_PortRepair{PortRepair: repair}}
}

func ordering(verb port.Verb, id []byte) *wire.Proposal {
	return repairing(&wire.PortRepair{Orders: []*wire.PortOrder{{Verb: uint32(verb), Id: id}}})
}

func bobsPort(changes *wire.Port) *wire.Proposal {
	p := &wire.Port{Name: "s", Witnesses: []string{"bob"}}
	proto.Merge(p, changes)
	return opening(p)
}

func newPortWorld(t *testing.T) portWorld {
	t.Parallel()
	w := portWorld{newCutWorld(t, nil), new(outside.System)}
	require.Empty(t, w.enact("b", bobsPort(nil)))
	return w
}

func (w portWorld) askPort(signed []byte) *wire.Answer {
	for _, leaf := range w.block(w.ledger("b"), &wire.Payload{Queries: [][]byte{signed}}).Leaves {
		if answer := leaf.GetAnswer(); answer != nil {
			return answer
		}
	}
	return nil
}

// report returns what is listed after a witness's answers.
func (w portWorld) report(witness string, answers ...port.Answer) []port.Order {
	return must(port.ParsePage(w.askPort(w.signedReport(witness, answers...)).Orders)).Orders
}

func (w portWorld) signedReport(witness string, answers ...port.Answer) []byte {
	return outside.ReportAfter(w.ledger("b").View().SignedCut, "b", "s", witness, w.nowMs, 0, answers)
}

func (w portWorld) audit(review uint64, reconciles bool) *wire.Answer {
	return w.testify("bob", &wire.PortAudit{Review: review, Reconciles: reconciles})
}

func (w portWorld) testify(witness string, audit *wire.PortAudit) *wire.Answer {
	report := &wire.PortReport{Audit: audit, Cut: w.ledger("b").View().SignedCut}
	query := &wire.PortQuery{Port: "s", Action: &wire.PortQuery_Report{Report: report}}
	return w.askPort(outside.QueryIn(w.ledger("b").View().Format, "b", witness, w.nowMs, query))
}

// carry has the outside system obey what is listed, once.
func (w portWorld) carry() {
	w.settle()
	w.report("bob", w.Carry(w.report("bob"))...)
	w.settle()
}

// try begins a deal, and returns its order.
func (w portWorld) try(id string) port.ID {
	w.submit(w.call(id, "a", "call b [ ask "+id+" ]"))
	w.settle()
	listed := w.report("bob")
	return listed[len(listed)-1].ID
}

func (w portWorld) status() *wire.PortStatus { return w.ledger("b").View().Ports[0] }

func (w portWorld) wantBooking(id port.ID, want wire.Booking) {
	w.t.Helper()
	query := &wire.PortQuery{Port: "s", Action: &wire.PortQuery_Bookings{Bookings: &wire.BookingQuery{Ids: [][]byte{id[:]}}}}
	reply := w.askPort(outside.Query("b", "alice", w.nowMs, query)).Port
	require.Equal(w.t, []wire.Booking{want}, reply.Bookings)
	require.Nil(w.t, reply.Status)
}

func (w portWorld) wantRefusal(id string, want reason.Cause) {
	w.t.Helper()
	w.submit(w.call(id, "a", "call b [ ask x ]"))
	w.settle()
	require.EqualValues(w.t, want, w.outcomes[id].GetFault().GetCause())
	require.Equal(w.t, wire.Status_STATUS_REFUSED, w.outcomes[id].Status)
}

func TestADealIsAppliedWhenItsConfirmIsListedAndBookedWhenThatIsDone(t *testing.T) {
	w := newPortWorld(t)
	w.Hold = func(port.Order) port.Answer { return port.Answer{State: port.Held, Result: []byte("granted")} }
	id := w.try("x")
	require.Equal(t, []string{"b: x outside s/" + id.String() + " (waiting)"}, w.holds())
	w.carry()
	require.Equal(t, "{{granted}}", string(w.outcomes["x"].Result))
	require.Contains(t, string(w.outcomes["x"].Trace), "b/s/"+id.String())
	require.Contains(t, w.log, "a: x applied everywhere")

	w.End = func(port.Order) bool { return false }
	w.carry()
	w.wantBooking(id, wire.Booking_BOOKING_PENDING)
	require.Contains(t, w.ledger("b").Follow("x")[0].WaitingFor, "the outside system to confirm")
	w.End = nil
	w.carry()
	w.wantBooking(id, wire.Booking_BOOKING_BOOKED)
	require.Contains(t, w.log, "b: event booked of x")
	require.Equal(t, port.Tally{}.With(id), port.TallyOf(w.status().Booked))
}

func TestADryRunPlacesNoOrderAndSaysSo(t *testing.T) {
	w := newPortWorld(t)
	w.enact("b", bobsPort(&wire.Port{DryResult: []byte("supposed")}))
	for id, rest := range map[string]string{"commits": "", "fails": " reject no"} {
		call := w.call(id, "a", "call b [ ask x call c [ ] ]"+rest)
		call.DryRun = true
		w.submit(call)
		w.settle()
		require.Contains(t, string(w.outcomes[id].Trace), "unjudged port")
	}
	require.Equal(t, "{{supposed,{}}}", string(w.outcomes["commits"].Result))
	require.Empty(t, w.report("bob"))
}

func TestASilentPortRefusesItsOwnDealsUntilItAnswersAnything(t *testing.T) {
	w := newPortWorld(t)
	w.try("first")
	w.pass(limits.DefaultPortPatienceMs + limits.TickMs)
	require.EqualValues(t, reason.PortSilent, w.outcomes["first"].GetFault().GetCause())
	require.Equal(t, port.Cancel, w.report("bob")[0].Verb)
	w.wantRefusal("second", reason.PortSilent)
	w.submit(w.call("other", "a", "call b [ put k 1 ]"))
	w.carry()
	w.try("third")
	w.carry()
	w.wantCommitted("other", "third")
}

func TestOnlyPresentWitnessesCountAndSeeTerms(t *testing.T) {
	w := newPortWorld(t)
	w.enact("b", bobsPort(&wire.Port{Witnesses: []string{"mallory"}}))
	held := port.Answer{ID: w.try("x"), Verb: port.Try, State: port.Held}
	w.report("mallory", held)
	w.enact("b", bobsPort(&wire.Port{Witnesses: []string{"alice"}}))
	require.Len(t, w.report("bob", held), 1)
	for _, signed := range [][]byte{
		outside.Report("b", "s", "mallory", w.nowMs, 0, []port.Answer{held}),
		outside.Query("b", "mallory", w.nowMs, &wire.PortQuery{Port: "s", Action: &wire.PortQuery_OpenAfter{}}),
	} {
		require.EqualValues(t, reason.NotAWitness, w.askPort(signed).Fault.GetCause())
	}
	other := held
	other.Result = []byte("1")
	require.Len(t, w.report("alice", other), 1)
	require.Empty(t, w.report("alice", held))
}

func TestAPortWithCallersPassesOnOnlyTheirCalls(t *testing.T) {
	w := newPortWorld(t)
	require.Empty(t, w.enact("b", opening(&wire.Port{Name: "t", Witnesses: []string{"bob"}, Callers: []string{"a/s"}})))
	for id, root := range map[string]string{"good": "a", "stranger": "c"} {
		w.submit(w.call(id, root, `call b/t.pay [ {"amount":1} ]`))
	}
	w.submit(w.call("forged", "a", `call b/t.pay [ 1,"caller":"c/s" ]`))
	w.settle()
	require.Equal(t, contract.Unauthorized, w.outcomes["stranger"].Fault.Code)
	require.Equal(t, contract.Invalid, w.outcomes["forged"].Fault.Code)
	var call port.Call
	page := must(port.ParsePage(w.askPort(outside.Report("b", "t", "bob", w.nowMs, 0, nil)).Orders))
	require.NoError(t, json.Unmarshal(page.Orders[0].Terms, &call))
	require.Equal(t, port.Call{
		Method: "pay", Args: []byte(`{"amount":1}`), Caller: "a/s", Root: "a", Signers: []string{"alice"}, ID: "good", TimeMs: w.nowMs,
		Attempt: page.Orders[0].ID,
	}, call)

	require.Equal(t, reason.PortOrContract, w.enact("b", bobsPort(&wire.Port{Callers: []string{"alice"}})))
	activation := &wire.Activation{Contract: &wire.ContractVersion{Name: "t", Version: 1}}
	require.Equal(t, reason.PortOrContract, w.enact("b", &wire.Proposal{Change: &wire.Proposal_Activation{Activation: activation}}))
}

func TestNoProposalStrandsWhatAPortHolds(t *testing.T) {
	w := newPortWorld(t)
	scheme := func(scheme wire.Scheme) *wire.Proposal {
		return &wire.Proposal{Change: &wire.Proposal_Successors{Successors: w.ledger("b").View().Validators.Successors(scheme)}}
	}
	chain := &wire.Port{Place: []byte("chain"), ChecksCertificates: true}
	w.enact("b", scheme(wire.Scheme_SCHEME_ED25519))
	require.Equal(t, reason.PortNeedsBLS, w.enact("b", bobsPort(chain)))
	require.Empty(t, w.enact("b", scheme(wire.Scheme_SCHEME_BLS)))
	require.Empty(t, w.enact("b", bobsPort(chain)))
	require.Equal(t, reason.PortNeedsBLS, w.enact("b", scheme(wire.Scheme_SCHEME_ED25519)))

	id := w.try("x")
	undrawn := port.NewID(id.Series(), id.Count()+1)
	require.Equal(t, reason.OrderInUse, w.enact("b", ordering(port.Confirm, id[:])))
	require.Equal(t, reason.OrderInUse, w.enact("b", ordering(port.Cancel, undrawn[:])))
	require.Equal(t, reason.OrderNotOwed, w.enact("b", repairing(&wire.PortRepair{WriteOff: [][]byte{id[:]}})))
	chain.Closed = true
	require.Empty(t, w.enact("b", bobsPort(chain)))
	w.wantRefusal("late", reason.PortClosed)
	w.carry()
	w.carry()
	w.wantBooking(id, wire.Booking_BOOKING_BOOKED)
	require.Equal(t, reason.PortInUse, w.enact("b", bobsPort(&wire.Port{Place: chain.Place})))
	require.Equal(t, reason.PortInUse, w.enact("b", bobsPort(&wire.Port{Place: []byte("other"), ChecksCertificates: true})))

	require.Empty(t, w.enact("b", ordering(port.Instruct, nil)))
	require.Equal(t, reason.OrderInUse, w.enact("b", ordering(port.Instruct, nil)))
	w.carry()
	require.Empty(t, w.enact("b", ordering(port.Instruct, nil)))
}

func TestAHoldThatTheOutsideHasLostIsASplitUntilItIsRepaired(t *testing.T) {
	w := newPortWorld(t)
	restored, lost := w.try("restored"), w.try("lost")
	w.carry()
	clear(w.Found)
	w.carry()
	require.EqualValues(t, 2, w.status().Splits)
	require.Len(t, w.splits(), 2)
	w.wantBooking(restored, wire.Booking_BOOKING_SPLIT)

	w.Found[restored] = port.Answer{State: port.Held}
	require.Empty(t, w.enact("b", repairing(&wire.PortRepair{WriteOff: [][]byte{lost[:]}})))
	for range 2 {
		require.Empty(t, w.enact("b", ordering(port.Confirm, restored[:])))
		w.carry()
	}
	w.wantBooking(restored, wire.Booking_BOOKING_BOOKED)
	w.wantBooking(lost, wire.Booking_BOOKING_SPLIT)
	require.Zero(t, w.status().Splits)
	require.Equal(t, w.Tally(port.Confirmed), port.TallyOf(w.status().Booked))
}

func TestAfterACutOnlyANewAuditResumesAPort(t *testing.T) {
	w := newPortWorld(t)
	kept := w.ledger("b").Checkpoint()
	orphan := w.try("lost")
	w.audit(w.status().Review, false)
	w.wantRefusal("differs", reason.PortStopped)
	lostReview := w.status().Review
	w.accept(must(w.ledger("b").Cut(kept, ledger.CutTerms{})), "a", "c", "d")

	w.audit(lostReview, true)
	w.wantRefusal("cut", reason.PortStopped)
	w.audit(w.status().Review, true)
	require.Positive(t, w.try("later").Compare(orphan))
	w.wantBooking(orphan, wire.Booking_BOOKING_SPLIT)
}

func TestATreeThatIsSettledAsAnAbortIsNeverCalledBooked(t *testing.T) {
	w := newPortWorld(t)
	id := w.try("x")
	w.report("bob", w.Carry(w.report("bob"))...)
	w.flow("b", "a")
	w.wantCommitted("x")
	w.cut["a>b"] = true
	w.pass(limits.DefaultDeadlineMs + 2*limits.LeaseGraceMs)
	w.expelAndSettle("b", "a", w.ledger("b").Holds("", "a")[0].Serial, false)
	w.carry()
	require.Equal(t, port.Cancelled, w.Found[id].State)
	w.wantBooking(id, wire.Booking_BOOKING_SPLIT)
}

// The outside system carries ten orders in 50 ms, which is 100 deals a second.
func TestFiveTimesWhatAPortCanCarryKeepsItsRate(t *testing.T) {
	long.Test(t)
	w := newPortWorld(t)
	w.restarts = false
	const ticks, settled = 500, 200
	var before uint64
	var answers []port.Answer
	for tick := range ticks {
		w.nowMs, w.log, w.executed = w.nowMs+50, nil, nil
		var calls []*wire.Call
		for n := range 25 {
			calls = append(calls, w.call(fmt.Sprint("flood-", tick, "-", n), "b", "ask x"))
		}
		if tick%10 == 0 {
			calls[24].Id, calls[24].Signers = fmt.Sprint("modest-", tick), []string{testbed.Auditor}
		}
		w.submit(calls...)
		listed := w.report("bob", answers...)
		answers = w.Carry(listed[:min(len(listed), 10)])
		if tick == settled {
			before = w.status().Booked.GetCount()
		}
	}
	booked := int(w.status().Booked.Count - before)
	t.Log(booked, "deals were booked, with a window of", w.status().Window)
	require.Greater(t, booked, (ticks-settled)*5*95/100)
	for tick := settled; tick < ticks-100; tick += 10 {
		w.wantCommitted(fmt.Sprint("modest-", tick))
	}
}

func TestOpenOrdersAreCapped(t *testing.T) {
	w := newPortWorld(t)
	w.enact("b", bobsPort(&wire.Port{OpenOrders: 1}))
	w.try("x")
	w.carry()
	w.wantRefusal("y", reason.PortFull)
	require.True(t, slices.ContainsFunc(w.report("bob"), func(o port.Order) bool { return o.Verb == port.Confirm }))
}

// Its window is then far too large. It must find the new rate within 20 s.
func TestAPortThatSlowsDownFindsItsNewRate(t *testing.T) {
	long.Test(t)
	w := newPortWorld(t)
	w.restarts = false
	var booked []uint64
	var answers []port.Answer
	for tick := range 701 {
		w.nowMs, w.log, w.executed = w.nowMs+50, nil, nil
		var calls []*wire.Call
		for n := range 25 {
			calls = append(calls, w.call(fmt.Sprint(tick, "-", n), "b", "ask x"))
		}
		w.submit(calls...)
		listed := w.report("bob", answers...)
		if tick >= 100 {
			listed = listed[:min(len(listed), 10)]
		}
		answers = w.Carry(listed)
		if tick%100 == 0 {
			booked = append(booked, w.status().Booked.GetCount())
		}
	}
	t.Log("booked by each fifth second:", booked)
	require.Greater(t, int(booked[7]-booked[5]), 900)
}
