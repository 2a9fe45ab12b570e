package docs

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

func goIn(t *testing.T, dir, setting string, args ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), "go", args...)
	command.Dir, command.Env = dir, append(os.Environ(), setting)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("go %v: %v\n%s", args, err, output)
	}
}

func TestClientsAndContractTestsNeedNoCCompiler(t *testing.T) {
	goIn(t, "..", "CGO_ENABLED=0", "build", "./client", "./receipt", "./contracttest")
}

func TestAProgramInTheTutorialsWorkspaceCanImportCLI(t *testing.T) {
	checkout, err := filepath.Abs("..")
	if err != nil {
		t.Fatal(err)
	}
	const program = "package main\nimport \"harbourline.example/calltree/cli\"\nfunc main() { cli.Main(cli.App{}) }\n"
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "main.go"), []byte(program), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, args := range [][]string{{"mod", "init", "sale"}, {"work", "init", ".", checkout}, {"build"}} {
		goIn(t, dir, "GOWORK=", args...)
	}
}
