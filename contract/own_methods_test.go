package contract_test

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"reflect"
	"strconv"
	"strings"
	"testing"
	"time"
)

type (
	dateOnly struct{ time.Time }
	currency string
	cents    int64
	decimal  int64
	grade    uint8
	shout    string
	machine  struct{ netip.Addr }
	both     int
)

func (d dateOnly) MarshalJSON() ([]byte, error) { return json.Marshal(d.Format(time.DateOnly)) }
func (c currency) MarshalJSON() ([]byte, error) { return json.Marshal(strings.ToUpper(string(c))) }
func (c cents) MarshalJSON() ([]byte, error)    { return json.Marshal(int64(c)) }
func (d decimal) MarshalJSON() ([]byte, error)  { return json.Marshal(strconv.Itoa(int(d)) + ".00") }
func (g grade) MarshalText() ([]byte, error)    { return []byte{'A' + byte(g), '<', '"'}, nil }
func (s shout) MarshalText() ([]byte, error)    { return []byte(s + "!"), nil }
func (m machine) MarshalText() ([]byte, error)  { return []byte("at " + m.String()), nil }
func (b both) MarshalJSON() ([]byte, error)     { return []byte("[" + strconv.Itoa(int(b)) + "]"), nil }
func (b both) MarshalText() ([]byte, error)     { return []byte("n" + strconv.Itoa(int(b))), nil }

func (d *dateOnly) UnmarshalJSON(text []byte) (err error) {
	d.Time, err = time.Parse(`"`+time.DateOnly+`"`, string(text))
	return err
}

func (c *currency) UnmarshalJSON(text []byte) error {
	*c = currency(strings.ToLower(strings.Trim(string(text), `"`)))
	return nil
}

func (d *decimal) UnmarshalJSON(text []byte) error {
	return json.Unmarshal([]byte(strings.TrimSuffix(string(text[1:]), `.00"`)), (*int64)(d))
}

func (g *grade) UnmarshalText(text []byte) error   { *g = grade(text[0] - 'A'); return nil }
func (s *shout) UnmarshalText(text []byte) error   { *s = shout(text[:len(text)-1]); return nil }
func (m *machine) UnmarshalText(text []byte) error { return m.Addr.UnmarshalText(text[3:]) }
func (b *both) UnmarshalJSON(text []byte) error {
	return json.Unmarshal(text[1:len(text)-1], (*int)(b))
}
func (b *both) UnmarshalText(text []byte) error { return json.Unmarshal(text[1:], (*int)(b)) }

// wantKept checks that a value is read back as it was written, and that format 3 wrote the same.
func wantKept[T any](t *testing.T, written T) {
	t.Helper()
	before, now := format3Host{new(oneRecordHost)}, new(oneRecordHost)
	defer func() {
		if failure := recover(); failure != nil {
			t.Errorf("%T: format 3 wrote %s, and format 4 %s: %v", written, before.record, now.record, failure)
		}
	}()
	writtenAndRead(before, written)
	if read := writtenAndRead(now, written); !reflect.DeepEqual(read, written) || string(now.record) != string(before.record) {
		t.Errorf("%T: format 3 wrote %s, and format 4 %s, which is read as %+v", written, before.record, now.record, read)
	}
}

func wantKeptEverywhere[T comparable](t *testing.T, value T) {
	t.Helper()
	//nolint:staticcheck // The tag is also tried where it means nothing.
	type record struct {
		Plain     T
		Quoted    T                 `json:",string"`
		Pointer   *T                `json:",string"`
		Listed    []T               `json:",string"`
		Inside    struct{ Value T } `json:",string"`
		Valued    map[string]T
		Something any
	}
	wantKept(t, record{value, value, &value, []T{value}, struct{ Value T }{value}, map[string]T{"k": value}, nil})
}

func TestARecordThatNamesAFieldTwiceIsNotWritten(t *testing.T) {
	host := new(oneRecordHost)
	defer func() {
		if failure := recover(); failure == nil || host.record != nil {
			t.Errorf("wrote %s, and got %v", host.record, failure)
		}
	}()
	writtenAndRead(host, json.RawMessage(`{"a":1,"a":2}`))
}

func TestATypeWithItsOwnMethodsIsWrittenAsItIsRead(t *testing.T) {
	day, host := dateOnly{time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC)}, machine{netip.IPv6Loopback()}
	wantKept(t, map[dateOnly]int{day: 1})
	wantKept(t, map[time.Time]int{day.Time: 1})
	wantKept(t, map[currency]int{"usd": 1, "eur": 2})
	wantKept(t, map[cents]int{-7: 1, 3: 2})
	wantKept(t, map[grade]int{1: 1, 2: 2})
	wantKept(t, map[shout]int{"a": 1})
	wantKept(t, map[machine]int{host: 1})
	wantKept(t, map[both]int{1: 1})

	wantKeptEverywhere(t, day)
	wantKeptEverywhere(t, day.Time)
	wantKeptEverywhere(t, time.Minute)
	wantKeptEverywhere(t, currency("usd"))
	wantKeptEverywhere(t, cents(200))
	wantKeptEverywhere(t, decimal(200))
	wantKeptEverywhere(t, shout("a"))
	wantKeptEverywhere(t, host)
	wantKeptEverywhere(t, both(1))
	wantKeptEverywhere(t, true)
	wantKeptEverywhere(t, "a<b")
	wantKeptEverywhere(t, 1.5)
}

type appended int

func (a appended) AppendText(text []byte) ([]byte, error) { return append(text, "never read"...), nil }

//nolint:staticcheck // These tags mean something to other libraries.
func TestNoMoreOfATagOrATypeIsWrittenThanIsRead(t *testing.T) {
	type inner struct{ N int }
	type record struct {
		Euros    int       `json:"total_€"`
		Rupees   int       `json:"राशि"`
		Dash     int       `json:"-,"`
		Embedded inner     `json:",embed"`
		Inlined  inner     `json:",inline"`
		Day      time.Time `json:"t,format:DateOnly"`
		Value    appended
		Keys     map[appended]bool
		Delicate [1]int
	}
	wantKept(t, record{1, 2, 3, inner{4}, inner{5}, time.UnixMilli(6).UTC(), 7, map[appended]bool{8: true}, [1]int{9}})
}

func TestARecordThatHoldsItselfIsNotWritten(t *testing.T) {
	type ring struct{ Next any }
	endless := &ring{}
	endless.Next = endless
	defer func() {
		if failure := fmt.Sprint(recover()); !strings.Contains(failure, "cannot be written") {
			t.Errorf("got %s", failure)
		}
	}()
	writtenAndRead(new(oneRecordHost), endless)
}
