package explorer

import (
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestOnlyTheOwnersPageGetsIn(t *testing.T) {
	var reached string
	guarded := guard("SECRET", http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { reached = r.URL.Path }))
	for _, c := range []struct{ url, site, want string }{
		{"http://127.0.0.1:7420/SECRET/", "none", "/"},
		{"http://localhost:9000/SECRET/state", "same-origin", "/state"},
		{"http://127.0.0.1:7420/SECRET/", "cross-site", "/"},
		{"http://127.0.0.1:7420/SECRET/state", "cross-site", ""},
		{"http://127.0.0.1:7420/SECRET/find?id=a", "same-site", ""},
		{"http://rebound.example:7420/SECRET/state", "same-origin", ""},
		{"http://localhost.example:7420/SECRET/", "none", ""},
		{"http://127.0.0.1:7420/state", "none", ""},
		{"http://127.0.0.1:7420/SECRETS/state", "none", ""},
		{"http://127.0.0.1:7420/", "none", ""},
	} {
		reached = ""
		request, response := httptest.NewRequest(http.MethodGet, c.url, nil), httptest.NewRecorder()
		request.Header.Set("Sec-Fetch-Site", c.site)
		guarded.ServeHTTP(response, request)
		if reached != c.want || (response.Code == http.StatusOK) != (c.want != "") {
			t.Errorf("%s from %s: status %d, and reached %q, want %q", c.url, c.site, response.Code, reached, c.want)
		}
		if policy := response.Header().Get("Content-Security-Policy"); !strings.Contains(policy, "default-src 'none'") {
			t.Errorf("%s: the policy is %q", c.url, policy)
		}
	}
}

func TestALedgerIsCutOffWhenItHasLostMostOthers(t *testing.T) {
	const names = "abcd"
	for _, c := range []struct {
		broken []string
		want   []string
	}{
		{nil, []string{healthy, healthy, healthy, healthy}},
		{[]string{"ab", "ba"}, []string{troubled, troubled, healthy, healthy}},
		{[]string{"ba", "ca"}, []string{cutOff, troubled, troubled, healthy}},
		{[]string{"da", "db", "dc"}, []string{troubled, troubled, troubled, cutOff}},
	} {
		var ledgers []ledger
		for _, name := range names {
			ledgers = append(ledgers, ledger{Name: string(name), Condition: healthy, Links: map[string]link{}})
		}
		for _, pair := range c.broken {
			ledgers[strings.IndexByte(names, pair[0])].Links[pair[1:]] = link{State: down}
		}
		var got []string
		for _, l := range judge(ledgers) {
			got = append(got, l.Condition)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("with %v down: %v, want %v", c.broken, got, c.want)
		}
	}
}

func TestASampledLedgerCountsInFull(t *testing.T) {
	// A block every 100 ms.
	fill := func(m *meter, fromMs, toMs int64, each int, s sample) {
		for s.atMs = fromMs; s.atMs <= toMs; s.atMs += 100 {
			for range each {
				m.add(s)
			}
		}
	}
	var busy, quiet meter
	fill(&busy, 4000, 5500, 500, sample{tookMs: 80})
	busy.pause(5500)
	busy.resume(7550)
	fill(&busy, 7500, 8000, 500, sample{tookMs: 80})
	busy.pause(8000)
	fill(&quiet, 100, 10_000, 10, sample{tookMs: 900})
	fill(&quiet, 100, 10_000, 2, sample{failed: true})

	p := combine([]reading{busy.read(10_000), quiet.read(10_000)})
	if math.Round(p.Committed) != 5100 || math.Round(p.Failed) != 20 || *p.MedianMs != 80 || *p.TailMs != 900 || !p.Sampled {
		t.Errorf("got %+v, with %d and %d ms", p, *p.MedianMs, *p.TailMs)
	}
	busy.resume(10_100)
	if p := combine([]reading{busy.read(20_000), quiet.read(20_000)}); p != (pulse{}) {
		t.Errorf("long after the load, got %+v", p)
	}
}

func TestLinksToAStoppedLedgerAreDownAndCutNobodyOff(t *testing.T) {
	judged := judge([]ledger{
		{Name: "a", Condition: healthy, Links: map[string]link{"b": {State: up}}},
		{Name: "b", Condition: stopped},
	})
	if a := judged[0]; a.Links["b"].State != down || a.Condition != healthy {
		t.Errorf("got %+v", a)
	}
}

func TestALinkIsDownBothWaysWhicheverEndHasNoticed(t *testing.T) {
	judged := judge([]ledger{
		{Name: "a", Condition: healthy, Links: map[string]link{"b": {State: up}}},
		{Name: "b", Condition: healthy, Links: map[string]link{"a": {State: down}}},
	})
	if there, back := judged[0].Links["b"].State, judged[1].Links["a"].State; there != down || back != down {
		t.Errorf("the link is %s, and the one back is %s", there, back)
	}
}

func TestSkippedBlocksAreReadNewestFirstAndAdmittedUntilThen(t *testing.T) {
	var l lists
	l.resume(11, 1000)
	l.pause(20)
	l.resume(31, 3000)
	var read [][2]uint64
	for from, to := l.wanted(8); from < to; from, to = l.wanted(8) {
		_, _, unreadMs := l.recent(nil)
		if _, partial := latest(nil, unreadMs); !partial {
			t.Errorf("the list passes for whole without blocks %d to %d", from, to)
		}
		l.fill(from, to, nil)
		read = append(read, [2]uint64{from, to})
	}
	if _, _, unreadMs := l.recent(nil); unreadMs != 0 || !slices.Equal(read, [][2]uint64{{23, 31}, {20, 23}, {3, 11}, {1, 3}}) {
		t.Errorf("it read %v, and lacks blocks until %d", read, unreadMs)
	}
}

func TestCallsOnOneLedgerCountAsCommitsAndAreNotTimed(t *testing.T) {
	samples := []sample{{local: true}, {local: true}, {local: true}, {tookMs: 800}}
	if p := combine([]reading{{samples: samples, perSecond: 1}}); p.Committed != 4 || *p.MedianMs != 800 {
		t.Errorf("got %v a second, with a median of %d ms", p.Committed, *p.MedianMs)
	}
}

func TestABriefProblemStaysInViewAndALongOneGoesAtOnce(t *testing.T) {
	for beats, want := range map[string]string{"..x....x.": "..xxxxxxx", "xxx..": "xxx..", "x...........": "xxxxxxxxxx.."} {
		var before ledger
		var got strings.Builder
		for second, mark := range beats {
			l := ledger{Name: "a", Condition: healthy}
			if mark == 'x' {
				l.Problems = []string{"v2 (seat 2) does not answer"}
			}
			l.recall(before, time.Unix(int64(second), 0))
			before = l
			got.WriteString(map[string]string{healthy: ".", troubled: "x"}[judge([]ledger{l})[0].Condition])
		}
		if got.String() != want {
			t.Errorf("%s is shown as %s, want %s", beats, &got, want)
		}
	}
}
