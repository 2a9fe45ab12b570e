package drive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"harbourline.example/calltree/internal/scenario/canvass"
	"harbourline.example/calltree/tools/promises/record"
)

// bystander is a ledger that runs no part of any call that commits.
const bystander = "pool"

var (
	// stopLine matches a crash, and the reasons for which docs/validator.md says that a validator stops.
	stopLine = regexp.MustCompile(`(?m)^(panic:|fatal error:|calltree: |.*state differs|.*rolled back).*`)
	// fullDisk matches the one orderly stop that a fault calls for.
	fullDisk = regexp.MustCompile(`^calltree: .*no space left`)
	business = regexp.MustCompile(`inst\d\d|mark/|register/|balance/`)
	// witnessLabel matches the one place where docs/monitoring.md has a metric name a member.
	witnessLabel = regexp.MustCompile(`witness="(` + strings.Join(witnesses, "|") + `)"`)
)

func (r *run) inspectFolders(ctx context.Context) error {
	folders, err := filepath.Glob(r.Validators)
	for _, folder := range folders {
		err = errors.Join(err, r.inspectFolder(ctx, folder))
	}
	return err
}

// inspectFolder notes whether a validator stopped by itself, kept its keys after it left, or has or shows others' business.
func (r *run) inspectFolder(ctx context.Context, folder string) error {
	settings, err := os.ReadFile(filepath.Join(folder, "validator.toml"))
	if err != nil {
		return err
	}
	field := func(name string) string {
		return string(regexp.MustCompile(`(?m)^` + name + ` = .(.*).$`).FindSubmatch(settings)[1])
	}
	name, ledger := field("name"), field("ledger")
	if err := r.noteStops(name, folder); err != nil {
		return err
	}
	if !seated(r.main.Trust().Validators(ledger), name) && name != r.observers[ledger] {
		r.record.KeptKeys = append(r.record.KeptKeys, must(filepath.Glob(filepath.Join(folder, "*.key")))...)
		return nil
	}
	if admin := field("admin_listen"); admin != "" {
		var metrics bytes.Buffer
		if err := canvass.Download(ctx, "http://"+admin+"/metrics", &metrics); err != nil {
			return err
		}
		shown := business.FindString(witnessLabel.ReplaceAllString(metrics.String(), ""))
		r.expect(record.Private, "business in the metrics of "+name, shown, "")
	}
	// Every payment is settled on the cash ledger, which shows that the search works.
	if want, known := map[string]bool{bystander: false, "cash": true}[ledger]; known {
		stored, err := stores(filepath.Join(folder, "data", "order"), "bank.settle")
		r.expect(record.Private, name+" has stored a payment", strconv.FormatBool(stored), strconv.FormatBool(want))
		return err
	}
	return nil
}

func (r *run) noteStops(name, folder string) error {
	logs := must(filepath.Glob(filepath.Join(folder, "*log")))
	if len(logs) != 1 {
		return fmt.Errorf("%s has %d logs", folder, len(logs))
	}
	log, err := os.ReadFile(logs[0])
	for _, line := range stopLine.FindAll(log, -1) {
		if !fullDisk.Match(line) {
			r.record.Stops = append(r.record.Stops, fmt.Sprintf("%s: %s", name, line))
		}
	}
	return err
}

func stores(folder, text string) (found bool, err error) {
	err = eachFile(folder, func(_ string, content []byte) error {
		found = found || bytes.Contains(content, []byte(text))
		return nil
	})
	return found, err
}

// damage flips a bit in the middle of every file.
func damage(folder string) error {
	return eachFile(folder, func(path string, content []byte) error {
		content[len(content)/2] ^= 1
		return os.WriteFile(path, content, 0o600)
	})
}

// eachFile passes over empty files.
func eachFile(folder string, visit func(path string, content []byte) error) error {
	return filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		if err != nil || len(content) == 0 {
			return err
		}
		return visit(path, content)
	})
}
