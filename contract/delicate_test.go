package contract_test

import (
	"encoding/json"
	"math/big"
	"net/netip"
	"strings"
	"testing"
	"time"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/limits"
)

type Lien struct {
	Holder string `json:"holder,omitempty"`
	Frozen bool   `json:"frozen,omitempty"`
}

type pledgedCargo struct {
	*Lien
	Moves int64 `json:"moves"`
}

func TestARecordIsWrittenWhole(t *testing.T) {
	type account struct {
		Number int64
		*Lien
	}
	cargo := pledgedCargo{Lien: &Lien{Holder: "bank", Frozen: true}}
	wantReadAsWritten(t, cargo)
	wantReadAsWritten(t, pledgedCargo{Moves: 1})
	wantReadAsWritten(t, account{7, cargo.Lien})
	wantReadAsWritten(t, map[string][]pledgedCargo{"k": {cargo}})
	wantReadAsWritten(t, map[string][1]*int64{"k": {new(int64(7))}})
	wantReadAsWritten(t, map[string]big.Int{"k": *big.NewInt(7)})
	wantReadAsWritten(t, map[time.Duration]int{5: 1})

	host := new(oneRecordHost)
	writtenAndRead(host, map[string]any{"cargo": cargo, "sum": *big.NewInt(7)})
	if want := `{"cargo":{"holder":"bank","frozen":true,"moves":0},"sum":7}`; string(host.record) != want {
		t.Errorf("got %s, want %s", host.record, want)
	}
}

type format3Host struct{ *oneRecordHost }

func (format3Host) BeforeFormat4() bool { return true }

func TestWhatWasWrittenRightKeepsItsBytes(t *testing.T) {
	type record struct {
		Any      any
		Text     string
		Wait     time.Duration
		At       time.Time
		Bytes    []byte
		Hash     [2]byte
		None     []int
		Empty    map[int]string `json:",omitempty"`
		Quoted   int64          `json:",string"`
		Big      *big.Int
		Raw      json.RawMessage
		Number   json.Number
		Ratio    float64
		InText   json.Number `json:",string"`
		Omitted  json.Number `json:",omitempty"`
		Zero     json.Number
		Machines map[netip.Addr]bool
	}
	written := record{
		Any: map[string]any{"b": 1, "a": []any{nil, true}}, Text: "<é&\n\u2028>", Wait: time.Minute,
		At: time.UnixMilli(1500).UTC(), Bytes: []byte("x"), Quoted: 7, Big: big.NewInt(-1), Raw: []byte(`{"a":1}`), Number: "1.0",
		Ratio: 1e21, InText: "2", Machines: map[netip.Addr]bool{netip.IPv6Loopback(): true},
	}
	before, now := format3Host{new(oneRecordHost)}, new(oneRecordHost)
	writtenAndRead(before, written)
	if writtenAndRead(now, written); string(now.record) != string(before.record) {
		t.Errorf("format 3 wrote\n%s, and format 4\n%s", before.record, now.record)
	}
}

func TestARecordOfAnyDepthThatFitsIsPutAgain(t *testing.T) {
	for _, depth := range []int{600, limits.ValueBytes / 2} {
		text := strings.Repeat("[", depth) + strings.Repeat("]", depth)
		wantPutAgain[any](t, text)
		wantPutAgain[json.RawMessage](t, text)
	}
	type link struct{ Next any }
	wantPutAgain[link](t, strings.Repeat(`{"Next":`, 7000)+"null"+strings.Repeat("}", 7000))
}

func wantPutAgain[T any](t *testing.T, text string) {
	t.Helper()
	old := format3Host{&oneRecordHost{record: []byte(text)}}
	for _, host := range []contract.Host{old, old.oneRecordHost} {
		method(func(ctx contract.Context) none {
			record, _ := contract.Records[T]("").Get(ctx, "k")
			contract.Records[T]("").Put(ctx, "k", record)
			return none{}
		}).Run(host, []byte("{}"))
		if string(old.record) != text {
			t.Errorf("a record of %d bytes was put again as one of %d", len(text), len(old.record))
		}
	}
}

func TestAValueThatHoldsItselfIsSoonGivenUp(t *testing.T) {
	var bare any
	bare = &bare
	written := 0
	wide := []any{counted{&written}, nil}
	wide[1] = wide
	for _, value := range []any{&bare, wide} {
		if failure := failureOf(5, waysOut([]any{value})["put"]); !strings.Contains(failure, "cannot be written") {
			t.Errorf("got %q", failure)
		}
	}
	if written > 1000 {
		t.Errorf("a large element was written %d times", written)
	}
}

type counted struct{ times *int }

func (c counted) MarshalText() ([]byte, error) {
	*c.times++
	return []byte(strings.Repeat("x", 1000)), nil
}
