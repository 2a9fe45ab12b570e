package docs

import (
	"bytes"
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestThePageOnTestingNamesTestsThatExist(t *testing.T) {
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
	page, err := os.ReadFile("design/testing.md")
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
	// A link to a heading, whose page is left out if it is the same one.
	deepLink    = regexp.MustCompile(`\]\(([^):#]*)#([^)]+)\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuation = regexp.MustCompile(`[^\w -]`)
	// A path in code style, from the top of the repository.
	sourcePath = regexp.MustCompile("`((?:client|cmd|deploy|docs|examples|internal|receipt|tools)/[\\w./@-]+)`")
)

var (
	manual = []string{"*.md", "docs/*.md", "docs/design/*.md"}
	top    = flag.String("manual", "..", "the folder that has the README, such as an unpacked release")
)

// pages returns the text of each page outside its code blocks, by its path.
func pages(t *testing.T, patterns ...string) map[string]string {
	prose := map[string]string{}
	for _, pattern := range patterns {
		names, _ := filepath.Glob(filepath.Join(*top, pattern)) // The pattern is well formed.
		for _, name := range names {
			page, err := os.ReadFile(name)
			if err != nil {
				t.Fatal(err)
			}
			prose[name] = codeBlock.ReplaceAllString(string(page), "")
		}
	}
	return prose
}

func TestPagesLinkToFilesThatExist(t *testing.T) { filesExist(t, link, filepath.Dir) }

func TestPagesNameFilesThatExist(t *testing.T) {
	filesExist(t, sourcePath, func(string) string { return *top })
}

func filesExist(t *testing.T, pattern *regexp.Regexp, base func(page string) string) {
	found := 0
	for name, prose := range pages(t, manual...) {
		for _, match := range pattern.FindAllStringSubmatch(prose, -1) {
			found++
			if _, err := os.Stat(filepath.Join(base(name), match[1])); err != nil {
				t.Errorf("%s: %v", name, err)
			}
		}
	}
	if found == 0 {
		t.Errorf("no page in %s has a path", *top)
	}
}

func TestPagesLinkToHeadingsThatExist(t *testing.T) {
	anchors := map[string]bool{}
	for name, prose := range pages(t, "*.md", "*/*.md", "*/*/*.md") {
		for _, match := range heading.FindAllStringSubmatch(prose, -1) {
			words := punctuation.ReplaceAllString(strings.ToLower(match[1]), "")
			anchors[name+"#"+strings.ReplaceAll(words, " ", "-")] = true
		}
	}
	for name, prose := range pages(t, manual...) {
		for _, match := range deepLink.FindAllStringSubmatch(prose, -1) {
			target := name
			if match[1] != "" {
				target = filepath.Join(filepath.Dir(name), match[1])
			}
			if !anchors[target+"#"+match[2]] {
				t.Errorf("%s: %s has no heading %s", name, target, match[2])
			}
		}
	}
}
