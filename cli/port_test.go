package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestASecretInAnAddressIsNeitherTakenOpenlyNorShown(t *testing.T) {
	file := filepath.Join(t.TempDir(), "address")
	if err := os.WriteFile(file, []byte("postgres://bank:sesame@127.0.0.1:1/core?sslmode=sesame\r\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for flag, want := range map[string]string{
		"--postgres=postgres://bank:sesame@127.0.0.1:1/core":     "has a password",
		"--postgres=postgres://bank:ses%ame@127.0.0.1:1/core":    "has a password",
		"--postgres=postgres://127.0.0.1:1/core?password=sesame": "has a password",
		"--postgres=host=127.0.0.1 port=1 password = sesame":     "has a password",
		"--http=http://bank:sesame@127.0.0.1:1":                  "has a password",
		"--postgres=file:" + file:                                "a setting that is wrong",
		"--http=env:CALLTREE_NO_SUCH_VARIABLE":                   "gives no address",
	} {
		var said strings.Builder
		code := Run(t.Context(), App{Name: "calltree"}, []string{"port", "check", "{}", "{}", flag}, &said, &said)
		if code == 0 || !strings.Contains(said.String(), want) || strings.Contains(said.String(), "ame@") ||
			strings.Contains(said.String(), "sesame") {
			t.Errorf("%s: exit code %d: %s", flag, code, &said)
		}
	}
}
