package impact_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ops/impact"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/survey"
	"harbourline.example/calltree/wire"
)

// world has the ledgers a and b, and one named down that never answers. The contract a/c is the one that is upgraded.
type world struct {
	// sources are those of version 1 of each ledger/contract, and are empty for Go.
	sources map[string]string
	builtIn []contract.Definition
	surveys map[string]*wire.SurveyResponse
	beside  []*wire.Activation
	// amends has more of some ledgers' charters.
	amends map[string]*wire.Inspection
}

var errDown = errors.New("it is down")

func (w world) Charter(_ context.Context, ledger string) (*wire.Inspection, error) {
	if ledger == "down" {
		return nil, errDown
	}
	charter := &wire.Inspection{
		Ledger: ledger, Format: limits.Format, Peers: []*wire.PeerState{{Ledger: "b"}, {Ledger: "down"}},
		Members: []*wire.Member{{Name: "ann"}, {Name: "bob"}, {Name: "auditor", Auditor: true}},
	}
	for address := range w.sources {
		if name, here := strings.CutPrefix(address, ledger+"/"); here {
			charter.Contracts = append(charter.Contracts, &wire.ContractVersion{Name: name, Version: 1})
		}
	}
	proto.Merge(charter, w.amends[ledger])
	return charter, nil
}

func (w world) Source(_ context.Context, ledger, name string) (*wire.SourceResponse, error) {
	if ledger == "down" {
		return nil, errDown
	}
	if source, found := w.sources[ledger+"/"+name]; found {
		return &wire.SourceResponse{Version: 1, Source: source}, nil
	}
	return &wire.SourceResponse{}, nil
}

func (world) Founding(string) []*wire.ContractVersion {
	return []*wire.ContractVersion{{Name: "first"}}
}

func (w world) Evidence(context.Context, string, string) []impact.Evidence {
	return []impact.Evidence{{Surveys: w.surveys, Liars: 2, Origin: "from some"}}
}

// report has a line for each finding.
type report []string

func (w world) check(source string) report { return w.checkAs("c", 2, source) }

func (w world) checkAs(name string, version uint32, source string) (r report) {
	proposed := &wire.Activation{Contract: &wire.ContractVersion{Name: name, Version: version}, Source: source}
	checker := impact.Checker{Consortium: w, BuiltIn: w.builtIn}
	found := checker.Check(context.Background(), "a", proposed, append(w.beside, proposed))
	if found == nil {
		return nil
	}
	for _, f := range found.Findings {
		line := fmt.Sprintf("%s %s: %s", f.Verdict, f.Topic, f.Text)
		if f.WordOf != nil {
			line += fmt.Sprint(" ", f.WordOf)
		}
		r = append(r, line)
	}
	return r
}

// has requires that the findings which begin with a heading go on with just these texts.
func (r report) has(t *testing.T, heading string, texts ...string) {
	t.Helper()
	var got []string
	for _, line := range r {
		if text, ok := strings.CutPrefix(line, heading); ok {
			got = append(got, strings.TrimLeft(text, ": "))
		}
	}
	require.ElementsMatch(t, texts, got, strings.Join(r, "\n"))
}

func fromFive(s *wire.SurveyResponse) map[string]*wire.SurveyResponse {
	return map[string]*wire.SurveyResponse{"v0": s, "v1": s, "v2": s, "v3": s, "v4": s}
}

const first = `
def pay(ctx, to, amount, memo = ""): pass
def mint(ctx): pass
def close(ctx, name): pass
def may_read(member, key): return key.endswith("/" + member)
def may_see_statement(member, key): return member == "ann"
method(pay, takes = {"to": str, "amount": int, "memo": str}, any_member = True,
       called_by = ["b/shop", "a/desk", "down/x", "b/go"])
method(mint, signed_by = ["ann"])
method(close, takes = {"name": str}, called_by = ["b/shop"])
`

func edited(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(first) }

func withFirst(others map[string]string) world {
	w := world{sources: map[string]string{"a/c": first}}
	maps.Copy(w.sources, others)
	return w
}

func TestMethodsArgumentsAndAccess(t *testing.T) {
	for _, c := range []struct{ edits, want []string }{
		{nil, nil},
		{[]string{`memo = "")`, `memo = "", fee = 0)`, `"memo": str`, `"memo": str, "fee": int`, "amount,", "amount = 1,"}, nil},
		{[]string{"method(mint", "#"}, []string{"breaks methods: mint is gone"}},
		{[]string{`memo = ""`, "memo"}, []string{`breaks arguments: pay now needs "memo"`}},
		{[]string{"memo", "note"}, []string{`breaks arguments: pay no longer takes "memo"`}},
		{[]string{`"to": str`, `"to": list`}, []string{`breaks arguments: pay takes "to" as a list, and no longer as a string`}},
		{[]string{`, "a/desk"`, ""}, []string{"breaks access: pay may no longer be called by a/desk"}},
		{
			[]string{"any_member = True", `signed_by = ["bob"]`},
			[]string{"breaks access: pay may no longer be called by any member but bob"},
		},
		{[]string{`signed_by = ["ann"]`, "any_member = True"}, []string{"opens access: mint may now be called by any member"}},
		{[]string{`["ann"]`, `["ann", "eve"], called_by = ["z/z"]`}, []string{"opens access: mint may now be called by z/z, eve"}},
		{[]string{"mint", "coin"}, []string{"breaks methods: mint is gone", "opens access: coin is new, and may be called by ann"}},
	} {
		r := withFirst(nil).check(edited(c.edits...))
		r = slices.DeleteFunc(r, func(line string) bool { return strings.Contains(line, "checked ") })
		r.has(t, "", c.want...)
	}
}

const shop = `TARGET = "a/c" + ".pay"
def buy(ctx, n):
    ctx.call(TARGET, {"to": "x", "amount": n})
    ctx.start("a/c.pay", args = {"to": "x", "amount": "7"})
    ctx.forward("a/c.pay", {"to": "x", "amount": 7, "memo": ""})
    ctx.call("a/c.pay", dict(to = "x"))
    ctx.call("%s/c.close" % n, {"name": ""})
    ctx.call("a/c.close", {"name": ""})
    ctx.call("a/cc.close", {"name": ""})
    ctx.call(n + "/other.close")
method(buy, takes = {"n": int})
`

func TestCallersAreReadOrNamedAsUnread(t *testing.T) {
	const desk = "def f(ctx):\n    g = ctx.call\nmethod(f)"
	w := withFirst(map[string]string{"b/shop": shop, "a/desk": desk, "b/go": "", "b/barred": shop})
	w.builtIn = []contract.Definition{{Name: "go", Version: 1, Program: contract.Native{}}}
	next := edited(`"amount": int`, `"amount": str`, "memo", "note", "method(close", "#")
	r := w.check(next)
	const retyped = `takes "amount" as a string, and no longer as an integer`
	r.has(t, "breaks callers", "b/shop, line 3, calls pay, which "+retyped, "b/shop, line 6, calls pay, which "+retyped,
		`b/shop, line 5, calls pay, which takes "amount" as a string and does not take "memo"`,
		"b/shop, line 8, calls close, which is not in version 2")
	r.has(t, "unchecked callers",
		`a/desk, line 2, computes what it calls. That may be pay, which `+retyped,
		"b/shop, line 7, computes what it calls. That may be close, which is not in version 2",
		"b/go, which may call pay: the calls of a Go contract cannot be read",
		"down/x, which may call pay: it is down")

	w.check(edited("memo", "note")).has(t, "unchecked callers: b/shop,", "line 6, computes arguments for pay that may no longer fit")

	mended := &wire.Activation{Contract: &wire.ContractVersion{Name: "desk", Version: 2}, Source: "def f(ctx): pass\nmethod(f)"}
	w.beside = []*wire.Activation{mended}
	w.check(next).has(t, "checked callers", "the source of a/desk version 2, b/shop version 1")
	mended.Height = 100
	w.check(next).has(t, "checked callers", "the source of a/desk version 1, b/shop version 1")
}

func TestTheNewVersionsOwnCallsAndTimersAreTried(t *testing.T) {
	r := withFirst(map[string]string{"b/shop": shop}).check(`def f(ctx):
    ctx.call("b/shop.buy", {"n": 1})
    ctx.call("b/shp.buy")
    ctx.call("down/x.y")
    ctx.schedule("t", 0, "close", {"name": ""}, on_reject = "lapse")
    ctx.schedule("t", 0, "close", on_reject = None)
    ctx.call("shop.buy")
    ctx.call(ctx.id)` + first)
	r.has(t, "breaks calls",
		"line 2 calls b/shop.buy, which does not allow that caller", "line 3 calls b/shp.buy, but there is no such contract",
		"line 5 sets a timer for a/c.lapse, which is not in version 2", `line 6 sets a timer for a/c.close, which needs "name"`,
		`line 7 calls "shop.buy", which is not ledger/contract.method`)
	r.has(t, "unchecked calls", "those to down/x: it is down", "the method or the arguments are computed on line 8")
}

func TestTimersDraftsAndDelegates(t *testing.T) {
	timers, drafts, delegates := survey.Of("a", "c"), survey.Of("a", "c"), survey.Of("a", "c")
	timers.Timer("t1", "pay", "", []byte(`{"to":"x","amount":1}`))
	timers.Timer("t2", "pay", "", []byte(`{"to":"x","amount":1,"memo":"m"}`))
	timers.Timer("t3", "pay", "", []byte(`{"to":"y","amount":-22,"memo":"n"}`))
	timers.Timer("t4", "close", "mint", []byte(`{"name":"x"}`))
	call := func(id, args string, version uint32) *wire.Call {
		return &wire.Call{Method: "a/c.pay", Signers: []string{"ann"}, Id: id, Args: []byte(args), ContractVersion: version}
	}
	drafts.Draft(call("bound", "{}", 1))
	drafts.Draft(call("for-the-new", "{}", 2))
	drafts.Draft(call("fits", `{"to":"x","amount":1}`, 0))
	drafts.Draft(call("never-fitted", `{}`, 0))
	drafts.Draft(call("unfit", `{"to":"x","amount":1,"memo":""}`, 0))
	delegates.Delegate("ann", "clerk", []string{"a/c.mint", "a/c.pay", "a/c.*", "a/c.typo", "a/cc.mint"})
	w := withFirst(nil)
	w.surveys = fromFive(&wire.SurveyResponse{Timers: timers.Uses, Drafts: drafts.Uses, Delegates: delegates.Uses})
	r := w.check(edited("memo", "note", "method(mint", "#"))
	r.has(t, "breaks timers", "1 timer for mint could not fire: that method is gone (t4)",
		`2 timers for pay could not fire: "memo" is not a known field (t2, …)`)
	r.has(t, "checked timers", "4 timers, from some")
	r.has(t, "breaks drafts", "1 open draft for pay would be outdated, and must be prepared and signed again (ann/bound)",
		`1 open draft for pay would be rejected: "memo" is not a known field (ann/unfit)`)
	r.has(t, "breaks delegates", "1 grant for mint would name a method that is gone (ann/clerk)")
}

var records = &wire.SurveyResponse{MoreRecords: true, Records: []*wire.StateEntry{
	{Key: "c/cash/ann", Json: []byte("5"), Balance: true}, {Key: "c/loan/ann", Json: []byte(`{"lender":"bob"}`)},
	{Key: "c/loan/bob", Json: []byte(`{}`)},
}}

var byLender = edited(`may_read(member, key): return key.endswith("/" + member)`,
	`may_read(member, key, r): return key == "cash/" + member or key.startswith("loan/") and r["lender"] == member`,
	`member == "ann"`, "True")

func TestReadersGainedAndLostAndRulesThatFail(t *testing.T) {
	w := withFirst(nil)
	w.surveys = fromFive(records)
	r := w.check(byLender)
	r.has(t, "opens readers",
		"bob could newly read 1 record (loan/ann for bob)", "bob could newly see the statements of 1 balance (cash/ann for bob)")
	r.has(t, "breaks readers", "ann could no longer read 1 record (loan/ann for ann)",
		"the rule would fail if ann, bob asked to read 1 record: c.star:5:94 (loan/bob for ann)")
	r.has(t, "unchecked readers", "all but a sample of 3 records")
	w.check(first).has(t, "opens")
}

func TestLiarsHideNothingAndInventOnlyUnderTheirOwnNames(t *testing.T) {
	w := withFirst(nil)
	w.surveys = fromFive(records)
	honest := w.check(byLender)
	w.surveys["v0"], w.surveys["v1"] = &wire.SurveyResponse{}, &wire.SurveyResponse{}
	require.Equal(t, honest, w.check(byLender))

	invented := survey.Of("a", "c")
	for i := range 100 {
		invented.Timer("t", fmt.Sprint("m", i), "", nil)
	}
	lie := &wire.SurveyResponse{Timers: invented.Uses, Records: []*wire.StateEntry{
		{Key: "c/loan/0", Json: []byte(`{"lender":"ann"}`)}, {Key: "c/loan/1", Json: []byte(`{"lender":"ann"}`)},
	}}
	w.surveys["v0"], w.surveys["v1"] = lie, lie
	r := w.check(byLender)
	require.Len(t, r, len(honest)+6)
	require.Equal(t, honest, slices.DeleteFunc(r, func(line string) bool { return strings.HasSuffix(line, "[v0 v1]") }))
}

func TestACostlyRuleIsAskedAboutFewerRecords(t *testing.T) {
	many := new(wire.SurveyResponse)
	for i := range 100 {
		many.Records = append(many.Records, &wire.StateEntry{Key: fmt.Sprint("c/", i), Json: []byte("1")})
	}
	w := inGo(costly{}, costly{})
	w.surveys = fromFive(many)
	w.check("").has(t, "unchecked readers", "all but a sample of 25 records")
}

type costly struct{ contract.Native }

func (costly) MayReadValue(string, string, func() []byte) (bool, int) { return false, 1_000_000 }
func (costly) MaySeeStatement(string, string) (bool, int)             { return false, 0 }

func inGo(versions ...contract.Program) world {
	w := world{sources: map[string]string{"a/c": "", "b/go": ""}}
	w.builtIn = []contract.Definition{{Name: "go", Version: 1, Program: contract.Native{}}}
	for i, program := range versions {
		w.builtIn = append(w.builtIn, contract.Definition{Name: "c", Version: uint32(i + 1), Program: program})
	}
	return w
}

func typed[A, R any](rules ...contract.Rule) contract.Native {
	run := func(contract.Context, A) (result R, _ error) { return result, nil }
	return contract.Native{Methods: map[string]contract.Handler{"m": contract.Func(run, rules...)}}
}

func TestGoVersionsAreComparedByTheirTypes(t *testing.T) {
	type leg struct {
		Amount int64
		Rest   []leg `json:",omitempty"`
	}
	type narrowLeg struct {
		Amount uint32
		Rest   []narrowLeg `json:",omitempty"`
	}
	old := typed[struct {
		Legs       map[string]leg
		Due        string
		At         time.Time
		Small      int8
		Via        *string `json:",omitempty"`
		Pair, Gone [2]bool
	}, struct{ Fee, Tax int32 }](contract.CalledBy("b/go", "down/first"))
	next := typed[struct {
		Legs  map[string]narrowLeg
		Due   time.Time
		At    string
		Small int64
		Via   string `json:",omitempty"`
		Pair  [3]bool
	}, struct{ Fee, More int64 }](contract.CalledBy("b/go"), contract.SignedBy("bob"))
	next.Readable = func(string, string) bool { panic("no") }
	timers := survey.Of("a", "c")
	for _, due := range []string{"2027-01-01T00:00:00Z", "soon"} {
		timers.Timer(due, "m", "", fmt.Appendf(nil, `{"Legs":{},"Due":%q,"At":"","Small":1,"Pair":[true,true,true]}`, due))
	}
	w := inGo(old, next)
	w.surveys = fromFive(&wire.SurveyResponse{Timers: timers.Uses, Records: records.Records[1:2]})
	r := w.check("")
	r.has(t, "breaks arguments", `m takes "Legs.*.Amount" as an integer (uint32), and no longer as an integer (int64)`,
		`m takes "Due" as a time, and no longer as a string`, `m takes "Pair" as a list of 3, and no longer as a list of 2`,
		`m no longer takes "Gone"`)
	r.has(t, "breaks results", `m returns "Fee" as an integer (int64), and no longer as an integer (int32)`,
		`m may no longer return "Tax"`)
	r.has(t, "breaks access", "m may no longer be called by down/first")
	r.has(t, "opens access", "m may now be called by bob")
	r.has(t, "unchecked timers", "2 timers for m may not all fit, since only one was tried (2027-01-01T00:00:00Z, …)")
	r.has(t, "breaks readers", "the rule would fail if ann, bob asked to read 1 record: it panics (loan/ann for ann)")
	r.has(t, "unchecked callers", "any contracts that came to down after the genesis: it is down",
		"b/go, which may call m: the calls of a Go contract cannot be read", "down/first, which may call m: it is down")
	inGo(old, old).check("").has(t, "breaks")
}

func TestGoAndStarlarkAreComparedWithEachOther(t *testing.T) {
	const source = "def m(ctx, N, Of): pass\nmethod(m, takes = {'N': int, 'Of': dict}, any_member = True)"
	program := typed[struct {
		N  int64
		Of struct{ Name string }
	}, struct{}](contract.AnyMember)
	w := inGo(program, program)
	w.check(source).has(t, "breaks")
	w.sources["a/c"] = source
	w.check("").has(t, "breaks arguments", `m takes "N" as an integer (int64), and no longer as an integer`,
		`m takes "Of" as an object with fixed fields, and no longer as an object`)
}

func TestWhatCannotBeLoadedIsNeverCalledChecked(t *testing.T) {
	inGo(contract.Native{}).check("").
		has(t, "", "unchecked everything: version 2 of a/c has no source, and is not built into this program")
	r := withFirst(nil).check("def")
	require.Len(t, r, 1)
	require.Contains(t, r[0], "unchecked everything: a would refuse the source")

	type wrapped struct{ contract.Handler }
	opaque := contract.Native{Methods: map[string]contract.Handler{"m": wrapped{typed[int, int]().Method("m")}}}
	r = inGo(opaque, struct{ contract.Program }{opaque}).check("")
	r.has(t, "unchecked arguments", "m: its handler does not say what it takes")
	require.Contains(t, r, "unchecked methods: version 2 is no plain contract.Native, so it may have methods that it does not list")
}
