//go:build outside

package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/port/web"
	"harbourline.example/calltree/wire"
)

// TestMain also lets the test's binary stand for the program, which runs itself.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		main()
	}
	if err := os.Chdir("../.."); err != nil {
		panic(err)
	}
	m.Run()
}

var small = options{
	outside: "postgres", rate: 50, hot: 20, share: 100, accounts: 10, seats: 4, witnesses: 1, retry: time.Minute, seed: 1,
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func rigFor(t *testing.T, system outside) *rig {
	t.Parallel()
	r := &rig{options: small, system: system}
	t.Cleanup(func() { must(t, r.close()) })
	must(t, r.start(t.Context()))
	return r
}

// says runs a command, and returns all that it has printed.
func (r *rig) says(args ...string) (string, error) {
	said, err := exec.Command(os.Args[0], append(args, "--network", r.network.Dir)...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%v: %w: %s", args, err, said)
	}
	return string(said), err
}

// sell waits until a sale is booked.
func (r *rig) sell(ctx context.Context, cargo int, args transfer) error {
	return r.send(ctx, &deal{sale: sale{Cargo: cargo, Via: "cash/core.pay", Args: args}})
}

func TestOutsideTheBooksMatchAfterFaults(t *testing.T) {
	t.Parallel()
	o := small
	o.duration, o.witnesses, o.liars = time.Second, 4, 1
	o.faults = []string{"kill-connectors", "crash-database", "rotate", "replace-witnesses"}
	must(t, run(t.Context(), o))
}

// restored is a rig whose database has been put back, so that it lacks the last two of three sales.
type restored struct {
	*testing.T
	*rig
	db    *database
	sales []string
	// audit is what port audit has printed, and saved is a file with that.
	audit struct {
		Lost     string
		Findings []struct{ Kind, Text, Deal string }
	}
	saved string
}

func restore(t *testing.T) *restored {
	db := new(database)
	r, ctx := &restored{T: t, rig: rigFor(t, db), db: db, saved: filepath.Join(t.TempDir(), "audit.json")}, t.Context()
	data := db.server.Data()
	whileDown := func(script string) {
		must(t, r.awaitIdle(ctx))
		must(t, errors.Join(db.server.Crash(), exec.Command("sh", "-ec", script, data).Run(), db.server.Start()))
	}
	// The last sale spends what the one before it has paid in.
	for cargo, args := range []transfer{{"1", "2", 10}, {"1", "2", 20}, {"2", "3", openingBalance + 30}} {
		call := r.call(registry+".sell", sale{Cargo: cargo, Via: "cash/core.pay", Args: args})
		call.ID = fmt.Sprint("sale-", cargo)
		outcome, err := r.client.Do(ctx, call)
		must(t, err)
		must(t, r.client.Booked(ctx, r.signer(buyer), outcome))
		r.sales = append(r.sales, call.ID)
		if cargo == 0 {
			whileDown(`cp -a "$0" "$0.old"`)
		}
	}
	whileDown(`rm -r "$0"; mv "$0.old" "$0"`)

	r.awaitStop(wire.PortStop_PORT_STOP_BOOKS_DIFFER)
	r.retry = time.Millisecond
	if err := r.sell(ctx, 4, transfer{"1", "2", 40}); !errors.Is(err, client.ErrRefused) {
		t.Errorf("a sale through the stopped port ends with %v", err)
	}
	r.retry = time.Minute
	for _, asker := range []string{auditor, "w0"} {
		said, err := r.command([]string{"audit", r.portName(), "--json", "--as", asker}, db.flags(0)...).Output()
		must(t, errors.Join(json.Unmarshal(said, &r.audit), os.WriteFile(r.saved, said, 0o600)))
		found := r.audit.Findings
		if err == nil || len(found) != 3 || found[0].Deal != r.sales[1] || found[1].Deal != r.sales[2] ||
			!strings.Contains(found[2].Text, "the outside system has lost commits: it lacks 2 ") {
			t.Fatalf("the audit says %s, and ends with %v", said, err)
		}
	}
	r.wantBooked(true, false, false)
	return r
}

func (r *restored) awaitStop(want wire.PortStop) {
	must(r.T, eventually(r.Context(), func() error {
		status, _, err := r.client.OpenOrders(r.Context(), r.signer(auditor), r.portName())
		if status.GetStop() != want {
			return fmt.Errorf("the port's status is %v", status)
		}
		return err
	}))
}

// wantBooked waits for the sales that are to be called booked. No other may be meanwhile.
func (r *restored) wantBooked(want ...bool) {
	must(r.T, eventually(r.Context(), func() (err error) {
		for i, id := range r.sales {
			said, _ := r.says("trace", id, "--as", buyer) // It fails for a split.
			switch booked := strings.Contains(said, "in every outside system"); {
			case booked && !want[i]:
				r.Fatalf("a lost sale is traced as\n%s", said)
			case !booked && want[i]:
				err = fmt.Errorf("a sound sale is traced as\n%s", said)
			}
		}
		return err
	}))
}

func (r *restored) repair(flags ...string) {
	proposal := filepath.Join(r.TempDir(), "repair.proposal")
	for _, args := range [][]string{
		slices.Concat([]string{"propose", "port-repair", cash, "core"}, flags, []string{"--out"}), {"devnet", "approve"}, {"enact"},
	} {
		_, err := r.says(append(args, proposal)...)
		must(r.T, err)
	}
	r.awaitStop(wire.PortStop_PORT_STOP_UNSPECIFIED)
}

func TestOutsideLostCommitsAreASplitAndStopThePort(t *testing.T) {
	r := restore(t)
	r.repair("--lost", r.audit.Lost)
	r.wantBooked(true, false, false)
	must(t, r.sell(t.Context(), 5, transfer{"1", "2", 50}))
}

func TestOutsideLostCommitsArePaidAgainOnce(t *testing.T) {
	r := restore(t)
	for range 2 {
		r.repair("--again", r.saved)
		r.wantBooked(true, true, true)
		balances, escrow, err := r.db.balances(t.Context())
		must(t, err)
		if want := []int64{openingBalance - 30, 0, 2*openingBalance + 30}; !slices.Equal(balances[1:4], want) || escrow != 0 {
			t.Fatalf("the balances are %v, and %d is in escrow", balances, escrow)
		}
	}
	must(t, r.sell(t.Context(), 5, transfer{"1", "2", 50}))
}

// service is the example's bank in Python.
type service struct {
	database
	t         *testing.T
	arguments []string
}

func (s *service) flags(int) []string { return s.arguments }

func (s *service) setUp(ctx context.Context, r *rig) error {
	dir := s.t.TempDir()
	token := filepath.Join(dir, "token")
	place := fmt.Sprintf("%x", web.PlaceFor(r.network.Genesis.ID, "cash/core"))
	process := exec.CommandContext(ctx, "python3", "examples/ports/service.py", filepath.Join(dir, "db"), "0", token, place)
	process.Stderr = os.Stderr
	out, err := process.StdoutPipe()
	must(s.t, errors.Join(err, os.WriteFile(token, []byte("a-token-for-this-test"), 0o600), process.Start()))
	s.t.Cleanup(func() { _ = process.Wait() }) // The context has killed it.
	address, err := bufio.NewReader(out).ReadString('\n')
	must(s.t, err)
	s.arguments = []string{"--http", address, "--token-file", token}
	deployed, err := r.deploy("core", s.arguments...)
	must(s.t, err)
	return r.openPort(ctx, &wire.Port{Name: "core", Callers: []string{registry}, Place: deployed})
}

func TestOutsideTheExampleServiceTakesPartAndKeepsTheRules(t *testing.T) {
	s := &service{t: t}
	r, ctx := rigFor(t, s), t.Context()
	const terms = `{"method": "pay", "signers": [%q], "args": {"from": %[1]q, "to": %q, "amount": 5000}}`
	must(t, r.sell(ctx, 1, transfer{buyer, "seller", 5000}))
	if err := r.sell(ctx, 2, transfer{buyer, "seller", 1}); !strings.Contains(fmt.Sprint(err), "the payer has too little") {
		t.Errorf("a second sale ends with %v", err)
	}
	must(t, r.awaitIdle(ctx))
	r.killConnectors() // A witness would take the check's holds for orphans.
	check := []string{"port", "check", fmt.Sprintf(terms, "seller", buyer), fmt.Sprintf(terms, buyer, "seller"), "--wait", "1ms"}
	if said, err := exec.Command(os.Args[0], append(check, s.arguments...)...).CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, said)
	}
	must(t, r.audit(ctx))
}

func TestOutsideTheExampleMovesATitleAndRollsOneBack(t *testing.T) {
	t.Parallel()
	bin := t.TempDir()
	if said, err := exec.Command("go", "build", "-o", bin, "./cmd/calltree").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	var said strings.Builder
	err := inSandbox(t.Context(), "examples/ports/deal.sh", &said, "PATH="+bin+":"+os.Getenv("PATH"))
	for text, times := range map[string]int{
		"alice has 1000 tokens on the chain, and 5000 cents": 1, "alice has 700 tokens on the chain, and 3000 cents": 2,
		"bob has 300 tokens on the chain, and 2000 cents": 2, `"owner":"alice"`: 2, " reconcile.": 2,
	} {
		if strings.Count(said.String(), text) != times {
			err = errors.Join(err, fmt.Errorf("it should say %q %d times", text, times))
		}
	}
	if err != nil || !strings.Contains(said.String(), "may not change hands") {
		t.Errorf("%v\n%s", err, &said)
	}
}
