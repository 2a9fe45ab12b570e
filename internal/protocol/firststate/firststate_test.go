package firststate_test

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/ops/jsonl"
	"harbourline.example/calltree/internal/protocol/firststate"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

type store struct{ testbed.Store }

func (store) Spill() error { return nil }

func fileOf(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "state.jsonl")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func imported(t *testing.T, path string) testbed.Store {
	t.Helper()
	s := store{testbed.Store{}}
	if _, err := firststate.Import(t.Context(), path, "cash", s); err != nil {
		t.Fatal(err)
	}
	return s.Store
}

func isBank(contract string) bool { return contract == "bank" }

func valued(value string) string { return `{"key":"cash/bank/k","value":` + value + "}\n" }

func TestWhatMayBeAMistakeIsNotSealed(t *testing.T) {
	cases := map[string]string{
		`{"key":"cash/bnak/k","value":1}`:                                "line 1: cash/bnak/k belongs to contract bnak",
		`{"key":"cash/bank/k"}`:                                          `either a "value" or a "record"`,
		`{"key":"cash/bank/k","value":1,"record":1}`:                     `either a "value" or a "record"`,
		`{"key":"cash/bank/k\ud83c","value":1}`:                          "bad JSON",
		`{"key":"cash/bank/` + strings.Repeat("k", 510) + `","value":1}`: "no contract could reach",
		valued("1") + valued("2"):                                        "line 2: the first state has bank/k twice",
		valued("21000000000000000000"):                                   "not between 0 and 2^63-1",
		valued(`{"a":1,"a":2}`):                                          "bad JSON",
		"\xff\xfe{\x00\"\x00":                                            "UTF-16",
		"\n":                                                             "is empty",
		"\x00{\x00\"":                                                    "UTF-16",
	}
	for _, value := range []string{
		`1000000.00`, `1000000.0`, `1e6`, `null`, `"1000000"`, `"1,000,000.00"`, `"1\u00a0000"`, `"$5"`,
		`"USD 5"`, `"5 EUR"`, `"(5)"`, `""`, `"n/a"`, `"#REF!"`,
	} {
		cases[valued(value)] = "line 1: the value of cash/bank/k is " + value + ", which is not a balance"
	}
	for content, want := range cases {
		if _, err := firststate.Review(fileOf(t, content), cash(), nil, isBank); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", content, err, want)
		}
	}
}

func TestAFileThatWasSealedImportsAsItDid(t *testing.T) {
	for value, want := range map[string]hold.Value{
		`41`: hold.Balance(41), `41.0`: hold.Record([]byte(`41`)), `1000000.00`: hold.Record([]byte(`1000000.00`)),
		`"1000000"`: hold.Record([]byte(`"1000000"`)), `1e6`: hold.Record([]byte(`1e6`)), `null`: hold.Record([]byte(`null`)),
		` 41 `: hold.Balance(41), `{"a": 1} `: hold.Record([]byte(`{"a": 1}`)),
	} {
		path := fileOf(t, valued(value))
		if got := imported(t, path)["bank/k"]; !bytes.Equal(got, want) {
			t.Errorf("%s was stored as %q, want %q", value, got, want)
		}
		if _, err := firststate.Check(path, "cash"); err != nil {
			t.Error(err)
		}
	}
}

func TestAnExportCanBeSealedAndImportsExactly(t *testing.T) {
	original := testbed.Store{"bank/balance": hold.Balance(41)}
	for _, record := range []string{
		`41`, `-41`, `41.0`, `41.00`, `1e6`, `21000000000000000000`, `null`, `true`, `"41"`, `""`, `"inst02:41"`,
		`{}`, `[]`, `{"a":"<é>"}`,
	} {
		original["bank/"+record] = hold.Record([]byte(record))
	}
	var file strings.Builder
	out := jsonl.NewWriter(&file)
	ledger.Export(original, func(key string, value []byte) bool { return out.Write(firststate.Exported("cash/"+key, value)) })
	if err := out.Flush(); err != nil {
		t.Fatal(err)
	}
	path := fileOf(t, file.String())
	if _, err := firststate.Review(path, cash(), nil, isBank); err != nil {
		t.Error(err)
	}
	if again := imported(t, path); !maps.EqualFunc(original, again, slices.Equal) {
		t.Errorf("%q became %q", original, again)
	}
	if !strings.Contains(file.String(), `{"key":"cash/bank/41","record":41}`) {
		t.Errorf("a counter is not exported as a record:\n%s", &file)
	}
}

func cash() *wire.LedgerGenesis {
	return &wire.LedgerGenesis{Validators: &wire.ValidatorSet{Ledger: "cash", Scheme: wire.Scheme_SCHEME_BLS}, Format: limits.Format}
}

func TestAGenesisMustFitThePortsOfItsFirstState(t *testing.T) {
	const id = "00000000000000070000000000000001"
	const core = `{"key":"cash/#port/core","value":{"witnesses":["bank"],"callers":["title/shop"],"place":"01",` +
		`"checks_certificates":true,"drawn":["` + id + `"]}}` + "\n"
	const order = `{"key":"cash/#port/core/open/` + id + `","value":{"verb":"confirm"}}` + "\n"
	review := func(state string, change func(*wire.LedgerGenesis), want string) {
		t.Helper()
		genesis := cash()
		change(genesis)
		_, err := firststate.Review(fileOf(t, state), genesis, []*wire.Member{{Name: "bank"}}, isBank)
		if !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s: got %v, want %s", state, err, want)
		}
	}
	same := func(*wire.LedgerGenesis) {}
	review(core+order, same, "<nil>")
	review(order, same, "must come after")
	review(core, func(g *wire.LedgerGenesis) { g.Format = 0 }, "needs a ledger of format 7")
	review(core, func(g *wire.LedgerGenesis) { g.Validators.Scheme = wire.Scheme_SCHEME_ED25519 }, "must be bls")
	review(core, func(g *wire.LedgerGenesis) { g.Contracts = []*wire.ContractVersion{{Name: "core"}} }, "a contract of that name")
	review(strings.Replace(core, "bank", "gone", 1), same, "is not a member")
	for _, slip := range [][2]string{
		{"confirm", "try"}, {"confirm", "pay"}, {"/open/", "/closed/"}, {`"01"`, `"1"`}, {`"` + id + `"`, ""},
	} {
		review(strings.Replace(core+order, slip[0], slip[1], 1), same, "not as it was exported")
	}
}

func TestAnExportFoundsNoLedgerOfAnEarlierFormat(t *testing.T) {
	for line, wasKnown := range map[string]bool{
		`{"key":"cash/#used/cuts","value":1}`:                true,
		`{"key":"cash/#applied/title/alice/x","value":true}`: false,
	} {
		path, genesis := fileOf(t, line+"\n"), cash()
		genesis.Format = 7
		if _, err := firststate.Review(path, genesis, nil, isBank); err == nil || !strings.Contains(err.Error(), "needs format 8") {
			t.Errorf("%s: %v", line, err)
		}
		if _, err := firststate.ReviewSealed(path, genesis, nil); (err == nil) != wasKnown {
			t.Errorf("%s, in a genesis that exists: %v", line, err)
		}
		genesis.Format = 8
		if _, err := firststate.Review(path, genesis, nil, isBank); err != nil {
			t.Errorf("%s: %v", line, err)
		}
	}
}
