package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"harbourline.example/calltree/internal/scenario/bench"
	"harbourline.example/calltree/internal/scenario/workload"
)

const asProgram = "CALLTREE_TEST_AS_PROGRAM"

// TestMain lets the test binary stand in for calltree, which the tests and their devnets start as a process.
func TestMain(m *testing.M) {
	if os.Getenv(asProgram) != "" {
		main()
	}
	m.Run()
}

// shell runs commands in one folder.
type shell struct {
	*testing.T
	dir string
}

func newShell(t *testing.T) shell { return shell{t, t.TempDir()} }

func (s shell) command(line string) *exec.Cmd {
	program, err := os.Executable()
	s.must(err)
	command := exec.CommandContext(s.Context(), program, strings.Fields(line)...)
	command.Dir, command.Env = s.dir, append(os.Environ(), asProgram+"=1", "HOME="+s.dir, "XDG_CACHE_HOME=")
	return command
}

func (s shell) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s shell) write(name, text string) {
	s.Helper()
	s.must(os.WriteFile(filepath.Join(s.dir, name), []byte(text), 0o600))
}

// run returns what a command printed, once it has exited with this code and said these things.
func (s shell) run(line string, exit int, says ...string) string {
	s.Helper()
	var stdout, stderr bytes.Buffer
	command := s.command(line)
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); command.ProcessState.ExitCode() != exit {
		s.Errorf("%s: %v\n%s%s", line, err, &stdout, &stderr)
	}
	for _, want := range says {
		if !strings.Contains(stdout.String()+stderr.String(), want) {
			s.Errorf("%s did not say %q:\n%s%s", line, want, &stdout, &stderr)
		}
	}
	return stdout.String()
}

func TestDemo(t *testing.T) {
	newShell(t).run("demo", 0,
		"│     └─ fx/desk.convert", `"cost":943000`, "owner inst03:42", "Rolled back everywhere: insufficient", "Audit       passed")
}

func TestBenchAppliesFaultsToItsOwnNetwork(t *testing.T) {
	s := newShell(t)
	s.write("w", s.run("workload --rate 20 --duration 1s --accounts 50", 0)+
		`{"at_ms":1000,"fault":"kill","ledger":"cash","validator":3}
		{"at_ms":1000,"id":"nowhere","call":"moon/base.land","signers":["inst01","inst01"],"args":{}}
		{"at_ms":1000,"id":"nothing","read":"cash/vault/gold"}
		{"at_ms":1000,"id":"nonsense","call":"land","signers":["inst01"],"args":{}}`)
	var report bench.Report
	s.must(json.Unmarshal([]byte(s.run("bench --workload w --json", 0)), &report))
	if report.Committed == 0 || report.Calls["other"].Rejected != 2 || len(report.Phases) != 2 || report.Usage.Validators != 42 {
		t.Errorf("got %+v and %+v", report.Figures, report.Usage)
	}
}

func TestBenchRunsFollowersUnderOtherLimits(t *testing.T) {
	s := newShell(t)
	s.run("bench --rate 20 --duration 1s --accounts 50 --uuids 0.5 --followers 1 --limits locks_per_root:5000", 0,
		"Followers   40 were given", "Limits      locks_per_root:5000", "Audit       passed")
	s.run("bench --rate 1 --limits lock:5", 1, "unknown field: lock")
}

// startDevnet runs a network in the folder net, for the workload in the file w.
func (s shell) startDevnet() {
	s.write("w", s.run("workload --rate 20 --duration 1s --accounts 50", 0))
	devnet := s.command("devnet --workload w --dir net --direct")
	devnet.Cancel = func() error { return devnet.Process.Signal(os.Interrupt) }
	said, err := devnet.StdoutPipe()
	s.must(err)
	s.must(devnet.Start())
	s.Cleanup(func() { _ = devnet.Wait() })
	for lines := bufio.NewScanner(said); !strings.Contains(lines.Text(), "are ready"); {
		if !lines.Scan() {
			s.Fatal("the devnet ended")
		}
	}
}

func TestTheStateIsReadAfterARestartAndARotation(t *testing.T) {
	s := newShell(t)
	s.startDevnet()
	text, err := os.ReadFile(filepath.Join(s.dir, "w"))
	s.must(err)
	w, err := workload.Read("w", bytes.NewReader(text), bytes.NewReader(text))
	s.must(err)
	network, err := bench.Open(filepath.Join(s.dir, "net"), w.Genesis)
	s.must(err)
	defer network.Close()
	s.run("devnet kill cash all --network net", 0)
	s.run("devnet recover cash --network net", 0)
	s.run("devnet rotate cash 3 --network net", 0)
	s.must(network.Export(t.Context(), filepath.Join(s.dir, "state")))
}

func TestTwoDriversShareANetwork(t *testing.T) {
	s := newShell(t)
	s.startDevnet()

	s.run("bench --network net --rate 20 --duration 1s --accounts 60", 1, "not in the workload's first state")
	drive := "bench --workload w --network net --start " + time.Now().Add(8*time.Second).Format(time.RFC3339)
	other := s.command(drive + " --share 2/2 --history h2")
	s.must(other.Start())
	s.run(drive+" --share 1/2 --history h1", 0, "not yet")
	s.must(other.Wait())
	s.run("audit --workload w --network net --state s h1 h2", 0, "Audit       passed")
	s.run("audit --workload w h1 h2", 0, "The final state was not checked")
	s.run("audit --workload w --state s h1", 1, "VIOLATION   dropped", "VIOLATION   wrong final state")
	s.run("bench --workload w --network net", 1, "not in the workload's first state")
}

func TestMistakesAreNamedBeforeAnythingStarts(t *testing.T) {
	s := newShell(t)
	s.write("bad", `{"genesis":{"accounts":1,"cargoes":1}}`+"\n"+`{"at_ms":0,"fault":"flood"}`)
	s.run("bench --workload bad", 1, "bad, line 2")
	s.run("bench --workload bad --rate 5", 2, "rate")
	s.run("bench --rate -5", 1, "the rate is -5")
	s.run("bench --name isolate:moon --rate 1", 1, `ledger is "moon"`)
	s.run("bench --share 3/2", 1, "--share")
	s.run("bench --rate 1 --dir .", 1, "not empty")
	s.run("bench --name kill --rate 1 --network net", 1, "only to a devnet")
	s.run("workload --name slowest --rate 5 --duration 1s", 0, `"ms":2000`, `"deadline_ms":60000`)
	s.run("workload --rate 0 --first-state pool", 0, `{"key":"pool/fund/funds/main","value":1000000000000000}`)
}
