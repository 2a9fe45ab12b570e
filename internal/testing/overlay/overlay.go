// Package overlay runs tests with a bug compiled in, to show that they catch it. No file of the project is changed.
package overlay

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// Edit replaces a text that a file has exactly once.
type Edit struct{ File, Text, Wrong string }

// Apply returns the file as it is with the edit.
func (e Edit) Apply(t *testing.T) []byte {
	t.Helper()
	source, err := os.ReadFile(e.File)
	if found := bytes.Count(source, []byte(e.Text)); err != nil || found != 1 {
		t.Fatalf("%s has %q %d times (%v): point this mutant at the code that now has the rule", e.File, e.Text, found, err)
	}
	return bytes.Replace(source, []byte(e.Text), []byte(e.Wrong), 1)
}

// Catch runs go test with the edit and these arguments, and demands that a line of its output has the wanted words. It
// returns that line.
func Catch(t *testing.T, edit Edit, want string, args ...string) (line string) {
	t.Helper()
	original, pathErr := filepath.Abs(edit.File)
	changed, overlay := filepath.Join(t.TempDir(), "mutant.go"), filepath.Join(t.TempDir(), "overlay.json")
	replacements, err := json.Marshal(map[string]any{"Replace": map[string]string{original: changed}})
	err = errors.Join(pathErr, err, os.WriteFile(changed, edit.Apply(t), 0o600), os.WriteFile(overlay, replacements, 0o600))
	if err != nil {
		t.Fatal(err)
	}
	args = slices.Concat([]string{"test", "-overlay", overlay, "-vet", "off", "-timeout", "0"}, args)
	output, _ := exec.CommandContext(t.Context(), "go", args...).CombinedOutput()
	for line := range strings.Lines(string(output)) {
		if strings.Contains(line, want) {
			t.Logf("%.900s", strings.TrimSpace(line))
			return line
		}
	}
	t.Fatalf("nothing says %q:\n%.4000s", want, output)
	return ""
}
