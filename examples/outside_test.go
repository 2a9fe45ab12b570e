package examples_test

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestContractsPageQuotesTheShop(t *testing.T) {
	var source string
	for _, name := range []string{"main.go", "store.go", "store_test.go"} {
		source += contents(t, filepath.Join("shop", name))
	}
	blocks := regexp.MustCompile("(?s)```go\n(.*?)```").FindAllStringSubmatch(contents(t, "../docs/contracts.md"), -1)
	if len(blocks) == 0 {
		t.Fatal("the page has no code")
	}
	for _, block := range blocks {
		if !strings.Contains(source, block[1]) {
			t.Errorf("this is not in the example:\n%s", block[1])
		}
	}
}

func TestShopRunsAsAModuleOfItsOwn(t *testing.T) {
	dir := buildOutside(t, "shop")
	shop := func(args ...string) *exec.Cmd {
		command := exec.Command(filepath.Join(dir, "shop"), args...)
		command.Dir, command.Stderr = dir, t.Output()
		command.Env = append(os.Environ(), "HOME="+dir, "XDG_CACHE_HOME="+dir, "CALLTREE_NETWORK=net")
		return command
	}
	startDevnet(t, shop("devnet", "--dir", "net"))

	for _, step := range []struct {
		args []string
		exit int
		says string
	}{
		{[]string{"call", "shop/store.buy", `{"item": "tea", "count": 3}`}, 0, `{"paid":90}`},
		{[]string{"call", "shop/store.buy", `{"item": "tea", "count": 1}`}, 3, `"insufficient"`},
		{[]string{"read", "money/bank/account/alice"}, 0, `"value":10`},
		{[]string{"read", "shop/store/stock/tea"}, 0, `"value":7`},
	} {
		command := shop(append(step.args, "--as", "alice", "--json")...)
		output, err := command.Output()
		if command.ProcessState.ExitCode() != step.exit || !strings.Contains(string(output), step.says) {
			t.Fatalf("%v: %v: %s; want exit code %d and %s", step.args, err, output, step.exit, step.says)
		}
	}
}

// buildOutside builds a copy of an example as another module. That takes our requirements, so it needs no network.
func buildOutside(t *testing.T, example string) (dir string) {
	const module = "harbourline.example/calltree"
	root, err := filepath.Abs("..")
	if err != nil {
		t.Fatal(err)
	}
	dir = t.TempDir()
	if err := os.CopyFS(dir, os.DirFS(example)); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"go.mod", "go.sum"} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(contents(t, filepath.Join(root, name))), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for _, args := range [][]string{
		{"mod", "edit", "-module", "example.com/" + example, "-require", module + "@v0.0.0", "-replace", module + "=" + root},
		{"build"},
	} {
		command := exec.Command("go", args...)
		command.Dir = dir
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("go %v: %v\n%s", args, err, output)
		}
	}
	return dir
}

func startDevnet(t *testing.T, devnet *exec.Cmd) {
	output, err := devnet.StdoutPipe()
	if err == nil {
		err = devnet.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := devnet.Process.Signal(os.Interrupt); err != nil {
			t.Error(err)
		}
		if err := devnet.Wait(); err != nil {
			t.Errorf("devnet: %v", err)
		}
	})
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if strings.Contains(lines.Text(), "validators are ready") {
			return
		}
	}
	t.Fatal("the devnet stopped before it was ready")
}

func contents(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}
