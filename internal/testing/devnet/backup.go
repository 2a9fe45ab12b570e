package devnet

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/spf13/pflag"

	"harbourline.example/calltree/internal/storage"
)

// BackupFlags lets a command fill in Config.Backup.
func BackupFlags(flags *pflag.FlagSet, to *storage.Config) {
	flags.StringVar(&to.Location, "backup", "",
		"have each ledger's first observer, or else its last seat, ship its backup to this folder or S3 `address`")
	flags.StringVar(&to.CredentialsFile, "backup-credentials", "", "a `file` with the S3 access key and secret key")
	flags.StringVar(&to.KeyFile, "backup-key", "", "a `file` with the key that encrypts the backups")
}

// backupIf makes the folder for a validator that ships, and gives paths that hold from within its own.
func (n *Network) backupIf(ships bool) (to storage.Config, err error) {
	if ships {
		to = n.config.Backup
	}
	paths := []*string{&to.CredentialsFile, &to.KeyFile}
	if to.Location != "" && !storage.IsAddress(to.Location) {
		paths, err = append(paths, &to.Location), makeBackupFolder(to.Location)
	}
	for _, path := range paths {
		if *path != "" {
			absolute, failure := filepath.Abs(*path)
			*path, err = absolute, errors.Join(err, failure)
		}
	}
	return to, err
}

// makeBackupFolder also does what `validator backup-init` would, since a devnet and its backup are on one machine anyway.
// Where that refuses a bare mount point, the validators run as they would anywhere else: they ship nothing, and warn.
func makeBackupFolder(folder string) error {
	backup, err := storage.Open(storage.Config{Location: folder})
	if err = errors.Join(err, os.MkdirAll(folder, 0o700)); err != nil {
		return err
	}
	if err := backup.Mark(context.Background()); !errors.Is(err, storage.ErrUnmounted) {
		return err
	}
	return nil
}
