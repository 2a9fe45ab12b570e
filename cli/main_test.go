package cli_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"harbourline.example/calltree/cli"
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/testing/devnet"
)

// patience bounds every wait. It is far longer than anything should take.
const patience = 2 * time.Minute

// TestMain lets the test binary stand in for a user's own program, which devnets and tests start as a process.
func TestMain(m *testing.M) {
	const asProgram = "CALLTREE_TEST_AS_PROGRAM"
	if os.Getenv(asProgram) != "" {
		if os.Args[1] != devnet.ChildCommand {
			go exitWithTheTest()
		}
		useNameServer()
		cli.Main(wallets)
	}
	home, err := os.MkdirTemp("", "calltree-cli-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(home)
	for name, value := range map[string]string{
		asProgram: "1", "HOME": home, "XDG_CACHE_HOME": "", "XDG_CONFIG_HOME": "", "CALLTREE_NETWORK": "", "CALLTREE_PROFILE": "",
	} {
		os.Setenv(name, value)
	}
	m.Run()
}

// exitWithTheTest keeps a test that times out from leaving its processes behind.
func exitWithTheTest() {
	_, _ = io.Copy(io.Discard, os.Stdin)
	os.Exit(1)
}

var wallets = cli.App{
	Name:      "wallets",
	Contracts: []contract.Definition{wallet(1), wallet(2)},
	OpenKey:   openSealedKey,
	Devnet: func() (cli.Layout, error) {
		layout := cli.Layout{Members: []string{"alice", "bob", "auditor"}, Auditors: []string{"auditor"}}
		for _, name := range []string{"east", "west"} {
			layout.Ledgers = append(layout.Ledgers, cli.Ledger{Name: name, Contracts: []string{"wallet"}, State: func(w io.Writer) error {
				_, err := io.WriteString(w, firstState(name))
				return err
			}})
		}
		return layout, nil
	},
}

// sealedKey stands for a key in an HSM: it can sign and be destroyed, but has no type that could be exported.
type sealedKey struct {
	crypto.Signer
	path string
}

func (k sealedKey) Destroy() error { return os.Remove(k.path) }

func openSealedKey(path string) (crypto.Signer, error) {
	key, err := identity.ReadKey(path)
	return sealedKey{key, path}, err
}

const firstBalance = 1_000_000

func firstState(ledger string) string {
	return fmt.Sprintf(`{"key":"%[1]s/wallet/of/alice","value":%[2]d}
{"key":"%[1]s/wallet/of/bob","value":%[2]d}
{"key":"%[1]s/wallet/of/fees","value":0}
`, ledger, firstBalance)
}

type payment struct {
	Ledger string `json:"ledger"`
	Amount int64  `json:"amount"`
	Memo   string `json:"memo,omitempty"`
}

type paid struct {
	Fee int64 `json:"fee"`
}

// wallet pays from the submitter to bob on another ledger. Its fee is its version, and is taken before the call and
// booked after it, so the books balance only if one version does both.
func wallet(version uint32) contract.Definition {
	const balances = contract.Balances("of/")
	fee := int64(version)
	pay := func(ctx contract.Context, p payment) (paid, error) {
		balances.Debit(ctx, ctx.Submitter(), p.Amount+fee)
		contract.Remote[payment, struct{}](p.Ledger+"/wallet.receive").Call(ctx, p)
		balances.Credit(ctx, "fees", fee)
		return paid{fee}, nil
	}
	receive := func(ctx contract.Context, p payment) (struct{}, error) {
		if code, ok := strings.CutPrefix(p.Memo, "reject:"); ok {
			ctx.Reject(code, "as was asked")
		}
		if p.Memo != "" {
			ctx.Reject("unwanted", "no memos, such as %s", p.Memo)
		}
		balances.Credit(ctx, "bob", p.Amount)
		ctx.Emit("received", p.Amount)
		return struct{}{}, nil
	}
	return contract.Definition{Name: "wallet", Version: version, Program: contract.Native{
		Methods: map[string]contract.Handler{
			"pay":     contract.Func(pay, contract.AnyMember),
			"receive": contract.Func(receive, contract.CalledBy("east/wallet", "west/wallet")),
		},
		Readable: func(member, key string) bool { return key == "of/"+member },
	}}
}

// user runs commands in this process. A command line is split at spaces.
type user struct {
	*testing.T
	// flags are added to every command.
	flags string
}

type result struct {
	*testing.T
	line, stdout, stderr string
	code                 int
}

func (u user) try(format string, args ...any) result { return u.tryWithin(patience, format, args...) }

func (u user) tryWithin(limit time.Duration, format string, args ...any) result {
	ctx, cancel := context.WithTimeout(u.Context(), limit)
	defer cancel()
	line := fmt.Sprintf(format, args...) + " " + u.flags
	var stdout, stderr bytes.Buffer
	code := cli.Run(ctx, wallets, strings.Fields(line), &stdout, &stderr)
	return result{u.T, line, stdout.String(), stderr.String(), code}
}

func (u user) run(format string, args ...any) result {
	u.Helper()
	return u.try(format, args...).exits(0)
}

// await repeats a command until it says something.
func (u user) await(text, line string) result {
	u.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
		if r := u.try("%s", line); strings.Contains(r.stdout+r.stderr, text) || time.Now().After(deadline) {
			return r.says(text)
		}
	}
}

// awaitHealth returns when every validator is ready and every link is up.
func (u user) awaitHealth() {
	u.Helper()
	u.run("health --wait %v", patience/2)
}

func (r result) exits(code int) result {
	r.Helper()
	if r.code != code {
		r.Fatalf("%s\nexit code %d, want %d\n%s%s", r.line, r.code, code, r.stdout, r.stderr)
	}
	return r
}

func (r result) says(texts ...string) result {
	r.Helper()
	for _, text := range texts {
		if !strings.Contains(r.stdout+r.stderr, text) {
			r.Fatalf("%s\ndoes not say %q:\n%s%s", r.line, text, r.stdout, r.stderr)
		}
	}
	return r
}

func (r result) omits(text string) {
	r.Helper()
	if strings.Contains(r.stdout+r.stderr, text) {
		r.Fatalf("%s\nsays %q:\n%s%s", r.line, text, r.stdout, r.stderr)
	}
}

// lineWith keeps only the first line of output that has some text.
func (r result) lineWith(text string) result {
	r.Helper()
	lines := strings.Split(r.says(text).stdout, "\n")
	r.stdout = lines[slices.IndexFunc(lines, func(line string) bool { return strings.Contains(line, text) })]
	return r
}

func (r result) decode(value any) {
	r.Helper()
	if err := json.Unmarshal([]byte(r.stdout), value); err != nil {
		r.Fatalf("%s\n%v:\n%s", r.line, err, r.stdout)
	}
}

// process is the program, running by itself until the test ends.
type process struct {
	*exec.Cmd
	log   bytes.Buffer
	ended chan struct{}
}

func startProcess(t *testing.T, stdout io.Writer, args ...string) *process {
	t.Helper()
	return startProgram(t, os.Args[0], stdout, args...)
}

func startProgram(t *testing.T, program string, stdout io.Writer, args ...string) *process {
	t.Helper()
	p := &process{Cmd: exec.Command(program, args...), ended: make(chan struct{})}
	p.Stdout, p.Stderr, p.Env = stdout, &p.log, append(os.Environ(), "GOMAXPROCS=2")
	_, err := p.StdinPipe()
	must(t, err)
	must(t, p.Start())
	go func() {
		_ = p.Wait()
		close(p.ended)
	}()
	t.Cleanup(func() {
		if p.stop(syscall.SIGTERM); t.Failed() {
			t.Logf("%v: %s", args, p.log.Bytes()[max(0, p.log.Len()-3000):])
		}
	})
	return p
}

func (p *process) hasEnded() bool {
	select {
	case <-p.ended:
		return true
	default:
		return false
	}
}

func (p *process) stop(signal os.Signal) (exitCode int) {
	_ = p.Process.Signal(signal) // It may have ended.
	<-p.ended
	return p.ProcessState.ExitCode()
}

// startDevnet returns the devnet's process, and its folder.
func startDevnet(t *testing.T, flags ...string) (p *process, dir string) {
	t.Helper()
	output, input := io.Pipe()
	p = startProcess(t, input, append([]string{"devnet"}, flags...)...)
	go func() {
		<-p.ended
		input.Close()
	}()
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if folder, ok := strings.CutPrefix(lines.Text(), "Folder"); ok {
			dir = strings.TrimSpace(folder)
		}
		if strings.Contains(lines.Text(), "validators are ready") {
			go func() { _, _ = io.Copy(io.Discard, output) }()
			return p, dir
		}
	}
	t.Fatal("the devnet did not start")
	return nil, ""
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func write(t *testing.T, path, text string) string {
	t.Helper()
	must(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func read(t *testing.T, path string) string {
	t.Helper()
	data, err := os.ReadFile(path)
	must(t, err)
	return string(data)
}
