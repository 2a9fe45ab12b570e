package cli_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/receipt"
)

func TestWaysIn(t *testing.T) {
	_, dir := startDevnet(t)
	u := user{t, "-n " + dir}
	testKillingABatch(u, dir)
	testABatchWithFailures(u)
	testGateway(u)
	testABatchWhoseLedgerGoes(u)
}

const asAlice = "--method east/wallet.pay --as alice"

type lineOutcome struct {
	Line            int
	ID              string
	Outcome, Code   string
	Repeat, Applied bool
}

func (r result) outcomes() (lines []lineOutcome) {
	for line := range strings.Lines(r.stdout) {
		lines = append(lines, lineOutcome{})
		must(r.T, json.Unmarshal([]byte(line), &lines[len(lines)-1]))
	}
	return lines
}

func testKillingABatch(u user, dir string) {
	const payments = 2000
	before := u.balance("west", "bob")
	file := write(u.T, filepath.Join(u.TempDir(), "f.csv"), "ledger;amount\r\n"+strings.Repeat("west;3\r\n", payments))
	line := fmt.Sprintf("batch %s %s --id-prefix run --json", file, asAlice)
	output, input := io.Pipe()
	killed := startProcess(u.T, input, strings.Fields(line+" --parallel 20 -n "+dir)...)
	seen := 0
	for lines := bufio.NewScanner(output); seen < 100 && lines.Scan(); {
		seen++
	}
	must(u.T, killed.Process.Signal(syscall.SIGKILL))
	output.Close()

	outcomes, repeats := u.run("%s", line).says(fmt.Sprintf("%d committed", payments)).outcomes(), 0
	for n, o := range outcomes {
		if o.Line != n+2 || o.Outcome != "committed" || !o.Applied || n < seen && !o.Repeat {
			u.Fatalf("outcome %d is %+v", n, o)
		}
		if o.Repeat {
			repeats++
		}
	}
	if got := u.balance("west", "bob") - before; got != 3*payments || len(outcomes) != payments || repeats == payments {
		u.Errorf("bob got %d, with %d outcomes and %d repeats", got, len(outcomes), repeats)
	}
	testAPaidFileIsNotSentAgain(u, dir, line, outcomes)
}

// A ledger takes only a few repeats in each block. It would note the later expiry of any call that was sent again.
func testAPaidFileIsNotSentAgain(u user, dir, line string, paid []lineOutcome) {
	trust, err := receipt.Load(filepath.Join(dir, "genesis.pb"))
	must(u.T, err)
	key, err := identity.ReadKey(filepath.Join(dir, "members", "alice.key"))
	must(u.T, err)
	c := client.New(client.Config{Trust: trust})
	defer c.Close()
	expiries := func() (times []int64) {
		known, err := c.Statuses(u.Context(), client.Signer{Name: "alice", Key: key}, "east", "alice", paid[0].ID, paid[len(paid)-1].ID)
		must(u.T, err)
		return []int64{known[0].ExpiresMs, known[1].ExpiresMs}
	}
	before := expiries()
	u.run("%s --parallel 300", line).says(fmt.Sprintf("%d of those are repeats", len(paid)))
	if after := expiries(); !slices.Equal(before, after) {
		u.Errorf("the expiries have gone from %v to %v", before, after)
	}
}

func testABatchWithFailures(u user) {
	before, file := u.balance("west", "bob"), filepath.Join(u.TempDir(), "f.csv")
	batch := func(text, flags string) result {
		return u.try("batch %s %s %s", write(u.T, file, text), asAlice, flags)
	}
	batch("id,ledger,amount\na,west,1\nb,west,1.5", "").exits(2).says("line 3", "Nothing was sent")
	batch("id,ledger,amuont\na,west,1", "").exits(2).says("line 2", "amuont", "Nothing was sent")
	batch("id,ledger,amount,memo\na,west,1,\nb,west,1,\nc,west,1,\nd,west,,", "").exits(2).says("line 5", "missing")
	batch("id,method\na,east/wallet.steal", "").exits(2).says("line 2", "no method")
	batch("id,method\na,north/wallet.pay", "").exits(2).says("line 2", "no ledger")
	batch("id,signers\na,zed", "").exits(2).says("line 2", "no key")
	batch("id,ledger,amount\na,west,1", "--csv "+file).exits(2).says("would replace")
	batch("id,ledger,amount\na,west,1", "--check").exits(0).says(`"args":{"amount":1,"ledger":"west"}`)
	batch("id,ledger,amount\na,west,1", "--dry-run").exits(0).says("2  a  rehearsed")
	u.run("events east --as alice").says("dry run a of alice to east/wallet.pay: rejected").omits("call a of alice")

	const mixed = "id,ledger,amount,memo\na,west,1,\n=b,west,2,=1+1\na,west,1,\nc,west,4,\n"
	got := fmt.Sprint(batch(mixed, "--json --parallel 1").exits(3).says("line 3", "3 committed, 1 rejected").outcomes())
	want := "[{2 a committed  false true} {3 =b rejected unwanted false false} " +
		"{4 a committed  true true} {5 c committed  false true}]"
	if got != want {
		u.Errorf("got %s", got)
	}
	report := filepath.Join(u.TempDir(), "report.csv")
	batch(strings.Replace(mixed, "c,west,4", "c,west,8", 1), "--csv "+report).exits(6).says("line 5")
	result{T: u.T, stdout: read(u.T, report)}.
		says("2,a,committed,true,true,", "3,'=b,rejected,true,", "5,c,invalid,false,false,,id_reused")
	if got := u.balance("west", "bob") - before; got != 5 {
		u.Errorf("bob got %d", got)
	}
}

// The pipe holds the batch up once it has printed something, so the ledger goes in the middle of the file.
func testABatchWhoseLedgerGoes(u user) {
	const payments = 1000
	before := u.balance("west", "bob")
	file := write(u.T, filepath.Join(u.TempDir(), "f.csv"), "ledger,amount\n"+strings.Repeat("west,1\n", payments))
	line := fmt.Sprintf("batch %s %s --id-prefix cut --json", file, asAlice)
	output, input := io.Pipe()
	cut := startProcess(u.T, input, strings.Fields(line+" --parallel 10 --timeout 5s "+u.flags)...)
	go func() {
		<-cut.ended
		input.Close()
	}()
	reader := bufio.NewReader(output)
	_, err := reader.Peek(1)
	must(u.T, err)
	u.run("devnet kill east all")
	text, err := io.ReadAll(reader)
	must(u.T, err)
	outcomes := result{T: u.T, stdout: string(text)}.outcomes()
	if code := cut.ProcessState.ExitCode(); code != 5 || len(outcomes) != payments || outcomes[payments-1].Code != "not_sent" {
		u.Fatalf("exit code %d, with %d outcomes", code, len(outcomes))
	}
	u.run("devnet recover east")
	u.awaitHealth()
	u.run("%s", line)
	if got := u.balance("west", "bob") - before; got != payments {
		u.Errorf("bob got %d", got)
	}
}
