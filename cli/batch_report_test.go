package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	check "github.com/stretchr/testify/require"
)

func TestARejectionIsKeptUntilALaterReportRepeatsIt(t *testing.T) {
	folder := t.TempDir()
	path := filepath.Join(folder, "outcomes.csv")
	for _, run := range []struct {
		first, second   string
		files, rejected int
	}{
		{"rejected", "refused", 1, 1}, {"unknown", "unknown", 2, 1}, {"unknown", "rejected", 2, 2}, {"unknown", "unknown", 3, 2},
		{"rejected", "rejected", 1, 2},
	} {
		check.NoError(t, removeReport(path, false))
		check.NoFileExists(t, path)
		report := strings.Join(reportColumns, ",") + "\n2,A," + run.first + ",,,,,,\n3,B," + run.second + ",,,,,,\n"
		check.NoError(t, os.WriteFile(path, []byte(report), 0o600))
		dropRepeatedReports(path)
		rejected, err := readRejections([]string{path})
		check.NoError(t, err)
		check.Len(t, rejected, run.rejected, run)
		files, err := os.ReadDir(folder)
		check.NoError(t, err)
		check.Len(t, files, run.files, run)
	}
}
