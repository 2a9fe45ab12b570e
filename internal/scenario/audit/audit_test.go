package audit

import (
	"bytes"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/ops/jsonl"
	"harbourline.example/calltree/internal/scenario/history"
	"harbourline.example/calltree/internal/scenario/workload"
)

// run is the text of a run's three files.
type run struct {
	workload, history, state string
	shortNames               bool
}

// smallState is what the small run changes, worked out from the scenario's rules.
var smallState = map[string]string{
	"cash/bank/balance/inst01:0/USD":               "10000000010000",
	"cash/bank/balance/inst02:1/USD":               "10000000000970",
	"cash/bank/balance/inst02:1/EUR":               "9999999990570",
	"cash/bank/balance/inst03:2/USD":               "9999999999772",
	"cash/bank/balance/inst03:2/EUR":               "9999999999196",
	"title/registry/cargo/c0":                      `{"owner":"inst02:1","lien":false,"version":1}`,
	"title/registry/cargo/c1":                      `{"owner":"inst03:2","lien":false,"version":2}`,
	"customs/office/tariff/NL":                     `{"bps":0,"embargoed":true,"edition":1}`,
	"customs/office/duty/NL":                       "250",
	"customs/office/duty/SG":                       "25",
	"customs/office/declaration/title/inst02/sale": `{"country":"NL","value":10000,"duty":250}`,
	"customs/office/declaration/cash/inst03/loan":  `{"country":"SG","value":1000,"duty":25}`,
	"insurance/cover/capacity/ins1":                "999999999989000",
	"insurance/cover/premiums/ins1":                "33",
	"insurance/cover/policy/title/inst02/sale":     `{"cargo":"c0","insurer":"ins1","value":10000}`,
	"insurance/cover/policy/cash/inst03/loan":      `{"cargo":"c1","insurer":"ins1","value":1000}`,
	"fx/desk/rate/EUR":                             `{"rate":1000000,"tick":1}`,
	"fx/desk/position/USD":                         "999999999988946",
	"fx/desk/position/EUR":                         "1000000000010234",
	"pool/fund/funds/p1":                           "1004",
}

func smallRun(t *testing.T) run {
	t.Helper()
	var state bytes.Buffer
	for _, ledger := range workload.Kinds {
		must(t, workload.Genesis{Accounts: 3, Cargoes: 2}.WriteState(ledger, &state))
	}
	r := run{testdata(t, "small.workload.jsonl"), testdata(t, "small.history.jsonl"), state.String(), false}
	for _, key := range slices.Sorted(maps.Keys(smallState)) {
		r.state = regexp.MustCompile(`.*"`+key+`".*\n`).ReplaceAllString(r.state, "")
		r.state += `{"key":"` + key + `","value":` + smallState[key] + "}\n"
	}
	return r
}

func testdata(t *testing.T, name string) string {
	t.Helper()
	text, err := os.ReadFile("testdata/" + name)
	must(t, err)
	return string(text)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// audit has a round after so many answers, and also returns the most commits that were held at once.
func (r run) audit(t *testing.T, roundAnswers int) (kinds []string, mostHeld int) {
	t.Helper()
	w, err := workload.Read("workload", strings.NewReader(r.workload), strings.NewReader(r.workload))
	must(t, err)
	a := New(w, 0)
	a.roundAnswers, a.ShortNames = roundAnswers, r.shortNames
	must(t, history.Join(w, []*jsonl.Reader{jsonl.NewReader("history", strings.NewReader(r.history))}, func(pair history.Pair) {
		a.Add(pair)
		mostHeld = max(mostHeld, a.order.Len())
	}))
	a.Finish()
	must(t, a.CheckState(jsonl.NewReader("state", strings.NewReader(r.state))))
	for _, violation := range a.Violations() {
		kinds = append(kinds, violation.Kind)
	}
	return kinds, mostHeld
}

// edited replaces the first match of each pattern, in whichever file has one first: the history, the workload or the state.
func (r run) edited(t *testing.T, patternsAndReplacements ...string) run {
	t.Helper()
	for edit := range slices.Chunk(patternsAndReplacements, 2) {
		pattern, files := regexp.MustCompile(edit[0]), []*string{&r.history, &r.workload, &r.state}
		i := slices.IndexFunc(files, func(file *string) bool { return pattern.MatchString(*file) })
		if i < 0 {
			t.Fatalf("nothing matches %s", pattern)
		}
		match := pattern.FindString(*files[i])
		*files[i] = strings.Replace(*files[i], match, pattern.ReplaceAllString(match, edit[1]), 1)
	}
	return r
}

var roundSizes = []int{1, 3, roundAnswers}

func TestASoundRunPasses(t *testing.T) {
	for name, edits := range map[string][]string{
		"as it is":                         nil,
		"a read misses a commit in flight": {`"value":1004`, `"value":200`},
		"a zero balance is left out":       {`.*duty/US".*\n`, ""},
		"a read is refused":                {`"read","value":1004`, `"refused"`},
		"a repeat commits after a refusal": {
			`("saved_ms":20),.*`, `$1,"outcome":"refused","code":"conflict"}`,
			`"decided_ms":10,"saved_ms":860`, `"decided_ms":855,"saved_ms":860`,
			`"value":\{"owner":"inst02:1".*`, `"value":{"owner":"inst01:0","lien":false,"version":0}}`,
			`"edition":0,"cost":9430,"tick":0`, `"edition":1,"cost":10250,"tick":1`,
			`"bps":0,"embargoed":true`, `"bps":250,"embargoed":false`, `"bps":0,"embargoed":true`, `"bps":250,"embargoed":false`,
			`"rejected","code":"embargoed"`, `"refused","code":"overloaded"`,
			"9999999990570", "9999999989750", "1000000000010234", "1000000000011054",
		},
	} {
		for _, size := range roundSizes {
			if kinds, _ := smallRun(t).edited(t, edits...).audit(t, size); kinds != nil {
				t.Errorf("%s, in rounds of %d: %q", name, size, kinds)
			}
		}
	}
}

const commitAt900 = `"started_ms":902,"decided_ms":910,"saved_ms":920,"applied_ms":930,"outcome":"committed","result":`

var plantedFaults = []struct {
	kind  string
	edits []string
}{
	{"dropped", []string{`.*"id":"banned".*\n`, ""}},
	{"unasked answer", []string{`.*"id":"banned".*\n`, "$0$0"}},
	{"no outcome", []string{`"rejected"`, `"unknown"`}},
	{"no outcome", []string{`"rejected"`, `"refused"`}},
	{"no outcome", []string{`"outcome":"read"`, `"outcome":"rejected"`}},
	{"fault not carried out", []string{`,"done_ms":951`, ""}},
	{"fault not carried out", []string{`"done_ms":951`, `"done_ms":951,"external":true`}},
	{"holds not sampled", []string{`"at_ms":990`, `"at_ms":900`}},
	{"holds not sampled", []string{`.*"holds".*`, ""}},
	{"holds left", []string{`"locks":0`, `"locks":1`}},
	{"holds left", []string{`,"pool":\{\}`, ""}},
	{"times out of order", []string{`"applied_ms":130`, `"applied_ms":119`}},
	{"times out of order", []string{`"decided_ms":110`, `"decided_ms":123`}},
	{"committed after its deadline", []string{`"id":"loan","call"`, `"id":"loan","deadline_ms":5,"call"`}},
	{"bad call committed", []string{`\["inst03","inst02"\]`, `["inst03"]`}},
	{"bad call committed", []string{`"price":1000,`, `"price":1000.0,`}},
	{"bad call committed", []string{`"advance":800`, `"advance":800,"via":"fx"`}},
	{"bad call committed", []string{`fund.statement`, `fund.draw`}},
	{"two outcomes", []string{`("saved_ms":860.*)9430`, `${1}9431`}},
	{"two outcomes", []string{`("saved_ms":860).*`, `$1,"outcome":"rejected","code":"not_owner"}`}},
	{"two outcomes", []string{`("saved_ms":860).*`, `$1,"outcome":"refused","code":"conflict"}`}},
	{"lost or doubled write", []string{`"version":2`, `"version":1`}},
	{"lost or doubled write", []string{`"tick":1`, `"tick":2`}},
	{"title rule broken", []string{`\["inst03"\]`, `["inst01"]`}},
	{"title rule broken", []string{`"cargoes":2`, `"cargoes":3`, `"cargo":"c1","seller"`, `"cargo":"c2","seller"`}},
	{"stale or future version", []string{`"cost":804,"tick":1`, `"cost":740,"tick":0`}},
	{"stale or future version", []string{`"lien":true,"version":1,"loan":800`, `"lien":false,"version":2,"loan":0`}},
	{"embargo broken", []string{
		`"saved_ms":420.*`,
		`"decided_ms":410,"saved_ms":420,"applied_ms":430,"outcome":"committed","result":{"edition":1,"cost":5,"tick":0}}`,
	}},
	{"wrong result", []string{`"duty":25,`, `"duty":24,`}},
	{"wrong result", []string{`"premium":3\}`, `"premium":3,"more":1}`}},
	{"wrong result", []string{`"loan":800`, `"loan":0`}},
	// The sale read the tariff before the ban, yet was decided after the ban was saved.
	{"no serial order", []string{`"decided_ms":10,"saved_ms":20,"applied_ms":30`, `"decided_ms":340,"saved_ms":350,"applied_ms":360`,
		`"decided_ms":10,`, `"decided_ms":340,`}},
	{"overdraft", []string{`"saved_ms":920.*`, commitAt900 + `{"version":2,"duty":50,"edition":0,"premium":6}}`}},
	{"dirty or stale read", []string{`"value":\{"owner":"inst02:1".*`, `"value":{"owner":"inst01:0","lien":false,"version":0}}`}},
	{"dirty or stale read", []string{`"value":\{"cargo".*`, `"value":null}`}},
	{"dirty or stale read", []string{`"value":1004`, `"value":1000`}},
	{"dirty or stale read", []string{`"decided_ms":810`, `"decided_ms":819`}},
	{"dirty or stale read", []string{`"funds":200`, `"funds":1000`}},
	{"groundless rejection", []string{`"insufficient"`, `"not_owner"`}},
	{"groundless rejection", []string{`"advance":2000`, `"advance":1004`}},
	{"groundless rejection", []string{`"USD","country":"NL"`, `"USD","country":"SG"`}},
	{"groundless rejection", []string{`9223372036854775807`, `9223362036854775807`}},
	{"wrong final state", []string{"9999999999772", "9999999999773"}},
	{"wrong final state", []string{`\{"key":"insurance/cover/policy/title/inst02/sale".*\n`, ""}},
	{"wrong final state", []string{`\{"key":"cash/bank/balance/inst01:0/JPY".*\n`, ""}},
	{"wrong final state", []string{`\{"key":"pool/fund/funds/p1".*\n`, `$0{"key":"pool/fund/loan/c1","value":{}}` + "\n"}},
}

func TestEveryPlantedFaultIsCaught(t *testing.T) {
	for _, planted := range plantedFaults {
		for _, size := range roundSizes {
			if kinds, _ := smallRun(t).edited(t, planted.edits...).audit(t, size); !slices.Contains(kinds, planted.kind) {
				t.Errorf("%q, in rounds of %d: found %q, want %q", planted.edits, size, kinds, planted.kind)
			}
		}
	}
}

func TestEachRegionIsAudited(t *testing.T) {
	// The loan is now made in the first region, but cleared by the second one's customs.
	r := smallRun(t).edited(t, `"cargoes":2`, `"cargoes":2,"regions":2`, `"advance":800`, `"advance":800,"via":"customs-2"`,
		`"pool":\{\}`, `"pool":{},"cash-2":{},"title-2":{},"customs-2":{},"insurance-2":{},"fx-2":{},"pool-2":{}`)
	var abroad bytes.Buffer
	for _, kind := range workload.Kinds {
		must(t, workload.Genesis{Accounts: 3, Cargoes: 2, Regions: 2}.WriteState(kind+"-2", &abroad))
	}
	r.state += abroad.String()
	if kinds, _ := r.audit(t, 1); !slices.Equal(kinds, []string{"wrong final state"}) {
		t.Errorf("with the duty paid at home: %q", kinds)
	}
	r = r.edited(t, `duty/SG","value":0`, `duty/SG","value":25`, `(customs/office/duty/SG","value"):25`, `$1:0`,
		`customs/office/declaration/cash/inst03/loan`, `customs-2/office/declaration/cash/inst03/loan`)
	if kinds, _ := r.audit(t, 1); kinds != nil {
		t.Errorf("with the duty paid abroad: %q", kinds)
	}
}

func TestOnlyWhatIsInFlightIsHeld(t *testing.T) {
	if _, mostHeld := smallRun(t).audit(t, 1); mostHeld > 1 {
		t.Errorf("%d commits were held at once, and no two overlap", mostHeld)
	}
}

func TestARunOnVersion1OfTheContracts(t *testing.T) {
	r, short := smallRun(t), strings.NewReplacer("title/inst02/", "", "cash/inst03/", "")
	r.workload, r.state = short.Replace(r.workload), short.Replace(r.state)
	if kinds, _ := r.audit(t, 1); kinds == nil {
		t.Error("it passes for a run on version 2")
	}
	r.shortNames = true
	if kinds, _ := r.audit(t, 1); kinds != nil {
		t.Error(kinds)
	}
}
