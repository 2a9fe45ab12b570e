package ledger_test

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"harbourline.example/calltree/contract"
	starlark "harbourline.example/calltree/contract/script"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// Each case here has one ending in format 4 and, mostly, another in format 5.

type (
	blank   = struct{}
	keyed   struct{ Key string }
	day     time.Time
	rounded struct {
		time.Time
		Precision time.Duration
	}
)

func (r rounded) MarshalJSON() ([]byte, error)     { return json.Marshal(r.Truncate(r.Precision)) }
func (r *rounded) UnmarshalJSON(text []byte) error { return r.Time.UnmarshalJSON(text) }

const (
	tens  contract.Records[int]       = "ten/"
	idle  contract.Remote[blank, int] = "b/g.idle"
	raise contract.Remote[keyed, int] = "a/g.raise"
	drop  contract.Remote[keyed, int] = "a/g.drop"
	lost                              = "the books do not balance"
)

// sumOf adds up 150 records of 10, and does something at each.
func sumOf(each func(ctx contract.Context, key string)) func(contract.Context) (int, error) {
	return func(ctx contract.Context) (sum int, _ error) {
		for key, amount := range tens.Scan(ctx, "", "") {
			sum += amount
			each(ctx, key)
		}
		return sum, nil
	}
}

func at(place string, do func(contract.Context)) func(contract.Context, string) {
	return func(ctx contract.Context, key string) {
		if key == place {
			do(ctx)
		}
	}
}

func putting[T any](record T) func(contract.Context) (int, error) {
	return func(ctx contract.Context) (int, error) {
		contract.Records[T]("put/").Put(ctx, "k", record)
		return 0, nil
	}
}

var noon = time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)

var goCases = []struct {
	name             string
	run              func(contract.Context) (int, error)
	format4, format5 string
}{
	{"forward", func(ctx contract.Context) (int, error) { return idle.Forward(ctx, blank{}) }, "committed 7", "committed 7"},
	{"forward-unreturned", func(ctx contract.Context) (int, error) {
		_, _ = idle.Forward(ctx, blank{})
		return 0, nil
	}, "committed 7", "committed 7"},
	{"forward-wraps-errors", func(ctx contract.Context) (_ int, err error) {
		defer func() {
			if err != nil {
				err = fmt.Errorf("paying: %w", err)
			}
		}()
		return idle.Forward(ctx, blank{})
	}, "committed 7", "committed 7"},
	{"forward-then-error", func(ctx contract.Context) (_ int, err error) {
		defer func() { err = errors.New(lost) }()
		return idle.Forward(ctx, blank{})
	}, "committed 7", "failed at a: " + lost},
	{"error-then-forward", func(ctx contract.Context) (int, error) {
		defer func() { _, _ = idle.Forward(ctx, blank{}) }()
		return 0, errors.New(lost)
	}, "committed 7", "failed at a: " + lost},
	{"forward-then-result", func(ctx contract.Context) (int, error) {
		paid, err := idle.Forward(ctx, blank{})
		return paid + 1, err
	}, "committed 7", "returned a result of its own"},
	{"forward-then-put", func(ctx contract.Context) (int, error) {
		defer tens.Put(ctx, "000", 0)
		return idle.Forward(ctx, blank{})
	}, "used its context after Forward", "used its context after Forward"},
	{"panic-then-forward", func(ctx contract.Context) (int, error) {
		defer func() { _, _ = idle.Forward(ctx, blank{}) }()
		panic(lost)
	}, "the contract panicked", "the contract panicked: " + lost},
	{"long-reason", func(contract.Context) (int, error) { return 0, errors.New(strings.Repeat("x", 5000)) }, "xxx", "xxx..."},

	{"scan", sumOf(func(contract.Context, string) {}), "1500", "1500"},
	{"scan-puts-next", sumOf(at("000", func(ctx contract.Context) { tens.Put(ctx, "001", 11) })), "1500", "1501"},
	{"scan-puts-99", sumOf(at("000", func(ctx contract.Context) { tens.Put(ctx, "099", 11) })), "1500", "1501"},
	{"scan-puts-100", sumOf(at("000", func(ctx contract.Context) { tens.Put(ctx, "100", 11) })), "1501", "1501"},
	{"scan-deletes", sumOf(at("050", func(ctx contract.Context) { tens.Delete(ctx, "051") })), "1500", "1490"},
	{"scan-appends", sumOf(at("149", func(ctx contract.Context) { tens.Insert(ctx, "150", 1) })), "1500", "1501"},
	{"scan-calls", sumOf(at("020", func(ctx contract.Context) { raise.Call(ctx, keyed{"021"}) })), "1500", "1501"},
	{"scan-starts", func(ctx contract.Context) (count int, _ error) {
		for key := range tens.Scan(ctx, "02", "") {
			count++
			drop.Start(ctx, keyed{key})
			idle.Call(ctx, blank{})
			break
		}
		for key := range tens.ScanUpTo(ctx, "03", "", 1000) {
			count++
			drop.Start(ctx, keyed{key})
		}
		return count, nil
	}, "committed 11", "committed 11"},
	{"scan-of-empty-key", func(ctx contract.Context) (int, error) {
		tens.Put(ctx, "", 1)
		return sumOf(func(contract.Context, string) {})(ctx)
	}, "1500", "1501"},
	{"scan-below-zero", func(ctx contract.Context) (count int, _ error) {
		for range tens.ScanUpTo(ctx, "", "", -1) {
			count++
		}
		return count, nil
	}, "committed 0", "the limit -1 of a scan is negative"},

	{"put-rounded", putting(rounded{noon.Add(time.Millisecond), time.Second}), "committed", "committed"},
	{"put-round", putting(rounded{noon, time.Second}), "cannot be written", "committed"},
	{"put-day", putting(struct{ Due day }{day(noon)}), "committed", "ledger_test.day would lose its field wall"},
}

const loansSource = `
def lend(ctx):
    for i in range(1200):
        ctx.put("loan/%d" % i, 1)
def count(ctx):
    return [len(ctx.scan("loan/")), len(ctx.scan("loan/", "", 100)), len(ctx.scan("loan/", limit = 1000))]
def count_late(ctx):
    before = len(ctx.scan("loan/"))
    ctx.call("b/g.idle")
    return [before, len(ctx.scan("loan/"))]
def pay(ctx):
    sorted([1], key = lambda _: ctx.forward("b/g.idle"))
    ctx.reject("ran_on", "forward has returned")
def may_read(member, key, record):
    if key == "loan/2":
        return record
    return key == "loan/1" or record["secret"] == member
def may_see_statement(member, key):
    return 1 // 0
method(lend, any_member = True)
method(count, any_member = True)
method(count_late, any_member = True)
method(pay, any_member = True)
`

func casesProgram() contract.Program {
	anyone := func(contract.Context) bool { return true }
	methods := map[string]contract.Handler{
		"idle":  contract.Func(func(contract.Context, blank) (int, error) { return 7, nil }, anyone),
		"raise": contract.Func(func(ctx contract.Context, k keyed) (int, error) { tens.Put(ctx, k.Key, 11); return 0, nil }, anyone),
		"drop":  contract.Func(func(ctx contract.Context, k keyed) (int, error) { tens.Delete(ctx, k.Key); return 0, nil }, anyone),
	}
	for _, c := range goCases {
		methods[c.name] = contract.Func(func(ctx contract.Context, _ blank) (int, error) { return c.run(ctx) }, anyone)
		methods["late-"+c.name] = contract.Func(func(ctx contract.Context, _ blank) (int, error) {
			idle.Call(ctx, blank{})
			return c.run(ctx)
		}, anyone)
	}
	return contract.Native{
		Methods:  methods,
		Readable: func(_, key string) bool { return key == "ten/001" && key[len(key)] == 0 },
		RecordRules: []contract.RecordRule{
			contract.Records[string](tens).ReadableBy(func(_, _, _ string) bool { return false }),
			tens.ReadableBy(func(_, key string, _ int) bool { return key == "002" }),
		},
	}
}

func casesWorld(t testing.TB, format uint32) *world {
	contracts := []contract.Definition{{Name: "g", Version: 1, Program: casesProgram()}}
	ledgers := must(testbed.New(testbed.Config{
		Members: []string{"alice"}, Compile: starlark.Compile,
		Ledgers: []testbed.LedgerConfig{{Name: "a", Contracts: contracts, State: firstTens()}, {Name: "b", Contracts: contracts}},
	}))
	w := &world{t: t, ledgers: ledgers, nowMs: testbed.StartMs, cut: map[string]bool{}, outcomes: map[string]*wire.Outcome{}}
	w.runIn(format)
	return w
}

func firstTens() map[string][]byte {
	state := map[string][]byte{}
	for n := range 150 {
		state[fmt.Sprintf("g/ten/%03d", n)] = ledger.AsRecord([]byte("10"))
	}
	return state
}

func (w *world) begin(method string) {
	call := w.fresh("t"+fmt.Sprint(len(w.executed)), "a", "{}")
	call.Method = "a/" + method
	w.submit(call)
}

// wantLast looks for some words in the newest outcome or answer on ledger a.
func (w *world) wantLast(what, want string) {
	w.t.Helper()
	w.settle()
	var last string
	for _, line := range w.log {
		if strings.HasPrefix(line, "a: answer") || strings.HasPrefix(line, "a: t") && strings.Contains(line, "#") {
			last = line
		}
	}
	if !strings.Contains(last, want) {
		w.t.Errorf("%s: got %q, want %q", what, last, want)
	}
}

func (w *world) deployLoans() {
	activation := &wire.Activation{Contract: &wire.ContractVersion{Name: "loans", Version: 1}, Source: loansSource}
	w.decree(w.ledger("a"), &wire.Proposal{Change: &wire.Proposal_Activation{Activation: activation}})
	w.begin("loans.lend")
}

// tryCases runs every case in a format, and returns a digest of all the headers.
func tryCases(t *testing.T, format uint32, choose func(format4, format5 string) string) string {
	var worlds []*world
	for _, c := range goCases {
		w := casesWorld(t, format)
		w.begin("g." + c.name)
		w.wantLast(c.name, choose(c.format4, c.format5))
		worlds = append(worlds, w)
	}
	w := casesWorld(t, format)
	w.deployLoans()
	w.begin("loans.count")
	w.wantLast("count", choose("[100,100,1000]", "[1200,100,1000]"))
	w.begin("loans.pay")
	w.wantLast("pay", "committed 7")
	const denied, failed = "unauthorized", "failed at a: version 1 of contract "
	const inStarlark = failed + "loans cannot say who may read this, since its read rule failed: loans.star:"
	for n, c := range []struct {
		query            *wire.Query
		format4, format5 string
	}{
		{&wire.Query{Keys: []string{"loans/loan/1", "loans/loan/3"}}, "answer 1 " + denied, "answer 1 " + inStarlark + "17:"},
		{&wire.Query{Keys: []string{"loans/loan/2"}}, denied, "its result is not a bool"},
		{&wire.Query{Keys: []string{"loans/missing"}}, denied, denied},
		{&wire.Query{Head: "loans/missing"}, denied, inStarlark + "19:"},
		{&wire.Query{List: &wire.ListQuery{Prefix: "loans/"}}, "answer", "answer " + inStarlark + "17:"},
		{&wire.Query{Keys: []string{"g/ten/000"}}, denied, "a record does not fit string"},
		{&wire.Query{Keys: []string{"g/ten/001"}}, denied, "its read rule failed: it panicked"},
		{&wire.Query{Keys: []string{"g/ten/002", "g/ten/missing"}}, "answer 10 " + denied, "answer 10 " + denied},
	} {
		c.query.Ledger, c.query.Signer, c.query.ExpiresMs, c.query.Nonce = "a", "alice", w.nowMs+60_000, fmt.Appendf(nil, "%016d", n)
		w.block(w.ledger("a"), &wire.Payload{Queries: [][]byte{testbed.SignQuery(c.query)}})
		w.wantLast(c.query.String(), choose(c.format4, c.format5))
	}
	if log := strings.Join(w.log, "\n"); strings.Contains(log, "secret") {
		t.Errorf("a reader is told why a rule failed:\n%s", log)
	}
	headers := sha256.New()
	for _, w := range append(worlds, w) {
		for _, block := range w.executed {
			headers.Write(testbed.Encode(block.result.Header))
		}
	}
	return fmt.Sprintf("%x", headers.Sum(nil))
}

func TestAContractGetsAWholeAnswerOrAFailure(t *testing.T) {
	tryCases(t, 5, func(_, format5 string) string { return format5 })
}

func TestFormat4GivesContractsWhatItsReleaseDid(t *testing.T) {
	const by397c831 = "a7f18eb5b8bd1aa1cfd71557fbc225a8a720793b8b6dc33ffe9609387df48fea"
	if digest := tryCases(t, 4, func(format4, _ string) string { return format4 }); digest != by397c831 {
		t.Errorf("the headers have the digest %s", digest)
	}
}

func TestATreeThatSpansTheSwitchToFormat5EndsByItsOwnRules(t *testing.T) {
	span := func(method, want string) {
		w := casesWorld(t, 4)
		w.deployLoans()
		w.restarts = true
		w.begin(method)
		w.runIn(5)
		w.wantLast(method, want)
		w.begin("loans.count")
		w.wantLast("a later tree", "[1200,")
	}
	for _, c := range goCases {
		span("g.late-"+c.name, c.format4)
	}
	span("loans.count_late", "[100,100]")
}

func BenchmarkForward(b *testing.B) {
	for _, format := range []uint32{4, 5} {
		b.Run(fmt.Sprint("format", format), func(b *testing.B) {
			const calls = 200
			var spent time.Duration
			for b.Loop() {
				w, payload := casesWorld(b, format), new(wire.Payload)
				for n := range calls {
					call := w.fresh(fmt.Sprint("t", n), "a", "{}")
					call.Method = "a/g.forward"
					payload.Calls = append(payload.Calls, testbed.SignCall(call, 1))
				}
				payload.Readings = w.ledger("a").Readings(w.nowMs)
				began := time.Now()
				must(w.ledger("a").Execute(payload))
				spent += time.Since(began)
			}
			b.ReportMetric(float64(spent.Nanoseconds())/float64(b.N*calls), "ns/call")
		})
	}
}
