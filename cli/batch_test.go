package cli_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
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
	testADryRunAnswersAsTheRealRunWould(u)
	testANameBelongsToOneRun(u)
	testAContractsCodeIsNotTakenForTheLedgers(u)
	testAnInterruptedRunEndsItsName(u)
	testReceiptsAreKept(u)
	testADryRunProvesNoDeal(u)
	testVerifyExitsByTheOutcome(u)
	testABatchWhoseLedgerGoes(u)
	testARunWhoseEndIsNotRecordedFails(u)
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
	line := fmt.Sprintf("batch %s %s --name east/alice/run --json --rows %d --sum amount=%d", file, asAlice, payments, 3*payments)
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
	u.run("%s --parallel 300 --outcomes", line).says(fmt.Sprintf("%d of those are repeats", len(paid)))
	if after := expiries(); !slices.Equal(before, after) {
		u.Errorf("the expiries have gone from %v to %v", before, after)
	}
}

func testABatchWithFailures(u user) {
	before, file := u.balance("west", "bob"), filepath.Join(u.TempDir(), "f.csv")
	files := 0
	batch := func(text, flags string) result {
		files++
		return u.try("batch %s %s --name east/alice/file-%d %s", write(u.T, file, text), asAlice, files, flags)
	}
	const one, withTotal = "--rows 1 --sum amount=1 ", "id,ledger,amount\na,west,1\nb,west,2\nc,west,3\n"
	batch(withTotal, "").exits(2).says("--rows N", "--sum NAME=X", "Nothing was sent").omits("6")
	batch(withTotal, "--rows 2 --sum amount=3").exits(2).says("Without line 4", "Nothing was sent")
	batch(withTotal, "--rows 2 --sum amount=3 --check").exits(2).says("Without line 4")
	batch(`{"id":"a"}`, "--rows 0").exits(2).says("--rows says 0")
	batch("id,ledger,amount\na,west,1\nb,west,1.5", "").exits(2).says("line 3", "Nothing was sent")
	batch("id,ledger,amuont\na,west,1", "--rows 1 --sum amuont=1").exits(2).says("line 2", "amuont", "Nothing was sent")
	batch("id,ledger,amount,memo\na,west,1,\nb,west,1,\nc,west,1,\nd,west,,\n", "--rows 4 --sum amount=3").
		exits(2).says("line 5", "missing")
	batch("id,method\na,east/wallet.steal\n", "--rows 1").exits(2).says("line 2", "no method")
	batch("id,amount,ledger\na,1,we", one).exits(2).says("line 2", `ends in "we"`, "Nothing was sent")
	batch("id,method\na,north/wallet.pay", "").exits(2).says("line 2", "no ledger")
	batch("id,signers\na,zed", "").exits(2).says("line 2", "no key")
	batch("id,ledger,amount\na,west,1", "--csv "+file).exits(2).says("would replace")
	batch("id,ledger,amount\na,west,1", one+"--contract-version 2").exits(2).says("line 2", "version 2", "Nothing was sent")
	u.try(`call east/wallet.pay {"ledger":"west","amount":1} --as alice --id=`).exits(2).says("--id", "empty")
	u.try("propose contract east wallet --version 2 --source= --out %s.p", file).exits(2).says("--source", "empty")
	batch("id,ledger,amount\na,west,1", "--check").exits(0).says(`"args":{"amount":1,"ledger":"west"}`)
	batch("id,ledger,amount\na,west,1", "--dry-run").exits(0).says("2  a  rehearsed")
	u.run("events east --as alice").says("dry run a of alice to east/wallet.pay: rejected").omits("call a of alice")

	const mixed = `{"id":"a","args":{"ledger":"west","amount":1}}

{"id":"=b","args":{"ledger":"west","amount":2,"memo":"=1+1"}}

{"id":"c","args":{"ledger":"west","amount":4}}`
	got := fmt.Sprint(batch(mixed, "--rows 3 --json --parallel 1").exits(3).says("line 3", "2 committed, 1 rejected").outcomes())
	want := "[{1 a committed  false true} {3 =b rejected unwanted false false} {5 c committed  false true}]"
	if got != want {
		u.Errorf("got %s", got)
	}
	report := filepath.Join(u.TempDir(), "report.csv")
	batch(strings.Replace(mixed, ":4", ":8", 1), "--rows 3 --csv "+report).exits(6).says("line 5")
	result{T: u.T, stdout: read(u.T, report)}.
		says("1,a,committed,true,true,", "3,'=b,rejected,true,", "5,c,invalid,false,false,,id_reused")
	user{T: u.T}.try("batch %s --name east/alice/lost --csv %s --network %s.missing", file, report, file).exits(1)
	if _, err := os.Stat(report); err == nil {
		u.Error("the earlier report has outlived a run that found no network")
	}
	batch("id,ledger,amount\na,west,x,y", "--csv "+report).exits(2)
	if _, err := os.Stat(report); err == nil {
		u.Errorf("an old report has survived a failed run")
	}
	copied := write(u.T, report, mixed)
	batch(mixed, "--csv "+copied).exits(2).says("would replace")
	if got := u.balance("west", "bob") - before; got != 5 {
		u.Errorf("bob got %d", got)
	}
}

func testADryRunAnswersAsTheRealRunWould(u user) {
	dir := u.TempDir()
	outcomes, trial := filepath.Join(dir, "outcomes.csv"), filepath.Join(dir, "trial.csv")
	batch := func(rows, flags string) result {
		return u.try("batch %s %s %s", write(u.T, filepath.Join(dir, "f.csv"), "id,ledger,amount,memo\n"+rows), asAlice, flags)
	}
	const sent = "paid,west,1,\nbad,west,1,reject:no\n"
	batch(sent+"mended,west,1,reject:no\n", "--rows 3 --sum amount=3 --name east/alice/trial --csv "+outcomes).exits(3)
	kept, before := read(u.T, outcomes), u.balance("west", "bob")
	const edited = sent + "mended,west,1,\nnew,west,1,\nnew-bad,west,1,reject:no\n"
	batch(edited, "--dry-run --csv "+outcomes).exits(2).says("real outcomes")
	batch(edited, "--dry-run").exits(6).says("paid  committed (repeat)", "new-bad  rejected (dry run)")
	for range 2 {
		batch(edited, "--dry-run --csv "+trial).exits(6)
	}
	result{T: u.T, stdout: read(u.T, trial)}.
		says("result,dry_run", "2,paid,committed,true,", "3,bad,rejected,true,", ",id_reused,", "5,new,rehearsed,", ",true\r\n")
	const rehearse = `call east/wallet.pay {"amount":%d,"ledger":"west"} --as alice --dry-run --id %s`
	u.run(rehearse, 1, "paid").says("has been used", "committed, and applied")
	u.try(rehearse, 2, "paid").exits(6)
	u.run(rehearse, 1, "new").says("would commit")
	if read(u.T, outcomes) != kept || u.balance("west", "bob") != before {
		u.Error("a dry run has changed something")
	}
}

func testAContractsCodeIsNotTakenForTheLedgers(u user) {
	file := write(u.T, filepath.Join(u.TempDir(), "f.csv"), "ledger,amount,memo\nwest,5,reject:too_old\n")
	u.try("batch %s %s --name east/alice/stale --rows 1 --sum amount=5", file, asAlice).exits(3).says("too_old")
	u.try("batch %s %s --name east/alice/stale --rows 1 --sum amount=5", file, asAlice).exits(2).says("which has ended")
	u.try(`call east/wallet.pay {"ledger":"west","amount":5,"memo":"reject:too_old"} --as alice`).exits(3).omits("To find out")
}

func testANameBelongsToOneRun(u user) {
	before, file := u.balance("west", "bob"), filepath.Join(u.TempDir(), "f.csv")
	batch := func(rows, flags string) result {
		sum := 0
		for row := range strings.FieldsSeq(rows) {
			amount, err := strconv.Atoi(strings.TrimPrefix(row, "west,"))
			must(u.T, err)
			sum += amount
		}
		figures := fmt.Sprintf("--rows %d --sum amount=%d", strings.Count(rows, "\n"), sum)
		return u.try("batch %s %s %s --name east/alice/%s", write(u.T, file, "ledger,amount\n"+rows), asAlice, figures, flags)
	}
	const march = "west,10\nwest,10\nwest,100\n"
	batch(march, "pay --dry-run").exits(0)
	batch(march, "pay").exits(0)
	batch(march, "pay").exits(2).says("which has ended", "Nothing was sent")
	for _, other := range []string{"west,10\n", "west,10\nwest,10\nwest,101\n", "west,7\n"} {
		batch(other, "pay --dry-run").exits(2).says("a file with other lines")
		batch(other, "pay").exits(2).says("a file with other lines", "Nothing was sent")
	}
	batch(march, "pay --method west/wallet.pay").exits(2).says("must be of the ledger east", "Nothing was sent")
	batch(march+"west,1000\n", "pay --outcomes").exits(2).says("a file with other lines")
	batch(march, "pay --outcomes").exits(0).says("3 committed, and 3 of those are repeats")
	if got := u.balance("west", "bob") - before; got != 120 {
		u.Errorf("bob got %d", got)
	}
}

// afterTheLastCall does something once a run's only call has ended, while a pipe holds up its outcome, which is too long for it.
// It returns the run's command and its exit code.
func afterTheLastCall(u user, label string, do func(*process)) (line string, code int) {
	file := write(u.T, filepath.Join(u.TempDir(), "f.csv"), "letter\nx\n")
	line = fmt.Sprintf("batch %s --method east/long.answer --rows 1 --name east/alice/%s --json", file, label)
	output, input, err := os.Pipe()
	must(u.T, err)
	defer output.Close()
	run := startProcess(u.T, input, strings.Fields(line+" --timeout 5s "+u.flags)...)
	input.Close()
	_, err = output.Read(make([]byte, 1))
	must(u.T, err)
	do(run)
	_, err = io.Copy(io.Discard, output)
	must(u.T, err)
	<-run.ended
	return line, run.ProcessState.ExitCode()
}

func testAnInterruptedRunEndsItsName(u user) {
	const long = "def answer(ctx, letter):\n    return letter * 65500\nmethod(answer, takes = {'letter': str}, any_member = True)\n"
	u.run("devnet deploy east %s", write(u.T, filepath.Join(u.TempDir(), "long.star"), long))
	line, code := afterTheLastCall(u, "interrupted", func(run *process) { must(u.T, run.Process.Signal(syscall.SIGTERM)) })
	if code != 0 {
		u.Errorf("exit code %d", code)
	}
	u.try("%s", line).exits(2).says("which has ended")
}

func testARunWhoseEndIsNotRecordedFails(u user) {
	// The mark may still arrive, so 4 or 5 would promise a second run that is then refused.
	if _, code := afterTheLastCall(u, "unended", func(*process) { u.run("devnet kill east all") }); code != 1 {
		u.Errorf("exit code %d", code)
	}
}

// The pipe holds the batch up once it has printed something, so the ledger goes in the middle of the file.
func testABatchWhoseLedgerGoes(u user) {
	const payments = 1000
	before := u.balance("west", "bob")
	file := write(u.T, filepath.Join(u.TempDir(), "f.csv"), "ledger,amount\n"+strings.Repeat("west,1\n", payments))
	flags := fmt.Sprintf("%s --name east/alice/cut --rows %d --sum amount=%[2]d", asAlice, payments)
	line := fmt.Sprintf("batch %s %s --json", file, flags)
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
	report := filepath.Join(u.TempDir(), "report.csv")
	u.try("batch %s %s --timeout 1s --csv %s", file, flags, report).exits(5).says("nothing was sent")
	if got := strings.Count(read(u.T, report), "not_sent"); got != payments {
		u.Errorf("a run that gave up in its check has reported %d lines", got)
	}
	testSilenceIsNoVerdict(u)
	u.awaitHealth()
	u.run("%s", line)
	if got := u.balance("west", "bob") - before; got != payments {
		u.Errorf("bob got %d", got)
	}
}
