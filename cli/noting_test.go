package cli_test

import (
	"bufio"
	"os"
	"os/exec"
	"strings"
	"testing"
)

// startNoting runs a command in the background. The function that it returns waits for a line of its standard error that begins
// with some words.
func startNoting(t *testing.T, line string) func(words string) {
	command := exec.CommandContext(t.Context(), os.Args[0], strings.Fields(line)...)
	notes, err := command.StderrPipe()
	must(t, err)
	_, err = command.StdinPipe()
	must(t, err)
	must(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	lines := bufio.NewScanner(notes)
	return func(words string) {
		t.Helper()
		for lines.Scan() {
			if strings.HasPrefix(lines.Text(), words) {
				return
			}
		}
		t.Fatal("it never said", words)
	}
}
