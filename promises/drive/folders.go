package drive

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"

	"harbourline.example/calltree/promises/record"
	"harbourline.example/calltree/wire"
)

// bystander is a ledger that runs no part of any call that commits.
const bystander = "pool"

var (
	// stopLine matches a crash, and the reasons for which docs/validator.md says that a validator stops.
	stopLine = regexp.MustCompile(`(?m)^(panic:|fatal error:|calltree: |.*state differs|.*rolled back).*`)
	// fullDisk matches the one orderly stop that a fault calls for.
	fullDisk = regexp.MustCompile(`^calltree: .*no space left`)
	identify = regexp.MustCompile(`(?m)^name = .(.*).\nledger = .(.*).$`)
)

// inspectFolders notes the validators that stopped by themselves, the keys left by those that have no seat, and who has
// stored the contract's business.
func (r *run) inspectFolders() error {
	folders, err := filepath.Glob(r.Validators)
	if err != nil {
		return err
	}
	for _, folder := range folders {
		settings, err := os.ReadFile(filepath.Join(folder, "validator.toml"))
		if err != nil {
			return err
		}
		logs := must(filepath.Glob(filepath.Join(folder, "*log")))
		if len(logs) != 1 {
			return fmt.Errorf("%s has %d logs", folder, len(logs))
		}
		log, err := os.ReadFile(logs[0])
		if err != nil {
			return err
		}
		found := identify.FindSubmatch(settings)
		name, ledger := string(found[1]), string(found[2])
		for _, line := range stopLine.FindAll(log, -1) {
			if !fullDisk.Match(line) {
				r.record.Stops = append(r.record.Stops, fmt.Sprintf("%s: %s", name, line))
			}
		}
		if !slices.ContainsFunc(r.main.Trust().Validators(ledger).Validators, func(v *wire.Validator) bool { return v.Name == name }) {
			r.record.KeptKeys = append(r.record.KeptKeys, must(filepath.Glob(filepath.Join(folder, "*.key")))...)
		} else if ledger == bystander || ledger == ledgers[0] {
			stored, err := stores(filepath.Join(folder, "data", "order"), "bank.settle")
			if err != nil {
				return err
			}
			r.expect(record.Private, name+" has stored a payment", strconv.FormatBool(stored), strconv.FormatBool(ledger != bystander))
		}
	}
	return nil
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
