package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"harbourline.example/calltree/internal/durable"
)

// A report may be a member's only record of a rejection, which accept needs after a cut. So one that has any is not deleted until
// a later report has them all. It waits as NAME.earlier-N.csv, and accept reads it along with NAME.csv.

// removeReport removes the outcomes of an earlier run, which would pass for those of this one if it failed or was killed. Any
// other file is kept, since it may be the file of calls, whichever way that is being read. A dry run keeps real outcomes too.
func removeReport(path string, dryRun bool) error {
	info, err := os.Lstat(path)
	if path == "-" || err != nil || !info.Mode().IsRegular() {
		return nil //nolint:nilerr // If the path is unusable, that is reported when it is written.
	}
	begins, err := beginning(path)
	if len(begins) == 0 {
		return err
	}
	switch header := firstRow(begins); {
	case slices.Equal(header, dryRunColumns):
	case !slices.Equal(header, reportColumns):
		return fmt.Errorf("--csv would replace %s, which is not a file of outcomes: name another file", path)
	case dryRun:
		return fmt.Errorf("--csv would replace the real outcomes in %s with those of a dry run: name another file", path)
	}
	if rejected, err := readFileOfOutcomes(path); err == nil && len(rejected) == 0 {
		return errors.Join(os.Remove(path), durable.SyncDir(filepath.Dir(path)))
	}
	return setAside(path)
}

func splitExtension(path string) (stem, extension string) {
	extension = filepath.Ext(path)
	return strings.TrimSuffix(path, extension), extension
}

func setAside(path string) error {
	stem, extension := splitExtension(path)
	for n := 1; ; n++ {
		aside := fmt.Sprintf("%s.earlier-%d%s", stem, n, extension)
		_, err := os.Lstat(aside)
		if errors.Is(err, fs.ErrNotExist) {
			return errors.Join(os.Rename(path, aside), durable.SyncDir(filepath.Dir(path)))
		}
		if err != nil {
			return err
		}
	}
}

// earlierReports returns the paths of those that have been set aside for a report.
func earlierReports(path string) (paths []string, _ error) {
	stem, extension := splitExtension(filepath.Base(path))
	names := regexp.MustCompile("^" + regexp.QuoteMeta(strings.ToValidUTF8(stem, "\ufffd")) + `\.earlier-\d+` +
		regexp.QuoteMeta(strings.ToValidUTF8(extension, "\ufffd")) + "$")
	entries, err := os.ReadDir(filepath.Dir(path))
	for _, entry := range entries {
		if names.MatchString(entry.Name()) {
			paths = append(paths, filepath.Join(filepath.Dir(path), entry.Name()))
		}
	}
	return paths, err
}

// dropRepeatedReports removes the earlier reports whose rejections a new one has too. It keeps any that it cannot read.
func dropRepeatedReports(path string) {
	earlier, _ := earlierReports(path) // Keeping them does no harm.
	if len(earlier) == 0 {
		return
	}
	latest, _ := readFileOfOutcomes(path)
	for _, each := range earlier {
		rejected, err := readFileOfOutcomes(each)
		both := maps.Clone(latest)
		maps.Copy(both, rejected)
		if err == nil && len(rejected) > 0 && len(both) == len(latest) {
			_ = os.Remove(each)
		}
	}
}
