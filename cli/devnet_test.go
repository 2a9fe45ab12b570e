package cli_test

import (
	"fmt"
	"math"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"harbourline.example/calltree/internal/ops/config"
)

func TestTreesInFlightFinishOnTheirOwnVersion(t *testing.T) {
	_, dir := startDevnet(t)
	u := user{t, "-n " + dir}
	u.run("devnet delay 200 ledgers")
	load := startLoad(t, dir, "west")
	load.await(1)

	var east struct{ Height uint64 }
	u.try("health --json").lineWith(`"ledger":"east"`).decode(&east)
	height := east.Height + 60
	u.decree("contract east wallet --height %d", height).says("wallet version 2")
	load.await(2)
	load.audit(u, "west")

	firstNew := int64(math.MaxInt64)
	for _, commit := range load.commits {
		if commit.fee == 2 {
			firstNew = min(firstNew, commit.startedMs)
		}
	}
	if slices.ContainsFunc(load.commits, func(c commit) bool { return c.fee == 1 && c.startedMs > firstNew }) {
		t.Error("a tree began on the old version after one had begun on the new")
	}
	if !slices.ContainsFunc(load.commits, func(c commit) bool { return c.fee == 1 && c.decidedMs > firstNew }) {
		t.Error("no tree was in flight across the activation")
	}
}

func TestOperatorsSeeWhatAPartitionStrands(t *testing.T) {
	_, dir := startDevnet(t)
	u := user{t, "-n " + dir}
	u.awaitHealth()
	u.run("in-doubt").says("None")

	u.run(`call west/wallet.pay {"ledger":"east","amount":1} --as alice`)
	u.run("devnet delay 200 ledgers")
	load := startLoad(t, dir, "west")
	load.await(1)
	u.run("devnet isolate east")

	var doubt struct {
		Root, Key      string
		Trees, Credits int
	}
	u.await("west/wallet", "in-doubt east --json").lineWith("west/wallet").decode(&doubt)
	if doubt.Root != "east" || doubt.Key != "west/wallet/of/bob" || doubt.Trees == 0 || doubt.Credits != doubt.Trees {
		t.Errorf("in doubt: %+v, want a credit of 1 for each tree", doubt)
	}
	u.run("holds west/wallet/of/bob").says("reservation of +1", "alice", "decision")
	var stuck heldTree
	u.run("holds west --json").lineWith("decision").decode(&stuck)
	operator := user{t, "--validator " + filepath.Join(dir, "validators", "west-v0")}
	operator.run("holds west --id %s", stuck.ID).says(stuck.Serial, "reservation of +1", "the decision of east")
	operator.run("holds west --id another").says("None").omits(stuck.Serial)
	operator.try("holds west/wallet/of/bob --id %s", stuck.ID).exits(2).says("goes with a ledger")
	checkMonitoring(t, filepath.Join(dir, "validators", "west-v0"))
	u.try("call %s --as alice --patience 0", payWest).exits(4).says("unavailable", "west")
	u.await("west: cannot reach east", "health").exits(1)
	u.run("devnet kill west 4")
	u.run("devnet split west")
	u.try("health").exits(1).says("6/7", "west-v4 (seat 4", "west: has certified no block")

	// The time of west now stands still, and its holds grow older all the same.
	var stranded struct {
		OldestMs int64 `json:"oldest_ms"`
	}
	u.run("in-doubt east --json").lineWith("west/wallet").decode(&stranded)
	u.await("west/wallet", fmt.Sprintf("in-doubt east --older-than %dms", stranded.OldestMs+1000))
	var west struct {
		Flight struct {
			OldestMs int64 `json:"oldest_hold_ms"`
		} `json:"in_flight"`
	}
	operator.try("health west --json").lineWith(`"ledger":"west"`).decode(&west)
	if west.Flight.OldestMs <= stranded.OldestMs {
		t.Errorf("a hold that was %d ms old is later %d ms old in health", stranded.OldestMs, west.Flight.OldestMs)
	}
	gateway := startGateway(u, "bob")
	for _, question := range []string{"values?key=west/wallet/of/bob", "status?ledger=west&id=a", "inbox?ledger=west",
		"listing?prefix=west/wallet/of/", "statement?key=west/wallet/of/bob", "events?ledger=west"} {
		gateway.want(gateway.get("/v1/"+question+"&timeout_ms=100", http.StatusServiceUnavailable)["error"], "refused")
	}

	u.run("devnet delay 0")
	u.run("devnet heal")
	u.run("devnet recover west")
	load.audit(u, "west")
	u.await("None", "holds west")
	u.awaitHealth()
}

func TestFaultsOfValidatorsLoseNothing(t *testing.T) {
	_, dir := startDevnet(t)
	u := user{t, "-n " + dir}
	load := startLoad(t, dir, "west")
	for _, faults := range [][]string{
		{"kill east leader", "pause west leader"},
		{"wipe east 1", "rewind west 2", "skew east 3 3600000"},
	} {
		for _, fault := range faults {
			u.run("devnet %s", fault)
		}
		u.try("health").exits(1).says("east: east-v", "west: west-v")
		load.await(1)
		u.run("devnet recover east")
		u.run("devnet recover west")
		u.awaitHealth()
	}
	load.audit(u, "west")
	u.try("devnet lie east 0 forge").exits(1).says("calltree-liar")
	u.try("devnet wipe east all").exits(2).says(`validator is "all"`)
}

func TestAKeptDevnetResumes(t *testing.T) {
	dir := t.TempDir()
	u := user{t, "-n " + dir}
	first, _ := startDevnet(t, "--dir", dir, "--direct")
	u.run("call %s --as alice --id kept", payWest)
	u.run("devnet rotate west 0")
	u.try("devnet isolate west").exits(1).says("without network faults")
	user{T: t}.try("devnet --dir %s", dir).exits(1).says("already")
	if code := first.stop(syscall.SIGINT); code != 0 {
		t.Fatalf("exit code %d after Ctrl-C", code)
	}
	u.try("devnet heal").exits(1).says("no devnet is running")

	startDevnet(t, "--dir", dir)
	u.run("status east kept --as alice").says("committed")
	u.run("call %s --as alice", payWest)
	if got := u.balance("west", "bob"); got != firstBalance+200 {
		t.Errorf("bob has %d after two payments", got)
	}
}

func TestADevnetLeavesOtherFilesAlone(t *testing.T) {
	dir := t.TempDir()
	write(t, filepath.Join(dir, "notes.txt"), "mine")
	user{T: t}.try("devnet --dir %s", dir).exits(1).says("empty folder")
	if entries, _ := os.ReadDir(dir); len(entries) != 1 {
		t.Errorf("the folder now holds %v", entries)
	}
}

func TestDevnetsRunSideBySideAndLeaveNoValidatorBehind(t *testing.T) {
	crashing, crashingDir := startDevnet(t, "--ledgers", "solo", "--dir", t.TempDir())
	stopping, stoppingDir := startDevnet(t, "--ledgers", "solo")
	var addresses []string
	for _, dir := range []string{crashingDir, stoppingDir} {
		u := user{t, "-n " + dir}
		u.awaitHealth()
		u.run("devnet pause solo 5")
		network, err := config.OpenNetwork(dir)
		must(t, err)
		for _, validator := range network.Genesis.Ledger("solo").Validators.Validators {
			addresses = append(addresses, validator.ApiAddress)
		}
	}
	crashing.stop(syscall.SIGKILL)
	stopping.stop(syscall.SIGINT)
	if _, err := os.Stat(stoppingDir); err == nil {
		t.Errorf("%s is still there", stoppingDir)
	}
	for deadline := time.Now().Add(patience); len(addresses) > 0; {
		if listener, err := net.Listen("tcp", addresses[0]); err == nil {
			listener.Close()
			addresses = addresses[1:]
		} else if time.Sleep(10 * time.Millisecond); time.Now().After(deadline) {
			t.Fatalf("a validator is left: %v", err)
		}
	}
}
