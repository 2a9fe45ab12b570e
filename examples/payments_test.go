package examples_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// office runs calltree and the Python programs in one folder, against one devnet.
type office struct {
	*testing.T
	dir string
}

func (o office) must(err error) {
	o.Helper()
	if err != nil {
		o.Fatal(err)
	}
}

func (o office) command(program string, args ...string) *exec.Cmd {
	command := exec.Command(program, args...)
	command.Dir, command.Stderr = o.dir, o.Output()
	command.Env = append(os.Environ(), "HOME="+o.dir, "XDG_CACHE_HOME="+o.dir, "CALLTREE_NETWORK=net")
	return command
}

func (o office) calltree(line string) *exec.Cmd {
	return o.command(filepath.Join(o.dir, "calltree"), strings.Fields(line)...)
}

// python leaves out every installed package, and writes no compiled files.
func (o office) python(program string, args ...string) *exec.Cmd {
	path, err := filepath.Abs(filepath.Join("payments", program))
	o.must(err)
	return o.command("python3", append([]string{"-S", "-B", path}, args...)...)
}

func (o office) run(command *exec.Cmd) string {
	o.Helper()
	output, err := command.Output()
	if err != nil {
		o.Fatalf("%v: %v\n%s", command.Args, err, output)
	}
	return string(output)
}

// start returns a command's output, and kills the command when the test ends.
func (o office) start(command *exec.Cmd) *bufio.Scanner {
	output, err := command.StdoutPipe()
	o.must(err)
	o.must(command.Start())
	o.Cleanup(func() { kill(command) })
	return bufio.NewScanner(output)
}

func kill(command *exec.Cmd) {
	_ = command.Process.Kill() // It may have ended.
	_ = command.Wait()
}

// gateway serves a member from a folder that has no other key. It returns the address and the token's file.
func (o office) gateway(member string) (process *exec.Cmd, access []string) {
	o.must(os.MkdirAll(filepath.Join(o.dir, member, "members"), 0o700))
	for _, name := range []string{"genesis.pb", "members/" + member + ".key"} {
		o.must(os.WriteFile(filepath.Join(o.dir, member, name), []byte(contents(o.T, filepath.Join(o.dir, "net", name))), 0o600))
	}
	process = o.calltree("gateway --listen 127.0.0.1:0 --network " + member)
	for lines := o.start(process); len(access) < 2; access = append(access, strings.Fields(lines.Text())[1]) {
		if !lines.Scan() {
			o.Fatal("the gateway did not start")
		}
	}
	return process, access
}

func (o office) balance(key string) (balance int64) {
	o.must(json.Unmarshal([]byte(o.run(o.calltree("read cash/bank/balance/"+key))), &balance))
	return balance
}

func TestPythonPaysAFileOnceAndThePayeeReconcilesDespiteFaults(t *testing.T) {
	o := office{t, t.TempDir()}
	o.run(exec.Command("go", "build", "-pgo=off", "-o", o.dir, "../cmd/..."))
	startDevnet(t, o.calltree("devnet --dir net --direct --accounts 120 --cargoes 10"))

	// Half of the outcomes are more than a pipe holds, so the payer cannot finish before it is killed.
	const payments = 2200
	file, total := "id,payer,payee,amount,currency\r\n", int64(0)
	for n := range int64(payments) {
		amount := 1 + n*n%9973
		file, total = file+fmt.Sprintf("INV-%060d,inst01:0,inst02:%d,%d,USD\r\n", n, 1+n%3*40, amount), total+amount
	}
	o.must(os.WriteFile(filepath.Join(o.dir, "payments.csv"), []byte(file), 0o600))
	before := o.balance("inst01:0/USD")
	_, payee := o.gateway("inst02")
	o.run(o.python("reconcile.py", append(payee, "books.db")...))

	// Seat 0 leads, so clients are drawn to a liar.
	o.run(o.calltree("devnet lie cash 0 mislead"))
	o.run(o.calltree("devnet lie cash 1 mislead"))
	o.run(o.calltree("health cash --wait 2m"))
	gateway, payer := o.gateway("inst01")
	paying := o.python("pay.py", append(payer, "payments.csv")...)
	for lines, paid := o.start(paying), 0; paid < payments/2; paid++ {
		if !lines.Scan() {
			t.Fatal("the payer stopped by itself")
		}
	}
	kill(paying)
	kill(gateway)
	o.run(o.calltree("devnet kill cash 2"))
	half := o.run(o.python("reconcile.py", append(payee, "books.db")...))
	if strings.Contains(half, fmt.Sprint(payments, " changes")) {
		t.Fatalf("the payer was killed too late: %s", half)
	}

	_, payer = o.gateway("inst01")
	if outcomes := o.run(o.python("pay.py", append(payer, "payments.csv")...)); strings.Count(outcomes, " committed") != payments {
		t.Errorf("the second run gave:\n%s", outcomes)
	}
	want := fmt.Sprintf("Reconciled %d changes, for %d in all.\n", payments, total)
	if got := o.run(o.python("reconcile.py", append(payee, "books.db", "payments.csv")...)); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
	if paid := before - o.balance("inst01:0/USD"); paid != total {
		t.Errorf("the payer has paid %d, want %d", paid, total)
	}

	// An account that is opened and paid between two runs has its payment booked.
	o.run(o.calltree(`call cash/bank.open_account {"account":"inst02:9000"} --as inst02`))
	const toNewAccount = `{"payer":"inst01:0","payee":"inst02:9000","amount":7,"currency":"USD"}`
	o.run(o.calltree("call cash/bank.transfer " + toNewAccount + " --as inst01 --id NEW"))
	file += "NEW,inst01:0,inst02:9000,7,USD\r\n"
	o.must(os.WriteFile(filepath.Join(o.dir, "payments.csv"), []byte(file), 0o600))
	o.run(o.python("reconcile.py", append(payee, "books.db", "payments.csv")...))

	// The reconciliation would have noticed one cent.
	o.must(os.WriteFile(filepath.Join(o.dir, "other.csv"), []byte(strings.Replace(file, ",1,USD", ",2,USD", 1)), 0o600))
	if err := o.python("reconcile.py", append(payee, "books.db", "other.csv")...).Run(); err == nil {
		t.Error("the books agree with another file too")
	}
}
