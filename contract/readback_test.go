package contract_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"harbourline.example/calltree/contract"
)

type (
	Debtor struct{ Name string }
	Tag    struct{ Text string }
	stake  struct {
		Debtor
		Owed int64 `json:",omitempty"`
	}
	// syndicate checks its fields once it has read them.
	syndicate struct{ Stakes map[string][]*stake }
	stakes    []stake
	// ownWriter writes all its fields, and inherits its reader.
	ownWriter stake
	// copied decodes into a copy of its type, which inherits Debtor's reader too.
	copied stake
	// mended reads both its parts.
	mended    stake
	taggedSum struct {
		Tag
		Owed int64
	}
	// preset is copied, with a default.
	preset stake
	// converted writes its usual debt of 0 as 500.
	converted stake
	// forgetful embeds nothing, and reads only one of its fields.
	forgetful struct{ Name, Note string }
	defaulted struct {
		Currency string `json:",omitempty"`
		Terms    any
		Tags     map[string]string
	}
)

func (d *Debtor) UnmarshalJSON(text []byte) error {
	return json.Unmarshal(text, (*struct{ Name string })(d))
}

func (t *Tag) UnmarshalText(text []byte) error {
	t.Text, _, _ = strings.Cut(string(text), ":")
	return nil
}

func (s *syndicate) UnmarshalJSON(text []byte) error {
	type plain syndicate
	return json.Unmarshal(text, (*plain)(s))
}

func (s *stakes) UnmarshalJSON(text []byte) error { return json.Unmarshal(text, (*[]stake)(s)) }

func (o ownWriter) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]any{"Name": o.Name, "debt": o.Owed})
}

func (c *copied) UnmarshalJSON(text []byte) error {
	type plain copied
	return json.Unmarshal(text, (*plain)(c))
}

func (m *mended) UnmarshalJSON(text []byte) error {
	return errors.Join(json.Unmarshal(text, &m.Debtor), json.Unmarshal(text, &struct{ Owed *int64 }{&m.Owed}))
}

func (p *preset) UnmarshalJSON(text []byte) error {
	p.Owed = 1
	return json.Unmarshal(text, (*stake)(p))
}

func (c converted) MarshalJSON() ([]byte, error) {
	return json.Marshal(stake{c.Debtor, c.Owed + 500})
}

func (c *converted) UnmarshalJSON(text []byte) error {
	defer func() { c.Owed -= 500 }()
	return json.Unmarshal(text, (*mended)(c))
}

func (s taggedSum) MarshalText() ([]byte, error) { return fmt.Append(nil, s.Text, ":", s.Owed), nil }

func (f *forgetful) UnmarshalJSON(text []byte) error {
	return json.Unmarshal(text, &struct{ Name *string }{&f.Name})
}

func (d *defaulted) UnmarshalJSON(text []byte) error {
	type plain defaulted
	d.Currency = "USD"
	err := json.Unmarshal(text, (*plain)(d))
	if d.Tags == nil {
		d.Tags = map[string]string{}
	}
	return err
}

// argumentsFail says why a text is not taken as the one argument of a method.
func argumentsFail[T any](format uint32, text string) (got T, failure string) {
	take := contract.Func(func(_ contract.Context, args struct{ V T }) (none, error) { got = args.V; return none{}, nil })
	args := []byte(`{"V":` + text + `}`)
	failure = failureOf(format, func(contract.Context) any { return take.Run(&takingHost{format: format}, args) })
	return got, failure
}

// wantLossRefused tries a value as a new record, as one that is stored already, and as an argument.
func wantLossRefused[T any](t *testing.T, value T, lossy bool) {
	t.Helper()
	text, _ := json.Marshal(value)
	for format, want := range map[uint32]bool{5: false, 6: lossy} {
		host := &takingHost{format: format}
		host.record = text
		get := method(func(ctx contract.Context) any { contract.Records[T]("").Get(ctx, "k"); return nil })
		_, refusal := argumentsFail[T](format, string(text))
		for way, failure := range map[string]string{
			"a put":       failureOf(format, waysOut(value)["put"]),
			"a get":       failureOf(format, func(contract.Context) any { return get.Run(host, []byte("{}")) }),
			"an argument": refusal,
		} {
			if (failure != "") != want {
				t.Errorf("%s of the %T %s in format %d: got %q", way, value, text, format, failure)
			}
		}
	}
}

func TestNoMethodForReadingLosesAFieldUnnoticed(t *testing.T) {
	debt := stake{Debtor{"bob"}, 500}
	wantLossRefused(t, syndicate{map[string][]*stake{"a": {nil}, "b": {{}, &debt}}}, true)
	wantLossRefused(t, stakes{debt}, true)
	wantLossRefused(t, ownWriter(debt), true)
	wantLossRefused(t, copied(debt), true)
	wantLossRefused(t, struct{ copied }{copied(debt)}, true)
	wantLossRefused(t, taggedSum{Tag{"bob"}, 500}, true)
	wantLossRefused(t, map[taggedSum]bool{{Tag{"bob"}, 500}: true}, true)
	wantLossRefused(t, preset(debt), true)
	if _, failure := argumentsFail[copied](6, `{"Name":"bob","owed":500}`); failure == "" {
		t.Error("a debt whose name is in lower case is lost")
	}
	wantLossRefused(t, converted{}, false)
	wantLossRefused(t, mended(debt), false)
	wantLossRefused(t, stakes{{Debtor: debt.Debtor}}, false)
	wantLossRefused(t, defaulted{Terms: struct{ Z, A string }{"z", "a"}}, false)
}

func TestARecordThatReadsBackAsAnotherIsNotWritten(t *testing.T) {
	put := waysOut([]forgetful{{"bob", "owes 500"}})["put"]
	if before, now := failureOf(5, put), failureOf(6, put); before != "" || !strings.Contains(now, unreadable) {
		t.Errorf("got %q in format 5, and %q in format 6", before, now)
	}
}

type (
	permission uint8
	// digit is written as any byte is.
	digit uint8
	// unwritten is a permission that is written so too.
	unwritten uint8
)

var permissions = []string{"read", "pay"}

func (p permission) MarshalText() ([]byte, error) { return []byte(permissions[p]), nil }

func (p *permission) UnmarshalText(text []byte) error {
	n := slices.Index(permissions, string(text))
	if *p = permission(n); n < 0 {
		return errors.New("no such permission")
	}
	return nil
}

func (u *unwritten) UnmarshalText(text []byte) error { return (*permission)(u).UnmarshalText(text) }

func (d *digit) UnmarshalJSON(text []byte) error {
	if len(text) != 1 {
		return errors.New("not a digit")
	}
	return json.Unmarshal(text, (*uint8)(d))
}

func wantList[T ~uint8](t *testing.T, format uint32, text string, want ...T) {
	t.Helper()
	if got, failure := argumentsFail[[]T](format, text); !slices.Equal(got, want) || (failure == "") != (want != nil) {
		t.Errorf("%s in format %d gives the %T %d: %s", text, format, got, got, failure)
	}
}

func TestAListOfByteSizedEnumsIsReadByTheirMethod(t *testing.T) {
	wantList[permission](t, 6, `["read","pay"]`, 0, 1)
	wantList[permission](t, 6, `["steal"]`)
	wantList[permission](t, 6, `"/w=="`)
	wantList[digit](t, 6, `[1,2]`, 1, 2)
	wantList[digit](t, 6, `"AQI="`, 1, 2)
	wantList[digit](t, 6, `"/w=="`)
	wantList[unwritten](t, 6, `["pay"]`, 1)
	wantList[unwritten](t, 6, `"/w=="`)
	count := contract.Func(func(_ contract.Context, list []unwritten) (int, error) { return len(list), nil })
	if got := count.Run(&takingHost{format: 6, caller: "a/b"}, []byte(`"AAE="`)); string(got) != "2" {
		t.Errorf("a contract's own list has %s elements", got)
	}
	wantList[byte](t, 6, `"/w=="`, 255)
	wantList[byte](t, 6, `[1]`)
	wantList[permission](t, 5, `["read","pay"]`)
	wantList[permission](t, 5, `"/w=="`, 255)
}
