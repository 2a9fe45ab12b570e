package contract_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/big"
	"reflect"
	"strings"
	"testing"
	"time"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/rule"
)

const (
	inexact    = "cannot be written as JSON"
	unreadable = "could not be read again"
	halfLetter = "caf\xc3"
)

// takingHost takes whatever a method hands to it.
type takingHost struct {
	oneRecordHost
	format uint32
	caller string
}

func (h *takingHost) Caller() string { return h.caller }

func (h *takingHost) BeforeFormat4() bool                      { return !rule.ExactValues.In(h.format) }
func (h *takingHost) Follows(r rule.Rule) bool                 { return r.In(h.format) }
func (h *takingHost) Emit(_ string, data []byte)               { h.record = data }
func (h *takingHost) EmitTo(_ []string, _ string, data []byte) { h.record = data }
func (h *takingHost) Start(_ string, args []byte) int          { h.record = args; return 0 }
func (h *takingHost) Forward(_ string, args, _ []byte)         { h.record = args }

// failureOf runs a method in a format, and returns why it failed.
func failureOf[R any](format uint32, run func(contract.Context) R) (failure string) {
	defer func() {
		if cause := recover(); cause != nil {
			failure = fmt.Sprint(cause)
		}
	}()
	method(run).Run(&takingHost{format: format}, []byte("{}"))
	return ""
}

// waysOut has each way in which a method hands a value to its host.
func waysOut[T any](value T) map[string]func(contract.Context) any {
	const taking = "a/b.c"
	return map[string]func(contract.Context) any{
		"put":     func(ctx contract.Context) any { contract.Records[T]("").Put(ctx, "k", value); return nil },
		"insert":  func(ctx contract.Context) any { contract.Records[T]("").Insert(ctx, "k", value); return nil },
		"emit":    func(ctx contract.Context) any { ctx.Emit("e", value); return nil },
		"emit to": func(ctx contract.Context) any { ctx.EmitTo(nil, "e", value); return nil },
		"start":   func(ctx contract.Context) any { contract.Remote[T, none](taking).Start(ctx, value); return nil },
		"forward": func(ctx contract.Context) any {
			_, err := contract.Remote[T, none](taking).Forward(ctx, value)
			return err
		},
		"fields": func(ctx contract.Context) any {
			_, err := contract.ForwardWith[none](ctx, idle, none{}, value)
			return err
		},
		"result": func(contract.Context) any { return value },
	}
}

// wantWritten checks that every way out takes a value, or that each fails from format 4 on with these words.
func wantWritten[T any](t *testing.T, value T, want string) {
	t.Helper()
	wantWrittenIn(t, value, want, want)
}

func wantWrittenIn[T any](t *testing.T, value T, format4, format5 string) {
	t.Helper()
	for way, run := range waysOut(value) {
		for format, want := range map[uint32]string{4: format4, 5: format5} {
			if got := failureOf(format, run); !strings.Contains(got, want) || (got == "") != (want == "") {
				t.Errorf("%s of the %T %+v in format %d: got %q, want %q", way, value, value, format, got, want)
			}
		}
		if got := failureOf(3, run); strings.Contains(got, "RFC 3339") || strings.Contains(got, unreadable) {
			t.Errorf("%s of the %T %+v in format 3: %s", way, value, value, got)
		}
	}
}

func wantWrittenAnywhere[T any](t *testing.T, value T, want string) {
	t.Helper()
	type (
		inner  struct{ V T }
		first  struct{ Rival int }
		second struct {
			Winner int `json:"Rival"`
		}
		rivals struct {
			first
			second
			V T
		}
		quoted struct {
			V T `json:",string"` //nolint:staticcheck // The tag is also tried where it means nothing.
		}
	)
	wantWritten(t, value, want)
	wantWritten(t, inner{value}, want)
	wantWritten(t, struct{ inner }{inner{value}}, want)
	wantWritten(t, &inner{value}, want)
	wantWritten(t, []*T{nil, &value}, want)
	wantWritten(t, [1]T{value}, want)
	wantWritten(t, map[int]inner{1: {value}}, want)
	wantWritten(t, map[string]any{"k": value}, want)
	wantWritten(t, rivals{V: value}, want)
	wantWritten(t, quoted{value}, want)
}

func TestAValueThatJSONCannotCarryIsNotWritten(t *testing.T) {
	noon := time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)
	for _, when := range []time.Time{
		noon.AddDate(7973, 0, 0), noon.AddDate(-2028, 0, 0), time.UnixMilli(math.MaxInt64).UTC(),
		noon.In(time.FixedZone("", 1172)), noon.In(time.FixedZone("", 24*3600)), noon.In(time.FixedZone("", -24*3600)),
	} {
		wantWrittenAnywhere(t, when, inexact)
		wantWritten(t, map[time.Time]int{when: 1}, inexact)
	}
	wantWritten(t, map[time.Time]int{noon: 1, noon.In(time.FixedZone("GMT", 0)): 2}, inexact)
	for _, number := range []json.Number{"1,5", "1x", "007", "1 ", "1\n", `1,"Owner":"mallory"`} {
		wantWrittenAnywhere(t, number, inexact)
	}
	wantWrittenAnywhere(t, halfLetter, inexact)
	wantWrittenAnywhere(t, shout(halfLetter), inexact)
	wantWrittenAnywhere(t, json.RawMessage(`"`+halfLetter+`"`), inexact)
	wantWrittenAnywhere(t, map[string]int{"\xc3": 1, "\xc5": 2}, inexact)
	wantWrittenAnywhere(t, map[string]int{halfLetter: 1}, inexact)
	wantWrittenAnywhere(t, map[shout]int{halfLetter: 1}, inexact)
}

func TestAValueAtTheEdgeOfJSONIsWrittenAndRead(t *testing.T) {
	for _, when := range []time.Time{
		{}, time.Date(0, 1, 1, 0, 0, 0, 0, time.FixedZone("", 86340)),
		time.Date(9999, 12, 31, 23, 59, 59, 999_999_999, time.FixedZone("", -86340)),
	} {
		wantWrittenAnywhere(t, when, "")
		if read := writtenAndRead(new(oneRecordHost), when); read.Format(time.RFC3339Nano) != when.Format(time.RFC3339Nano) {
			t.Errorf("wrote %v, and read %v", when, read)
		}
	}
	for _, text := range []string{"", "\ufffd", `\ufffd`, "\x00\u2028🌀"} {
		wantWrittenAnywhere(t, text, "")
		wantWrittenAnywhere(t, map[string]int{text: 1}, "")
		wantKeptEverywhere(t, text)
	}
	for _, wait := range []time.Duration{math.MinInt64, math.MaxInt64, 1500, 0} {
		wantWrittenAnywhere(t, wait, "")
		wantKept(t, struct{ Wait time.Duration }{wait})
	}
	wantKept(t, struct{ Small, Large float32 }{math.SmallestNonzeroFloat32, math.MaxFloat32})
	wantKept(t, struct{ Small, Large float64 }{math.SmallestNonzeroFloat64, math.MaxFloat64})
	wantWrittenAnywhere(t, json.Number("-1.5e300"), "")
	wantWrittenAnywhere(t, json.Number(""), "")
	wantWrittenAnywhere(t, json.RawMessage(`"\ufffd"`), "")
	wantWrittenAnywhere(t, []byte(halfLetter), "")
	wantWrittenAnywhere(t, big.NewInt(7), "")
	wantWrittenAnywhere(t, dateOnly{time.Date(2027, 3, 1, 0, 0, 0, 0, time.FixedZone("", 1172))}, "")
	wantWrittenAnywhere(t, struct {
		Text    string
		Skipped string `json:"-"`
		hidden  string
	}{`\ufffd`, halfLetter, halfLetter}, "")
}

// level is written for any number, but only one of them is read.
type level int

func (l level) MarshalText() ([]byte, error) { return fmt.Append(nil, "level ", int(l)), nil }

func (l *level) UnmarshalText(text []byte) error {
	if *l = 1; string(text) != "level 1" {
		return errors.New("no such level")
	}
	return nil
}

func wantUnreadable[T any](t *testing.T, record T) {
	t.Helper()
	for way, run := range waysOut(record) {
		now, before := failureOf(5, run), failureOf(3, run)
		stores := way == "put" || way == "insert"
		if stores != strings.Contains(now, unreadable) || !stores && now != "" || before != "" {
			t.Errorf("%s of the %T %+v: got %q, and in format 3 %q", way, record, record, now, before)
		}
	}
}

func TestARecordThatCouldNotBeReadIsNotWritten(t *testing.T) {
	type (
		noted  struct{ Note fmt.Stringer }
		hidden struct{ N int }
	)
	wantKept(t, []level{1})
	wantUnreadable(t, []level{1, 2})
	wantKept(t, noted{})
	wantUnreadable(t, noted{time.March})
	wantUnreadable(t, struct{ *hidden }{&hidden{1}})
	wantUnreadable(t, dateOnly{time.Date(10000, 1, 1, 0, 0, 0, 0, time.UTC)})
	wantUnreadable(t, map[string]any{"k": json.RawMessage(`"\ud83c"`)})
}

func BenchmarkPut(b *testing.B) {
	type (
		cargo struct {
			Owner, Country string
			Version, Value int64
		}
		listed struct {
			cargo
			Ports []string
		}
		dated struct {
			cargo
			Due time.Time
		}
		large struct {
			cargo
			Sum *big.Int
		}
	)
	plain := cargo{"inst02:41", "SG", 12, 1250000}
	benchmarkPut(b, plain)
	benchmarkPut(b, listed{plain, []string{"SGSIN", "NLRTM"}})
	benchmarkPut(b, dated{plain, time.UnixMilli(1799368528502).UTC()})
	benchmarkPut(b, large{plain, big.NewInt(1250000)})
}

func benchmarkPut[T any](b *testing.B, record T) {
	b.Run(reflect.TypeFor[T]().Name(), func(b *testing.B) {
		failureOf(5, func(ctx contract.Context) any {
			for b.Loop() {
				contract.Records[T]("").Put(ctx, "k", record)
			}
			return nil
		})
	})
}
