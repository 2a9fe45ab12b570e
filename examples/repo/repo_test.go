package repo_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contracttest"
)

type object = map[string]any

const day = 24 * time.Hour

// lent has a repo of 10,000,000 at 4.25% for 30 days. The borrower has 100,000 of its own besides.
func lent(t *testing.T) *contracttest.Network {
	network := contracttest.New(t, contracttest.Config{
		Members: []string{"treasury", "lender", "borrower"}, Ledgers: []contracttest.Ledger{{Name: "repos"}, {Name: "cash"}},
	})
	network.Deploy("repos", "repo.star")
	network.Deploy("cash", "accounts.star")
	network.Call("repos/repo.issue", object{"member": "borrower", "bonds": 110}, "treasury").MustCommit(nil)
	network.Call("cash/accounts.issue", object{"member": "borrower", "amount": 100_000}, "treasury").MustCommit(nil)
	network.Call("cash/accounts.issue", object{"member": "lender", "amount": 10_000_000}, "treasury").MustCommit(nil)
	network.Call("repos/repo.open", object{
		"name": "R1", "lender": "lender", "bonds": 110, "principal": 10_000_000, "rate_bp": 425,
		"starts": network.Now().Format(time.DateOnly), "matures": network.Now().Add(30 * day).Format(time.DateOnly),
	}, "borrower", "lender").MustCommit(nil)
	return network
}

func requireRepo(t *testing.T, network *contracttest.Network, status string, interest int64) {
	t.Helper()
	var repo struct {
		Status   string
		Interest int64
	}
	network.Read("repos/repo/repo/R1", &repo)
	require.Equal(t, status, repo.Status)
	require.Equal(t, interest, repo.Interest)
	require.Equal(t, status == "open", len(network.Timers()) > 0)
}

func TestARepoAccruesDailyAndIsCollected(t *testing.T) {
	network := lent(t)
	network.Advance(3 * day)
	requireRepo(t, network, "open", 3542)
	require.Len(t, network.Firings("accrue/R1"), 3)

	network.Advance(30 * day)
	network.Fired("mature/R1").MustCommit(nil)
	requireRepo(t, network, "repaid", 35_417)
	require.EqualValues(t, 10_035_417, network.Balance("cash/accounts/account/lender"))
	require.EqualValues(t, 110, network.Balance("repos/repo/bonds/borrower"))
}

func TestABorrowerWhoCannotPayLosesTheBonds(t *testing.T) {
	network := lent(t)
	network.Call("cash/accounts.pay", object{"to": "lender", "amount": 100_000}, "borrower").MustCommit(nil)
	network.Call("repos/repo.default", object{"name": "R1"}, "lender").MustAbort(contract.Unauthorized)
	network.Advance(30 * day)
	network.Firings("mature/R1")[0].MustAbort(contract.Insufficient)
	requireRepo(t, network, "defaulted", 35_417)
	require.EqualValues(t, 110, network.Balance("repos/repo/bonds/lender"))
	network.Call("repos/repo.repay", object{"name": "R1"}, "borrower").MustAbort(contract.NotFound)
}

func TestAnEarlyRepaymentEndsBothTimers(t *testing.T) {
	network := lent(t)
	network.Advance(10 * day)
	network.Call("repos/repo.repay", object{"name": "R1"}, "borrower").MustCommit(nil)
	network.Advance(30 * day)
	requireRepo(t, network, "repaid", 11_806)
	require.Empty(t, network.Firings("mature/R1"))
}

func TestNeitherAnOutageNorABugIsADefault(t *testing.T) {
	network := lent(t)
	network.Advance(network.Timers()[1].At.Sub(network.Now()) - time.Second)
	release, restore := network.HoldBack(contracttest.Message{To: "cash"}), network.Fail("cash/accounts.collect")
	network.Advance(time.Minute)
	network.Fired("mature/R1").MustAbort(contract.Unavailable)
	release()
	network.Advance(time.Minute)
	requireRepo(t, network, "open", 35_417)
	restore()
	network.Advance(time.Hour)
	requireRepo(t, network, "repaid", 35_417)
}
