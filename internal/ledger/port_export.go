package ledger

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"harbourline.example/calltree/internal/ledger/orders"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

// A ledger that is founded on another's state takes over its ports, stopped as after a cut. Their outside systems remember every
// id, so it needs the ids and the tally too. It also needs the open orders, which a ledger that has lost its keys cannot end.
//
//	#port/NAME              the settings, the ids that were drawn, and the tally
//	#port/NAME/open/ID      an order
//	#port/NAME/closed/ID    "booked", "split" or "cancelled", for the few ids that the store marks
//
// Trees stay behind. A try that had no answer is therefore exported as a cancel, since no vote covers it. A hold is exported as a
// split, since its root may have committed, and only governance can say.
const (
	// PortPrefix begins those keys in a first state.
	PortPrefix = "#port/"
	// inheritedPortPrefix takes its place in the store, where the lines wait for the first block.
	inheritedPortPrefix = "#inherited-port/"
)

type hexBytes []byte

func (b hexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, b), nil }

func (b *hexBytes) UnmarshalText(text []byte) (err error) {
	*b, err = hex.AppendDecode(nil, text)
	return err
}

type exportedPort struct {
	Witnesses          []string  `json:"witnesses"`
	Callers            []string  `json:"callers,omitempty"`
	Place              hexBytes  `json:"place,omitempty"`
	ChecksCertificates bool      `json:"checks_certificates,omitempty"`
	PatienceMs         uint32    `json:"patience_ms"`
	OpenOrders         uint32    `json:"open_orders"`
	Closed             bool      `json:"closed,omitempty"`
	DryResult          hexBytes  `json:"dry_result,omitempty"`
	Drawn              []port.ID `json:"drawn"`
	Booked             uint64    `json:"booked"`
	BookedSum          uint64    `json:"booked_sum,string"`
	LeftOut            []string  `json:"left_out,omitempty"`
	// DoubtedFrom and Forgone say which booked orders the outside system may have lost.
	DoubtedFrom *port.ID     `json:"doubted_from,omitempty"`
	Forgone     [][2]port.ID `json:"forgone,omitempty"`
	// Unnamed is set if the outside system has carried out lost deals that the new ledger will not know.
	Unnamed bool `json:"unnamed,omitempty"`
	// Revoked is set for a suspended port, which no first state may have.
	Revoked []string `json:"revoked,omitempty"`
}

func (p *exportedPort) settings(name string) *wire.Port {
	return &wire.Port{
		Name: name, Witnesses: p.Witnesses, Callers: p.Callers, Place: p.Place, ChecksCertificates: p.ChecksCertificates,
		PatienceMs: p.PatienceMs, OpenOrders: p.OpenOrders, Closed: p.Closed, DryResult: p.DryResult,
	}
}

// exportedOrder has no times, since operators compare exports of different blocks.
type exportedOrder struct {
	Verb string `json:"verb"`
	// Split is the state in which the witnesses have found an order that awaits governance.
	Split   string   `json:"split,omitempty"`
	Terms   hexBytes `json:"terms,omitempty"`
	Root    string   `json:"root,omitempty"`
	Signers []string `json:"signers,omitempty"`
	Call    string   `json:"id,omitempty"`
	Parties []string `json:"parties,omitempty"`
}

func exportOrder(book *orders.Book, e orders.Entry) exportedOrder {
	open := e.Open
	o := exportedOrder{
		Verb: e.Verb().String(), Terms: open.Order.Terms, Root: open.Root, Signers: open.Signers, Call: open.Call, Parties: e.Parties,
	}
	switch stage := e.Stage(); {
	case book.IsTriedAgain(e):
		o.Verb, o.Split = port.Confirm.String(), port.Unknown.String()
	case stage == orders.Trying:
		o.Verb = port.Cancel.String()
	case stage != orders.Ending:
		o.Split = port.State(open.Found).String()
	}
	return o
}

// named returns the verb or the state with a name.
func named[T interface {
	port.Verb | port.State
	fmt.Stringer
}](name string, first, last T) (T, bool) {
	for value := first; value <= last; value++ {
		if value.String() == name {
			return value, true
		}
	}
	return 0, false
}

func (o *exportedOrder) verb() (port.Verb, bool) { return named(o.Verb, port.Try, port.Instruct) }
func (o *exportedOrder) split() (port.State, bool) {
	return named(o.Split, port.Unknown, port.Cancelled)
}

func (o *exportedOrder) check() error {
	verb, known := o.verb()
	_, isSplit := o.split()
	switch {
	case !known || !isSplit && (o.Split != "" || verb == port.Try):
		return errors.New("it is neither an ending nor a split")
	case len(o.Terms) > limits.PortTermsBytes:
		return errors.New("its terms are too large")
	case o.Root == "":
		return nil
	case len(o.Signers) == 0:
		return errors.New("its deal has no signers")
	}
	errs := []error{request.CheckName("ledger", o.Root), request.CheckCallRef(&wire.CallRef{Submitter: o.Signers[0], Id: o.Call})}
	for _, member := range slices.Concat(o.Signers[1:], o.Parties) {
		errs = append(errs, request.CheckName("member", member))
	}
	return errors.Join(errs...)
}

var markNames = map[wire.Booking]string{
	wire.Booking_BOOKING_BOOKED: "booked", wire.Booking_BOOKING_SPLIT: "split", cancelledMark: "cancelled",
}

// export yields the lines of every port, in a fixed order.
func (l porting) export(yield func(key string, value []byte) bool) {
	more := true
	line := func(key string, value any) bool {
		encoded, _ := json.Marshal(value) // Nothing in these can fail.
		more = more && yield(PortPrefix+key, encoded)
		return more
	}
	l.store.Scan(inheritedPortPrefix, "", func(key string, value []byte) bool {
		return line(key[len(inheritedPortPrefix):], json.RawMessage(value))
	})
	for _, book := range l.ports {
		p := book.Port
		exported := exportedPort{
			Witnesses: p.Witnesses, Callers: p.Callers, Place: p.Place, ChecksCertificates: p.ChecksCertificates,
			PatienceMs: p.PatienceMs, OpenOrders: p.OpenOrders, Closed: p.Closed, DryResult: p.DryResult,
			Booked: book.Booked.GetCount(), BookedSum: book.Booked.GetSum(), LeftOut: book.LeftOut, Revoked: book.Revoked,
			Unnamed: book.UnnamedMs > 0,
		}
		for _, id := range book.Drawn {
			exported.Drawn = append(exported.Drawn, port.ID(id))
		}
		if from, doubted := book.DoubtedFrom(); doubted {
			exported.DoubtedFrom = &from
		}
		for ends := range slices.Chunk(book.Forgone, 2) {
			exported.Forgone = append(exported.Forgone, [2]port.ID{port.ID(ends[0]), port.ID(ends[1])})
		}
		line(p.Name, exported)
		for e := range book.All() {
			line(p.Name+"/open/"+e.ID().String(), exportOrder(book, e))
		}
	}
	l.store.Scan(bookingPrefix, "", func(key string, mark []byte) bool {
		name, id, _ := strings.Cut(key[len(bookingPrefix):], "/")
		return line(name+"/closed/"+id, markNames[wire.Booking(mark[0])])
	})
}

// portLine is one line of a first state. It has a port, an order or a mark.
type portLine struct {
	name  string
	port  *exportedPort
	id    port.ID
	order *exportedOrder
	mark  wire.Booking
}

// parsePortLine takes a key without its prefix.
func parsePortLine(key string, value []byte) (line portLine, err error) {
	name, rest, nested := strings.Cut(strings.Clone(key), "/")
	kind, digits, _ := strings.Cut(rest, "/")
	line.name = name
	if nested {
		line.id, err = port.ParseID(digits)
	}
	switch {
	case !nested:
		line.port = new(exportedPort)
		err = cmp.Or(decodeExported(value, line.port), line.port.check(name))
	case kind == "open":
		line.order = new(exportedOrder)
		err = cmp.Or(err, decodeExported(value, line.order), line.order.check())
	default:
		for mark, word := range markNames {
			if kind == "closed" && string(value) == `"`+word+`"` {
				line.mark = mark
			}
		}
		if line.mark == wire.Booking_BOOKING_UNSPECIFIED {
			err = errors.New("it is neither open, nor closed as booked, split or cancelled")
		}
	}
	if err == nil && nested && digits != line.id.String() {
		err = errors.New("its id has capital letters")
	}
	if err != nil {
		return line, fmt.Errorf("%.200q is not as it was exported: %w", PortPrefix+key, err)
	}
	return line, nil
}

func (p *exportedPort) check(name string) error {
	if len(p.Drawn) == 0 || !slices.IsSortedFunc(p.Drawn, port.ID.Compare) || orders.CutsOf(p.lastDrawn()) >= mostInheritedCuts {
		return errors.New("its drawn ids are missing, out of order or too high")
	}
	if len(p.Revoked) > 0 {
		return fmt.Errorf("a block that a cut has lost took away %.200s: correct its terms, and remove \"revoked\"", p.Revoked[0])
	}
	return request.FlawOfPort(p.settings(name)).Err()
}

func (p *exportedPort) lastDrawn() port.ID { return p.Drawn[len(p.Drawn)-1] }

// ImportedPort reads a line that Import has taken. It returns the port's name, and its settings if this line has them.
func ImportedPort(key string, value []byte) (name string, settings *wire.Port) {
	line, _ := parsePortLine(key[len(PortPrefix):], value)
	if line.port == nil {
		return line.name, nil
	}
	return line.name, line.port.settings(line.name)
}

// inherit opens a first state's ports. If the genesis does not fit one, the ledger must not begin.
func (l porting) inherit() error {
	l.predecessor.hasPorts = false
	for _, key := range keysWith(l.store, inheritedPortPrefix) {
		line, err := parsePortLine(key[len(inheritedPortPrefix):], l.store.Get(key))
		if err == nil {
			err = l.inheritLine(line)
		}
		if err != nil {
			return fmt.Errorf("ledger %s cannot take over port %s from its first state: %w", l.name, line.name, err)
		}
		l.store.Delete(key)
	}
	return nil
}

func (l porting) inheritLine(line portLine) error {
	switch book := l.port(line.name); {
	case !l.has(rule.Ports):
		return fmt.Errorf("that needs format %d", rule.Ports)
	case line.port != nil:
		return l.inheritPort(line.name, line.port)
	case book == nil:
		return errors.New("the line with its settings is missing")
	case line.order == nil:
		l.markBooking(book, line.id, line.mark)
	default:
		o := line.order
		verb, _ := o.verb()
		e := book.Place(&wire.OpenOrder{
			Order: &wire.PortOrder{Verb: uint32(verb), Id: line.id[:], Terms: o.Terms}, Root: o.Root, Signers: o.Signers, Call: o.Call,
		}, l.clock)
		e.Doubtful, e.Parties = true, o.Parties
		if found, isSplit := o.split(); isSplit {
			book.Split(e, found, l.clock)
		}
		book.EndSilence(l.clock)
	}
	return nil
}

func (l porting) inheritPort(name string, p *exportedPort) error {
	if orders.CutsOf(p.lastDrawn()) >= l.cutsEver() {
		return fmt.Errorf("the line %s is missing, or has been changed", usedCutsKey)
	}
	if p.Unnamed && !l.has(rule.PaidCallsWait) {
		return fmt.Errorf("its unnamed payments need format %d", rule.PaidCallsWait)
	}
	if fault := l.change(p.settings(name), l.charter.Validators.Scheme); fault != nil {
		return errors.New(reason.Text(fault))
	}
	book := l.port(name)
	book.LeftOut = p.LeftOut
	if l.has(rule.PaidCallsWait) {
		book.AwaitAccount(untilOpen)
	}
	if p.Unnamed {
		book.UnnamedMs = l.clock.TimeMs
	}
	if p.DoubtedFrom != nil {
		book.Doubt(*p.DoubtedFrom)
	}
	for _, ends := range p.Forgone {
		book.Forgone = append(book.Forgone, ends[0][:], ends[1][:])
	}
	book.Succeed(p.Drawn, port.Tally{Count: p.Booked, Sum: p.BookedSum})
	return nil
}
