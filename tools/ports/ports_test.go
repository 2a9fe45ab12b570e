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

func TestOutsideLostCommitsAreASplitAndStopThePort(t *testing.T) {
	db := new(database)
	r, ctx := rigFor(t, db), t.Context()
	data := db.server.Data()
	whileDown := func(script string) {
		must(t, r.awaitIdle(ctx))
		must(t, errors.Join(db.server.Crash(), exec.Command("sh", "-ec", script, data).Run(), db.server.Start()))
	}
	must(t, r.sell(ctx, 1, transfer{"1", "2", 10}))
	whileDown(`cp -a "$0" "$0.old"`)
	must(t, errors.Join(r.sell(ctx, 2, transfer{"1", "2", 20}), r.sell(ctx, 3, transfer{"1", "2", 30})))
	whileDown(`rm -r "$0"; mv "$0.old" "$0"`)

	awaitStop := func(want wire.PortStop) {
		must(t, eventually(ctx, func() error {
			status, _, err := r.client.OpenOrders(ctx, r.signer(auditor), r.portName())
			if status.GetStop() != want {
				return fmt.Errorf("the port's status is %v", status)
			}
			return err
		}))
	}
	awaitStop(wire.PortStop_PORT_STOP_BOOKS_DIFFER)
	r.retry = time.Millisecond
	if err := r.sell(ctx, 4, transfer{"1", "2", 40}); !errors.Is(err, client.ErrRefused) {
		t.Errorf("a sale through the stopped port ends with %v", err)
	}
	said, err := r.command([]string{"audit", r.portName(), "--json"}, db.flags(0)...).Output()
	var audit struct {
		Lost     string
		Findings []struct{ Kind, Text string }
	}
	must(t, json.Unmarshal(said, &audit))
	if err == nil || !strings.Contains(fmt.Sprint(audit.Findings), "split the outside system has lost commits: it lacks 2 ") {
		t.Fatalf("the audit says %s, and ends with %v", said, err)
	}

	proposal := filepath.Join(t.TempDir(), "repair.proposal")
	for _, args := range [][]string{
		{"propose", "port-repair", cash, "core", "--lost", audit.Lost, "--out"}, {"devnet", "approve"}, {"enact"},
	} {
		_, err := r.says(append(args, proposal)...)
		must(t, err)
	}
	awaitStop(wire.PortStop_PORT_STOP_UNSPECIFIED)
	r.retry = time.Minute
	must(t, r.sell(ctx, 5, transfer{"1", "2", 50}))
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
