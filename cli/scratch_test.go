package cli

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sync/errgroup"
)

func TestCommandsThatStartTogetherKeepTheirScratchFolders(t *testing.T) {
	parent := t.TempDir()
	var commands errgroup.Group
	commands.SetLimit(8)
	for range 2000 {
		commands.Go(func() error {
			dir, release, err := takeScratch(parent)
			if err != nil {
				return err
			}
			defer release()
			return os.WriteFile(filepath.Join(dir, "backup"), nil, 0o600)
		})
	}
	if err := commands.Wait(); err != nil {
		t.Error(err)
	}
}
