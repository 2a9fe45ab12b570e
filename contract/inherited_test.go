package contract_test

import (
	"encoding/hex"
	"encoding/json"
	"math/big"
	"net/netip"
	"strings"
	"testing"
	"time"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/limits"
)

type (
	stamp   struct{ time.Time }
	created struct{ time.Time }
	dueSum  struct {
		time.Time
		Sum int64
	}
	// These four have methods of their own.
	nullTime struct {
		time.Time
		Valid bool
	}
	givenTime struct {
		time.Time
		Given bool
	}
	zonedTime struct {
		time.Time
		Zone *time.Location
	}
	accountDay struct {
		time.Time
		Account string
	}
	// memo has JSON's library write most of it, and hides the rest.
	memo struct {
		Text string
		Due  time.Time
		More any
		Hex  string `json:"-"`
		Top  *memo  `json:"-"`
	}
)

func (n nullTime) MarshalJSON() ([]byte, error) {
	if !n.Valid {
		return []byte("null"), nil
	}
	return n.Time.MarshalJSON()
}

func (n *nullTime) UnmarshalJSON(text []byte) error {
	n.Valid = string(text) != "null"
	return n.Time.UnmarshalJSON(text)
}

func (g *givenTime) UnmarshalJSON(text []byte) error {
	g.Given = true
	return g.Time.UnmarshalJSON(text)
}

func (z zonedTime) MarshalJSON() ([]byte, error)     { return z.In(z.Zone).MarshalJSON() }
func (z *zonedTime) UnmarshalJSON(text []byte) error { return z.Time.UnmarshalJSON(text) }

func (a accountDay) MarshalText() ([]byte, error) {
	return []byte(a.Format(time.DateOnly) + a.Account), nil
}

func (a *accountDay) UnmarshalText(text []byte) (err error) {
	a.Time, err = time.Parse(time.DateOnly, string(text[:len(time.DateOnly)]))
	a.Account = string(text[len(time.DateOnly):])
	return err
}

func (m memo) MarshalJSON() ([]byte, error) {
	type fields memo
	return json.Marshal(struct {
		fields
		Bytes []byte
	}{fields(m), []byte(m.Hex)})
}

var (
	evenNoon = time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)
	oddNoon  = evenNoon.In(time.FixedZone("", 1172))
)

func TestWhatATypesOwnMethodAltersIsNotWritten(t *testing.T) {
	wantWrittenAnywhere(t, stamp{oddNoon}, inexact)
	wantWrittenAnywhere(t, struct{ stamp }{stamp{oddNoon}}, inexact)
	wantWrittenAnywhere(t, struct{ *time.Time }{&oddNoon}, inexact)
	wantWrittenAnywhere(t, nullTime{oddNoon, true}, inexact)
	wantWritten(t, map[stamp]int{{oddNoon}: 1}, inexact)
	for _, altered := range []any{halfLetter, oddNoon, []string{halfLetter}, map[string]int{halfLetter: 1}, &memo{Due: oddNoon}} {
		wantWrittenAnywhere(t, memo{More: altered}, inexact)
	}
	wantWrittenAnywhere(t, memo{Text: halfLetter}, inexact)
}

func TestAFieldThatAnEmbeddedTypeHidesIsNotDropped(t *testing.T) {
	host := netip.IPv6Loopback()
	wantWrittenAnywhere(t, dueSum{evenNoon, 5}, inexact)
	wantWrittenAnywhere(t, struct{ dueSum }{dueSum{evenNoon, 5}}, inexact)
	wantWrittenAnywhere(t, struct{ *dueSum }{&dueSum{evenNoon, 5}}, inexact)
	wantWrittenAnywhere(t, accountDay{evenNoon, "a"}, inexact)
	wantWritten(t, map[dueSum]int{{evenNoon, 5}: 1}, inexact)
	wantWrittenAnywhere(t, struct {
		stamp
		Lien
	}{Lien: Lien{Holder: "bank"}}, inexact)
	wantWrittenAnywhere(t, struct {
		*big.Int
		Currency string
	}{big.NewInt(7), "usd"}, inexact)
	wantWrittenAnywhere(t, struct {
		level
		Sum int64
	}{1, 5}, inexact)
	wantWrittenAnywhere(t, struct {
		time.Time
		netip.Addr
	}{evenNoon, host}, inexact)
	wantWrittenAnywhere(t, struct {
		stamp
		created
	}{created: created{evenNoon}}, inexact)
}

func TestATypeThatLosesNothingIsStillWritten(t *testing.T) {
	wantKeptEverywhere(t, stamp{evenNoon})
	wantKept(t, map[accountDay]int{{evenNoon.Truncate(24 * time.Hour), "a"}: 1})
	wantWrittenAnywhere(t, nullTime{evenNoon, true}, "")
	wantWrittenAnywhere(t, nullTime{oddNoon, false}, "")
	wantWrittenAnywhere(t, zonedTime{oddNoon, time.UTC}, "")
	wantWrittenAnywhere(t, zonedTime{evenNoon, time.UTC}, "")
	wantWrittenAnywhere(t, struct {
		time.Time
		Skipped int `json:"-"`
		hidden  int
	}{evenNoon, 1, 1}, "")

	ring := &memo{Hex: halfLetter}
	ring.Top = ring
	wantWrittenAnywhere(t, ring, "")
	ring.Hex, ring.More = "", json.RawMessage(`"\ufffd"`)
	wantWrittenAnywhere(t, ring, "")
}

type hexHash string

func (h hexHash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, []byte(h)), nil }

func (h *hexHash) UnmarshalText(text []byte) error {
	raw, err := hex.DecodeString(string(text))
	*h = hexHash(raw)
	return err
}

func TestATypeIsNotBlamedForTheTextBesideIt(t *testing.T) {
	wantKeptEverywhere(t, struct {
		Sum  hexHash
		Memo string
	}{hexHash(halfLetter), `\ufffd`})
}

type roundedTime struct {
	time.Time
	Precision time.Duration
}

func (r roundedTime) MarshalJSON() ([]byte, error)     { return r.Truncate(r.Precision).MarshalJSON() }
func (r *roundedTime) UnmarshalJSON(text []byte) error { return r.Time.UnmarshalJSON(text) }

func TestATypeWhoseOwnMethodRoundsATimeIsAlwaysWritten(t *testing.T) {
	wantWritten(t, roundedTime{evenNoon.Add(time.Millisecond), time.Second}, "")
	wantWritten(t, struct {
		time.Time
		Precision time.Duration `json:"-"`
	}{evenNoon, time.Second}, "")
	wantWrittenIn(t, roundedTime{evenNoon, time.Second}, inexact, "")
	wantWrittenIn(t, byPointer{evenNoon, 1}, inexact, "")
	wantWrittenIn(t, generic[string]{evenNoon, "x"}, inexact, "")
}

// These declare a method that writes just what the inherited one would.
type (
	byPointer struct {
		time.Time
		Hint int
	}
	generic[T any] struct {
		time.Time
		Hint T
	}
)

func (b *byPointer) MarshalJSON() ([]byte, error) { return b.Time.MarshalJSON() }
func (g generic[T]) MarshalJSON() ([]byte, error) { return g.Time.MarshalJSON() }

func (b *byPointer) UnmarshalJSON(text []byte) error  { return b.Time.UnmarshalJSON(text) }
func (g *generic[T]) UnmarshalJSON(text []byte) error { return g.Time.UnmarshalJSON(text) }

// constant has a method so small that a wrapper of it holds nothing else.
type constant struct{}

func (constant) MarshalText() ([]byte, error) { return nil, nil }

func TestALossyTypeIsRefusedWhateverItHolds(t *testing.T) {
	type (
		date        time.Time
		amount      big.Int
		order       struct{ Ref string }
		heir[T any] struct {
			time.Time
			Sum T
		}
	)
	const loses = "would lose its field "
	wantWrittenIn(t, dueSum{Time: evenNoon}, "", "dueSum "+loses+"Sum")
	wantWrittenIn(t, heir[int]{Time: evenNoon}, "", loses+"Sum")
	wantWrittenIn(t, givenTime{evenNoon, true}, "", loses+"Given")
	wantWrittenIn(t, struct{ Later []*dueSum }{}, "", loses+"Sum")
	wantWrittenIn(t, map[dueSum]int{}, "", loses+"Sum")
	wantWrittenIn(t, date(evenNoon), "", "date "+loses+"wall")
	wantWrittenIn(t, map[string]*amount{}, "", "amount "+loses+"neg")
	wantWrittenIn(t, []any{date(evenNoon)}, "", inexact)
	wantWrittenIn(t, struct {
		date
		Name string
	}{}, "", loses+"wall")
	wantWrittenIn(t, struct {
		order
		rivalShipment
	}{}, "", loses+"Ref")
	wantWrittenIn(t, map[struct {
		constant
		Sum int
	}]int(nil), "", loses+"Sum")
	wantWrittenAnywhere(t, struct {
		Set  map[string]struct{}
		Kept int `json:"-"`
	}{}, "")
}

// Checked has a method for reading, and none for writing.
type Checked struct{ Cents int64 }

func (c *Checked) UnmarshalJSON(text []byte) error {
	type fields Checked
	return json.Unmarshal(text, (*fields)(c))
}

type (
	checkedBill struct {
		Checked
		Payee string
		Next  *checkedBill
	}
	// ownBill declares the method, and so may read what it likes.
	ownBill checkedBill
)

func (*ownBill) UnmarshalJSON([]byte) error { return nil }

// These declare a method for writing, and inherit the one for reading.
type (
	halfNull  nullTime
	namedHost struct {
		netip.Addr
		Name string
	}
)

func (h halfNull) MarshalJSON() ([]byte, error)  { return nullTime(h).MarshalJSON() }
func (h namedHost) MarshalText() ([]byte, error) { return h.WithZone(h.Name).MarshalText() }

func wantRead[T any](t *testing.T, lostField string) {
	t.Helper()
	wantReadBefore[T](t, 5, lostField)
}

// wantReadBefore is for a type that is refused from some format on, if it would lose a field.
func wantReadBefore[T any](t *testing.T, first uint32, lostField string) {
	t.Helper()
	put := waysOut(*new(T))["put"]
	take := contract.Func(func(contract.Context, struct{ Bills []T }) (none, error) { return none{}, nil })
	for format, lost := range map[uint32]bool{first - 1: false, first: lostField != "", limits.Format: lostField != ""} {
		if got := failureOf(format, put); lost != strings.Contains(got, unreadable) || !lost && got != "" {
			t.Errorf("a put of a %T in format %d: got %q", *new(T), format, got)
		}
		got := failureOf(format, func(contract.Context) any { return take.Run(&takingHost{format: format}, []byte(`{"Bills":[]}`)) })
		if lost != strings.HasSuffix(got, "would lose its field "+lostField) || !lost && got != "" {
			t.Errorf("arguments with a %T in format %d: got %q", *new(T), format, got)
		}
	}
}

func TestAFieldThatAnInheritedReaderPassesOverIsNotLost(t *testing.T) {
	wantRead[checkedBill](t, "Payee")
	wantRead[struct{ checkedBill }](t, "Payee")
	wantRead[struct {
		Checked `json:"sum"`
	}](t, "Checked")
	wantReadBefore[halfNull](t, 6, "Valid")
	wantReadBefore[struct{ halfNull }](t, 6, "Valid")
	wantReadBefore[namedHost](t, 6, "Name")
	wantRead[nullTime](t, "")
	wantRead[ownBill](t, "")
	wantRead[struct{ Sum Checked }](t, "")
	wantRead[struct {
		Checked
		Skipped int `json:"-"`
	}](t, "")
}
