package cli

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

// port returns nil if the ledger has none of that name.
func (now standing) port(name string) *wire.Port {
	if i := slices.IndexFunc(now.Ports, func(status *wire.PortStatus) bool { return status.Port.GetName() == name }); i >= 0 {
		return now.Ports[i].Port
	}
	return nil
}

func (app App) proposePort() *cobra.Command {
	var given wire.Port
	var dryResult string
	var patience config.Period
	var openOrders config.Count
	var command *cobra.Command
	command = app.proposal("port LEDGER NAME",
		"Open a port to an outside system, or change some of a port's settings and keep the others",
		"port cash deposits --witnesses inst01 --callers cash/bank --out port.proposal", 1,
		func(proposal *wire.Proposal, args []string, now standing) error {
			if !rule.Ports.In(now.Format) {
				return fmt.Errorf("%s must first switch its format, with `propose format`, to have ports", now.Ledger)
			}
			known := now.port(args[0])
			p := proto.CloneOf(cmp.Or(known, &wire.Port{Name: args[0]}))
			for flag, set := range map[string]func(){
				"witnesses":           func() { p.Witnesses = given.Witnesses },
				"callers":             func() { p.Callers = given.Callers },
				"place":               func() { p.Place = given.Place },
				"checks-certificates": func() { p.ChecksCertificates = given.ChecksCertificates },
				"patience":            func() { p.PatienceMs = uint32(min(patience.Milliseconds(), limits.DeadlineMs+1)) },
				"open-orders":         func() { p.OpenOrders = openOrders.Value },
				"closed":              func() { p.Closed = given.Closed },
				"dry-result":          func() { p.DryResult = []byte(dryResult) },
			} {
				if command.Flags().Changed(flag) {
					set()
				}
			}
			if err := request.FlawOfPort(p).Err(); err != nil {
				return usageError("%v", err)
			}
			if i := slices.IndexFunc(p.Witnesses, func(name string) bool { return now.member(name) == nil }); i >= 0 {
				return usageError("the witness %.80q is not a member of %s", p.Witnesses[i], now.Ledger)
			}
			suspended := func(status *wire.PortStatus) bool { return status.Port.GetName() == p.Name && len(status.Revoked) > 0 }
			if proto.Equal(known, p) && !slices.ContainsFunc(now.Ports, suspended) {
				return fmt.Errorf("port %s is so already, so %w", p.Name, errNoChange)
			}
			if len(p.Callers) == 0 && versionAmong(now.HighestVersions, p.Name) == 0 {
				now.note("the port has no --callers, so nothing can use it until there is a contract named %s", p.Name)
			}
			proposal.Change = &wire.Proposal_Port{Port: p}
			return nil
		})
	flags := command.Flags()
	flags.StringSliceVar(&given.Witnesses, "witnesses", nil, "the `members` who report what the outside system has done")
	flags.StringSliceVar(&given.Callers, "callers", nil,
		"the `contracts` (ledger/contract) and members whose calls are passed on; without any, the contract of the port's name asks")
	flags.BytesHexVar(&given.Place, "place", nil, "the outside system's identity in `hexadecimal`, as port deploy prints it")
	flags.BoolVar(&given.ChecksCertificates, "checks-certificates", false,
		"the outside system checks this ledger's certificates itself")
	flags.TextVar(&patience, "patience", config.Period{}, "the `time` for which a deal waits for the outside system (at first 4s)")
	flags.TextVar(&openOrders, "open-orders", config.Count{}, "the `number` of orders that may be open (at first 20000)")
	flags.BoolVar(&given.Closed, "closed", false, "take no new deals; --closed=false opens the port again")
	flags.StringVar(&dryResult, "dry-result", "", "the `JSON` that a dry run is given in place of the outside system's result")
	return command
}

// portRepair is the flags of propose port-repair.
type portRepair struct {
	confirms, cancels, writeOff []string
	paid                        []string
	instruction                 []byte
	lost, again, forgotten      string
	resume, allNamed            bool
}

func (app App) proposePortRepair() *cobra.Command {
	var r portRepair
	command := app.proposal("port-repair LEDGER NAME",
		"End a port's orphaned or split holds, place lost orders again, resume it, or instruct its outside system",
		"port-repair cash deposits --cancel 0000c3a1f00d5eed000000000000002a:7b7d --out repair.proposal", 1,
		func(proposal *wire.Proposal, args []string, now standing) error {
			if now.port(args[0]) == nil {
				return usageError("%s has no port %.80q", now.Ledger, args[0])
			}
			repair, err := r.message(args[0])
			if err == nil {
				if err := nameWrittenOff(repair, now); err != nil {
					return err
				}
			}
			left := 0
			if err == nil && r.forgotten != "" {
				left, err = enterForgotten(repair, now.Ledger, r.forgotten, rule.PaidCallsWait.In(now.Format))
			}
			if err == nil && left == 0 && r.again != "" {
				left, err = placeAgain(repair, now.Ledger, r.again)
			}
			if err == nil {
				err = request.FlawOfRepair(repair).Err()
			}
			if err != nil {
				return usageError("%v", err)
			}
			if left > 0 {
				now.note("%d later orders do not fit into this proposal, so audit again once it has been carried out", left)
			}
			proposal.Change = &wire.Proposal_PortRepair{PortRepair: repair}
			return nil
		})
	flags := command.Flags()
	flags.StringSliceVar(&r.confirms, "confirm", nil, "confirm these `holds`: each is a split's ID, or ID:TERMS in hexadecimal")
	flags.StringSliceVar(&r.cancels, "cancel", nil, "cancel these `holds`, which are named in the same way")
	flags.StringSliceVar(&r.writeOff, "write-off", nil, "the `ids` of splits, endings or lost orders that will never be carried out")
	flags.StringVar(&r.again, "again", "", "carry out again the lost orders in this `file`, which port audit --json has printed")
	flags.StringVar(&r.forgotten, "forgotten", "", "enter the orders in such a `file` that a cut has lost, and split their deals")
	flags.StringArrayVar(&r.paid, "paid", nil, "split a lost `deal` that was paid outside, given as ROOT/SUBMITTER/ID")
	flags.BoolVar(&r.allNamed, "all-named", false, "say that every such deal is named, so that other ids run again")
	flags.BytesHexVar(&r.instruction, "instruct", nil, "an instruction to the outside end of the port, in `hexadecimal`")
	flags.StringVar(&r.lost, "lost", "", "accept that the outside system has lost the confirms with this `COUNT:SUM`, in decimal")
	flags.BoolVar(&r.resume, "resume", false, "let a stopped port take deals again without an audit")
	return command
}

// parseHold reads ID or ID:TERMS.
func parseHold(text string) (port.ID, []byte, error) {
	digits, termsText, _ := strings.Cut(text, ":")
	id, err := port.ParseID(digits)
	if err != nil {
		return id, nil, err
	}
	terms, err := hex.DecodeString(termsText)
	if err != nil {
		return id, nil, fmt.Errorf("the terms of %s are not hexadecimal", id)
	}
	return id, terms, nil
}

// parseDeal reads ROOT/SUBMITTER/ID, and the co-signers after the submitter if there are any.
func parseDeal(text string) (*wire.NamedOrder, error) {
	parts := strings.SplitN(text, "/", 3)
	if len(parts) < 3 || !request.ValidName(parts[0]) || !request.ValidID(parts[2]) {
		return nil, fmt.Errorf("--paid is %.200q, and not a deal as ROOT/SUBMITTER/ID or ROOT/SUBMITTER+COSIGNER/ID", text)
	}
	return &wire.NamedOrder{Root: parts[0], Signers: strings.Split(parts[1], "+"), Call: parts[2]}, nil
}

func (r portRepair) message(name string) (*wire.PortRepair, error) {
	repair := &wire.PortRepair{Port: name, Resume: r.resume, AllNamed: r.allNamed}
	for _, text := range r.paid {
		deal, err := parseDeal(text)
		if err != nil {
			return nil, err
		}
		repair.Paid = append(repair.Paid, deal)
	}
	for i, text := range slices.Concat(r.confirms, r.cancels) {
		id, terms, err := parseHold(text)
		if err != nil {
			return nil, err
		}
		order := &wire.PortOrder{Verb: uint32(port.Cancel), Id: id[:], Terms: terms}
		if i < len(r.confirms) {
			order.Verb = uint32(port.Confirm)
		}
		repair.Orders = append(repair.Orders, order)
	}
	for _, text := range r.writeOff {
		id, err := port.ParseID(text)
		if err != nil {
			return nil, err
		}
		repair.WriteOff = append(repair.WriteOff, id[:])
	}
	if len(r.instruction) > 0 {
		repair.Orders = append(repair.Orders, &wire.PortOrder{Verb: uint32(port.Instruct), Terms: r.instruction})
	}
	if r.lost != "" {
		countText, sumText, _ := strings.Cut(r.lost, ":")
		count, badCount := strconv.ParseUint(countText, 10, 64)
		sum, badSum := strconv.ParseUint(sumText, 10, 64)
		if badCount != nil || badSum != nil {
			return nil, fmt.Errorf("--lost is %.80q, and not two decimal numbers as COUNT:SUM", r.lost)
		}
		repair.Lost = &wire.PortTally{Count: count, Sum: sum}
	}
	return repair, nil
}

func describePort(t table, proposed *wire.Port) {
	t.row("Change", "open port "+proposed.Name+", or replace all of its settings")
	describePortSettings(t, request.PortWithDefaults(proposed))
}

func describePortSettings(t table, p *wire.Port) {
	t.row("  witnesses", fmt.Sprintf("%q; the word of any %d is taken for what the outside system has done",
		p.Witnesses, port.Quorum(len(p.Witnesses))))
	if len(p.Callers) > 0 {
		t.row("  callers", fmt.Sprintf("%q can order anything of the outside system", p.Callers))
	} else {
		t.row("  callers", "none; only the contract of the same name places orders")
	}
	t.row("  place", cmp.Or(hex.EncodeToString(p.Place), "none")+", which is fixed once the port has been used")
	if p.ChecksCertificates {
		t.row("  certificates", "the outside system checks them, so once the port has been used this ledger keeps BLS FOR GOOD")
	}
	t.row("  limits", fmt.Sprintf("a patience of %v, and %d open orders", time.Duration(p.PatienceMs)*time.Millisecond,
		p.OpenOrders))
	if len(p.DryResult) > 0 {
		t.row("  dry runs get", fmt.Sprintf("%q", p.DryResult))
	}
	if p.Closed {
		t.row("  CLOSED", "it takes no new deals, and still ends those that it has")
	}
}

func describeDealOf(order *wire.NamedOrder) string {
	deal := fmt.Sprintf("the call %q of %q on %q", order.Call, order.Signers, order.Root)
	if len(order.Parties) > 0 {
		deal += fmt.Sprintf(" (with the parties %q)", order.Parties)
	}
	return deal
}

func describeTermsOf(t table, order *wire.NamedOrder) {
	if len(order.Terms) == 0 {
		return
	}
	t.row("    with the terms", hex.EncodeToString(order.Terms))
	for _, reading := range readTerms(&wire.PortOrder{Terms: order.Terms}) {
		t.row("    which read", reading)
	}
}

func describePortRepair(t table, repair *wire.PortRepair) {
	t.row("Change", "repair port "+repair.Port)
	for _, order := range repair.Orders {
		verb := strings.ToUpper(port.Verb(min(order.Verb, 255)).String())
		if order.Verb == uint32(port.Try) {
			verb = "TRY AND CONFIRM AGAIN"
		}
		t.row("  "+verb, strings.TrimSpace(
			fmt.Sprintf("%x with the terms %s", order.Id, cmp.Or(hex.EncodeToString(order.Terms), "of its split, or else with none"))))
		for _, reading := range readTerms(order) {
			t.row("    which read", reading)
		}
	}
	for _, id := range repair.WriteOff {
		t.row("  WRITE OFF", fmt.Sprintf("%x; its deal stays split, and the outside system keeps whatever it holds for it", id))
	}
	for _, order := range repair.Deals {
		t.row("  deal of", fmt.Sprintf("%x is %s", order.Id, describeDealOf(order)))
		describeTermsOf(t, order)
	}
	for _, order := range repair.Forgotten {
		deal := "no deal is named, so no call that could be that one will be decided"
		if order.Root != "" {
			deal = describeDealOf(order) + " is split, and never runs again"
		}
		t.row("  ENTER AS BOOKED", fmt.Sprintf("%x; %s", order.Id, deal))
		describeTermsOf(t, order)
	}
	if lost := repair.Lost; lost != nil {
		t.row("  ACCEPT THE LOSS", fmt.Sprintf("of %d booked confirms with the sum %d; no deal that may be among them "+
			"is called booked any more", int64(lost.Count), lost.Sum))
	}
	for _, deal := range repair.Paid {
		t.row("  PAID", describeDealOf(deal)+" is split, and never runs again")
		if len(deal.Id) > 0 {
			t.row("    as the order", hex.EncodeToString(deal.Id))
		}
		describeTermsOf(t, deal)
	}
	if repair.AllNamed {
		t.row("  ALL NAMED", "a lost deal that the outside system has paid, and that no repair has named, CAN THEN BE PAID AGAIN")
	}
	if repair.Resume {
		t.row("  RESUME", "it takes deals again, whether or not its books reconcile")
	}
}
