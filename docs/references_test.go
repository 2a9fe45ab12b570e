package docs

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestGuaranteesNameTestsThatExist(t *testing.T) {
	var tests []byte
	err := filepath.WalkDir("..", func(path string, _ fs.DirEntry, err error) error {
		if err == nil && strings.HasSuffix(path, "_test.go") {
			var source []byte
			source, err = os.ReadFile(path)
			tests = append(tests, source...)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	page, err := os.ReadFile("guarantees.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range regexp.MustCompile(`Test[A-Z]\w+`).FindAllString(string(page), -1) {
		if !bytes.Contains(tests, []byte("func "+name+"(")) {
			t.Errorf("there is no %s", name)
		}
	}
}

var (
	link = regexp.MustCompile(`\]\(([^):#]+)[)#]`)
	// A path in code style, from the top of the repository.
	sourcePath = regexp.MustCompile("`((?:client|cmd|deploy|docs|examples|internal|receipt|tools)/[\\w./@-]+)`")
)

func TestPagesNameFilesThatExist(t *testing.T) {
	pages, _ := filepath.Glob("*.md") // The pattern is well formed.
	for _, name := range append(pages, "../README.md") {
		page, err := os.ReadFile(name)
		if err != nil {
			t.Fatal(err)
		}
		prose := codeBlock.ReplaceAllString(string(page), "")
		for pattern, base := range map[*regexp.Regexp]string{link: filepath.Dir(name), sourcePath: ".."} {
			for _, match := range pattern.FindAllStringSubmatch(prose, -1) {
				if _, err := os.Stat(filepath.Join(base, match[1])); err != nil {
					t.Errorf("%s: %v", name, err)
				}
			}
		}
	}
}
