package contract_test

import (
	"encoding/json"
	"math/big"
	"net/netip"
	"testing"
	"time"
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
