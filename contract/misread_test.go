package contract

import (
	"encoding/json"
	"fmt"
	"math/big"
	"net/netip"
	"reflect"
	"runtime"
	"strings"
	"testing"
	"time"
)

type day struct{ time.Time }

type assorted struct {
	Name   string             `json:"name,omitempty"`
	Amount int64              `json:"amount,omitempty"`
	Quoted int64              `json:"quoted,string,omitempty"`
	Twice  string             `json:"twice,string,omitempty"`
	ByInt  map[int]int64      `json:"by_int,omitempty"`
	ByName map[string]int64   `json:"by_name,omitempty"`
	ByHost map[netip.Addr]int `json:"by_host,omitempty"`
	When   time.Time          `json:"when,omitempty"` //nolint:modernize // To a contract, the tag means optional.
	Day    day                `json:"day,omitempty"`  //nolint:modernize // Likewise.
	Huge   *big.Int           `json:"huge,omitempty"`
	Blob   []byte             `json:"blob,omitempty"`
	Pair   [2]int             `json:"pair,omitempty"`
	Any    any                `json:"any,omitempty"`
}

func TestNoTextIsTakenForAnother(t *testing.T) {
	for text, want := range map[string]string{
		`{"name":"shop\ud83c"}`:               `"name": has a \u escape that is half of a surrogate pair`,
		`{"name":"\udf00\ud83c"}`:             "half of a surrogate pair",
		`{"name":"\ud83c\u0041"}`:             "half of a surrogate pair",
		`{"by_name":{"\ud83d":1}}`:            "half of a surrogate pair",
		`{"any":[{"a":"\udc00"}]}`:            "half of a surrogate pair",
		`{"twice":"\"\\ud83c\""}`:             "half of a surrogate pair",
		`{"amount":21000000000000000000}`:     `"amount": must be an integer that fits int64`,
		`{"quoted":"21000000000000000000"}`:   `"quoted": must be an integer that fits int64`,
		`{"quoted":"null"}`:                   `"quoted": must be an integer`,
		`{"amount":null}`:                     `"amount": must not be null`,
		`{"amount":1,"amount":2}`:             `"amount" appears twice`,
		`{"amount":1,"\u0061mount":2}`:        `"amount" appears twice`,
		`{"amount":1,"Amount":2}`:             `"Amount"`,
		`{"AMOUNT":2}`:                        `"AMOUNT"`,
		`{"by_int":{"7":1,"7 ":1000}}`:        `"by_int": "7 ": must be an integer`,
		`{"by_int":{"7":1,"07":1000}}`:        `"by_int": "07" appears twice`,
		`{"by_int":{"null":1}}`:               `"by_int": "null": must be an integer`,
		`{"by_host":{"::1":1,"0::1":2}}`:      `"by_host": "0::1" appears twice`,
		`{"pair":[1,2,3]}`:                    `"pair": must have 2 elements`,
		`{"when":"2027-01-05"}`:               `"when": must be a time with its zone`,
		`{"when":"2027-01-05T1:00:00+24:60"}`: `"when": must be a time with its zone`,
		`{"huge":"123"}`:                      `"huge": math/big`,
		`{"blob":"!"}`:                        `"blob": must be base64`,
	} {
		for _, from := range []source{fromCaller, fromCallee, fromStore} {
			if got, err := parse[assorted]([]byte(text), from); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("%s from source %d: got %+v and %v, want %s", text, from, got, err, want)
			}
		}
	}
}

func TestUnusualSpellingsOfOneValueAreRead(t *testing.T) {
	got, err := parse[assorted]([]byte(`{"name":"\ud83c\udf00\ufffd\\ud83c","quoted":"-007","by_int":{"-7":1}}`), fromCaller)
	if err != nil || got.Name != "🌀\ufffd\\ud83c" || got.Quoted != -7 || got.ByInt[-7] != 1 {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestATimeIsNeverInTheMachinesZone(t *testing.T) {
	// Package time gives the machine's zone to a time that has its offset, whatever that is.
	text := time.Date(2027, 3, 27, 12, 0, 0, 0, time.Local).Format(`"2006-01-02T15:04:05-07:00"`)
	for _, from := range []source{fromCaller, fromCallee, fromStore} {
		got, err := parse[assorted]([]byte(`{"when":`+text+`,"day":`+text+`}`), from)
		if err != nil || got.When.Location() == time.Local || got.Day.Location() == time.Local {
			t.Errorf("got times in %v and %v, and %v", got.When.Location(), got.Day.Location(), err)
		}
	}
	got, _ := parse[time.Time]([]byte(`"2027-03-27T12:00:00+01:00"`), fromCaller)
	if later := got.AddDate(0, 0, 1).Format(time.RFC3339); later != "2027-03-28T12:00:00+01:00" {
		t.Errorf("a day later is %s", later)
	}
}

func TestMemoryIsInProportionToTheText(t *testing.T) {
	text := []byte("[" + strings.Repeat("{},", 21_000) + "{}]")
	for name, read := range map[string]func() error{
		"maps": func() error { _, err := parse[[]map[string]string](text, fromCaller); return err },
		"any":  func() error { _, err := parse[any](text, fromStore); return err },
		"open": func() error { _, err := parse[[]map[string]any](text, fromCallee); return err },
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := read()
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; err != nil || allocated > 64*uint64(len(text)) {
			t.Errorf("%s: %d bytes of text took %d, and gave %v", name, len(text), allocated, err)
		}
	}
}

type (
	Base   struct{ ID, Hidden string }
	exotic struct {
		*Base
		Hidden  int
		Ratio   float64
		Term    time.Duration
		Count   *int64 `json:"count,string"`
		Flag    bool   `json:"flag,string"`
		Dash    int    `json:"-,"` //nolint:staticcheck // The encoder names it "-".
		Zero    int    `json:"zero,omitzero"`
		Raw     json.RawMessage
		Number  json.Number
		ByTime  map[time.Time][]byte
		Further *exotic
	}
)

func TestARecordMayHaveAnyTypeThatCanBeWritten(t *testing.T) {
	want := exotic{
		Base: &Base{ID: "a"}, Hidden: 1, Ratio: 0.5, Term: time.Hour, Count: new(int64(7)), Flag: true, Dash: 2, Zero: 3,
		Raw: json.RawMessage(`"\ud83c"`), Number: "1e3", ByTime: map[time.Time][]byte{time.Unix(0, 0).UTC(): {1}},
	}
	for range 2 * maxNesting {
		want = exotic{Further: new(want), Raw: json.RawMessage("null"), Number: "0"}
	}
	if got, err := parse[exotic](encode(Context{}, want), fromStore); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestFormat1IsReadAsItWas(t *testing.T) {
	for text, want := range map[string]string{
		`{"name":"a\ud83c"}`:                "a\ufffd 0 map[]",
		`{"quoted":"21000000000000000000"}`: " 2553255926290448384 map[]",
		`{"by_int":{"7":1,"7 ":1000}}`:      " 0 map[7:1000]",
		`{"Name":"a"}`:                      " 0 map[]",
	} {
		got, err := decodeFormat1[assorted]([]byte(text), fromCallee)
		if err != nil || fmt.Sprint(got.Name, " ", got.Quoted, got.ByInt) != want {
			t.Errorf("%s: got %+v, %v", text, got, err)
		}
	}
	if _, err := decodeFormat1[assorted]([]byte(`{"when":"2027-01-05"}`), fromCaller); err != errMalformed {
		t.Errorf("a date: got %v", err)
	}
}
