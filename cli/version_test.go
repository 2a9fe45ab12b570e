package cli

import (
	"os"
	"regexp"
	"testing"
)

func TestTheCommandThePackageAndTheChangelogHaveOneVersion(t *testing.T) {
	for path, pattern := range map[string]string{
		"../CHANGELOG.md":                     `(?m)^## (.+)$`,
		"../sdk/typescript/package.json":      `"version": "(.+)"`,
		"../sdk/typescript/package-lock.json": `"version": "(.+)"`,
		"../docs/sdk.md":                      `harbourline-calltree-(.+)\.tgz`,
	} {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		if first := regexp.MustCompile(pattern).FindSubmatch(text); first == nil || string(first[1]) != release {
			t.Errorf("%s has %q, and the command is %s", path, first, release)
		}
	}
}
