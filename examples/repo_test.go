package examples_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// afterThreeRepos has a devnet on which one repo has been collected, one has defaulted, and one has accrued two days' interest or
// more. Each is 360,000 at 5%, which is 50 a day. They are dated in the past, so that their timers are due.
func afterThreeRepos(t *testing.T) office {
	o := office{t, t.TempDir()}
	o.run(exec.Command("go", "build", "-pgo=off", "-o", o.dir, "../cmd/calltree"))
	startDevnet(t, o.calltree("devnet --dir net --direct --seats 4 --ledgers repos,cash --members treasury,lender,borrower"))
	for ledger, source := range map[string]string{"repos": "repo/repo.star", "cash": "repo/accounts.star"} {
		path, err := filepath.Abs(source)
		o.must(err)
		deploy := o.calltree("devnet deploy " + ledger)
		deploy.Args = append(deploy.Args, path)
		o.run(deploy)
	}
	call := func(line string) { o.run(o.calltree("call --patience 3m --timeout 3m " + line)) }
	date := func(days int) string { return time.Now().UTC().AddDate(0, 0, days).Format(time.DateOnly) }
	lend := func(name, starts, matures, event string) {
		const terms = `{"name":%q,"lender":"lender","bonds":10,"principal":360000,"rate_bp":500,"starts":%q,"matures":%q}`
		call("repos/repo.open --as borrower --as lender " + fmt.Sprintf(terms, name, starts, matures))
		require.Eventually(t, func() bool {
			history, _ := o.calltree("events repos --as lender").Output() // It is asked again after a failure.
			return strings.Contains(string(history), event)
		}, 5*time.Minute, 200*time.Millisecond)
	}
	call(`repos/repo.issue {"member":"borrower","bonds":30} --as treasury`)
	call(`cash/accounts.issue {"member":"borrower","amount":1500} --as treasury`)
	call(`cash/accounts.issue {"member":"lender","amount":720000} --as treasury`)
	lend("A", "2020-01-01", "2020-01-31", "repo.repaid")
	lend("B", "2020-02-01", "2020-03-01", "repo.defaulted")
	lend("C", date(-2), date(30), `"interest":100,"repo":"C"`)
	return o
}

func TestALenderListsAndTracesItsTimers(t *testing.T) {
	t.Parallel()
	o := afterThreeRepos(t)
	require.Contains(t, o.run(o.calltree("timers repos --as lender")), "mature, or else default")
	require.Empty(t, o.run(o.calltree("timers repos --as treasury")))
	history := o.run(o.calltree("events repos --as lender"))
	id := regexp.MustCompile(`call (\S+) of .* \[timer mature/B\] .* rejected`).FindStringSubmatch(history)
	require.NotNil(t, id, history)
	require.Contains(t, o.run(o.calltree("trace --as lender --timeout 3m "+id[1])), "insufficient at cash/accounts.collect")

	_, access := o.gateway("lender")
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, access[0]+"/v1/timers?prefix=repos/repo/mature/", nil)
	o.must(err)
	request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(contents(t, filepath.Join(o.dir, access[1]))))
	response, err := http.DefaultClient.Do(request)
	o.must(err)
	defer response.Body.Close()
	var page struct{ Timers []struct{ Key string } }
	o.must(json.NewDecoder(response.Body).Decode(&page))
	require.Equal(t, "[{repos/repo/mature/C}]", fmt.Sprint(page.Timers))
}
