package contract

import (
	"encoding/json"
	"math/big"
	"reflect"
	"strings"
	"testing"
	"time"

	"harbourline.example/calltree/contract/internal/fault"
)

type party struct {
	Name string `json:"name"`
}

type order struct {
	party
	Count   int64            `json:"count"`
	Urgent  bool             `json:"urgent,omitempty"`
	Note    *string          `json:"note,omitempty"`
	Small   uint8            `json:"small,omitempty"`
	Parts   []order          `json:"parts,omitempty"`
	Pair    [2]int32         `json:"pair,omitempty"`
	Prices  map[string]int64 `json:"prices,omitempty"`
	Extra   json.RawMessage  `json:"extra,omitempty"`
	Huge    *big.Int         `json:"huge,omitempty"`
	Blob    []byte           `json:"blob,omitempty"`
	When    []time.Time      `json:"when,omitempty"`
	Skipped int              `json:"-"`
}

var argumentCases = []struct{ json, complaint string }{
	{`{"name":"a","count":1}`, ""},
	{" {\r\n\"count\" : -9223372036854775808, \"n\\u0061me\":\"é\"}\n", ""},
	{`{"name":"a","count":1,"note":"","urgent":true,"small":255,"pair":[1,2],"blob":"AA=="}`, ""},
	{`{"name":"a","count":1,"when":["2027-01-05T12:00:00Z"]}`, ""},
	{`{"name":"a","count":1,"parts":[{"name":"b","count":2,"parts":[]},{"name":"c","count":3}]}`, ""},
	{`{"name":"a","count":1,"prices":{"x":1},"extra":[{},{"a":null},1.5],"huge":123456789012345678901234567890}`, ""},
	{`{"name":"a"}`, `"count" is missing`},
	{`{"name":"a","count":1,"colour":1}`, `"colour" is not a known field`},
	{`{"name":"a","Count":1}`, `"Count" is not a known field`},
	{`{"name":"a","count":1,"Skipped":1}`, `"Skipped" is not a known field`},
	{`{"name":"a","count":1,"count":2}`, `"count" appears twice`},
	{`{"name":"a","count":null}`, `"count": must not be null`},
	{`{"name":"a","count":1.0}`, `"count": must be an integer that fits int64`},
	{`{"name":"a","count":1e3}`, `"count": must be an integer`},
	{`{"name":"a","count":"1"}`, `"count": must be an integer`},
	{`{"name":"a","count":true}`, `"count": must be an integer`},
	{`{"name":"a","count":9223372036854775808}`, `"count": must be an integer`},
	{`{"name":"a","count":1,"small":256}`, `"small": must be an integer that fits uint8`},
	{`{"name":"a","count":1,"pair":[1,2147483648]}`, `"pair": element 1: must be an integer that fits int32`},
	{`{"name":"a","count":1,"when":[null]}`, `"when": element 0: must not be null`},
	{`{"name":1,"count":1}`, `"name": must be a string`},
	{`{"name":"a","count":1,"note":null}`, `"note": must not be null`},
	{`{"name":"a","count":1,"urgent":1}`, `"urgent": must be true or false`},
	{`{"name":"a","count":1,"pair":[1]}`, `"pair": must have 2 elements`},
	{`{"name":"a","count":1,"parts":[{"name":"b"}]}`, `"parts": element 0: "count" is missing`},
	{`{"name":"a","count":1,"prices":{"x":1,"x":2}}`, `"prices": "x" appears twice`},
	{`{"name":"a","count":1,"extra":` + strings.Repeat("[", 5000), "nested more than"},
	{"{\"name\":\"\xff\",\"count\":1}", "not UTF-8"},
	{`[]`, "must be an object"},
	{`null`, "must not be null"},
	{``, "malformed"},
	{`{"name":"a","count":1`, "malformed"},
	{`{"name":"a" "count":1}`, "malformed"},
	{`{"name":"a","count":1,}`, "malformed"},
	{`{"name":"a","count":1} {}`, "malformed"},
}

func parse[T any](encoded []byte, from source) (T, error) {
	value, err := decode[T](nil, encoded, from)
	if err != nil {
		return value, fault.At("value", err)
	}
	return value, nil
}

func TestArgumentsAreCheckedStrictly(t *testing.T) {
	for _, c := range argumentCases {
		_, err := parse[order]([]byte(c.json), fromCaller)
		if (err == nil) != (c.complaint == "") || err != nil && !strings.Contains(err.Error(), c.complaint) {
			t.Errorf("%.80s: got %v, want %q", c.json, err, c.complaint)
		}
	}
}

func TestResultMayGainFieldsButNotLoseThem(t *testing.T) {
	if got, err := parse[party]([]byte(`{"age":{"years":[1]},"name":"a"}`), fromCallee); err != nil || got.Name != "a" {
		t.Errorf("a new field: got %v, %v", got, err)
	}
	if _, err := parse[party]([]byte(`{"age":1}`), fromCallee); err == nil {
		t.Error("a missing field passed for a zero")
	}
}

func TestNilThatGoWritesAsNullIsAccepted(t *testing.T) {
	type nilable struct {
		List  []int64
		Table map[string]bool
		Party *party
	}
	if _, err := parse[nilable](encode(Context{}, nilable{}), fromCaller); err != nil {
		t.Error(err)
	}
}

func TestUnfitTypesAreRefusedWhenTheMethodIsMade(t *testing.T) {
	type clash struct {
		party
		Alias string `json:"name"`
	}
	type zeroable struct {
		Count int `json:"count,omitzero"`
	}
	for want, define := range map[string]func(){
		"float64": defineWith[struct{ Price float64 }], "time.Duration": defineWith[[]time.Duration],
		"embeds a pointer": defineWith[struct{ *party }], `two fields named "name"`: defineWith[clash],
		"tagged omitzero": defineWith[zeroable], "its own element": defineWith[struct{ Tree branches }],
	} {
		t.Run(want, func(t *testing.T) {
			defer func() {
				if message, _ := recover().(string); !strings.Contains(message, want) {
					t.Errorf("got %q", message)
				}
			}()
			define()
		})
	}
}

type branches map[string]branches

func defineWith[A any]() { Func(func(Context, A) (bool, error) { return true, nil }) }

// Whatever is accepted must mean the same to the standard library, with which signers may have looked at it.
func FuzzArguments(f *testing.F) {
	for _, c := range argumentCases {
		f.Add([]byte(c.json))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		got, err := parse[order](encoded, fromCaller)
		if err != nil {
			return
		}
		var want order
		if err := json.Unmarshal(encoded, &want); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%q: got %+v, and the standard library %+v, %v", encoded, got, want, err)
		}
	})
}
