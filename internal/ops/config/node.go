package config

import (
	"errors"
	"io"
	"log/slog"
	"path/filepath"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contract/script"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/comet"
	"harbourline.example/calltree/internal/order/simplex"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/certify/blskey"
	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/internal/validator/mark"
)

var engines = map[string]order.Factory{"comet": comet.New, "simplex": simplex.New}

// Node reads the files that the settings name, and returns all that a validator needs to run. It logs JSON lines.
func (v *Validator) Node(contracts []contract.Definition, log io.Writer) (validator.Config, error) {
	config, err := v.NodeWithoutKeys(contracts, log)
	keys, keysErr := v.keysLeft()
	config.Keys = keys
	return config, errors.Join(err, keysErr)
}

// NodeWithoutKeys is Node for the commands that only read a validator's data, which may have outlived its keys.
func (v *Validator) NodeWithoutKeys(contracts []contract.Definition, log io.Writer) (validator.Config, error) {
	file, ledger, foundingErr := v.Founding()
	backup, backupErr := v.openBackup()
	return validator.Config{
		Name: v.Name, Dir: v.Data, Genesis: file, Ledger: ledger, StateFile: v.State,
		EraseKeys: v.EraseKeys, EpochFile: v.notesStem() + ".epoch", MarkFile: v.MarkFile(),
		PeerListen: v.PeerListen, APIListen: v.APIListen, AdminListen: v.AdminListen, Proxy: v.Proxy, Lineages: v.lineages,
		PrivateLines: v.PrivateLines,
		Contracts:    contracts, Compile: script.Compile, Engines: engines, Backup: backup,
		Threads:    int(v.Threads),
		CacheBytes: int64(v.CacheMiB) << 20, LogBytes: int64(v.BlockLogMiB) << 20, ArchiveBytes: int64(v.ArchiveMiB) << 20,
		LocalHistoryBytes: int64(v.LocalHistoryMiB) << 20,
		Log:               slog.New(slog.NewJSONHandler(log, &slog.HandlerOptions{Level: v.LogLevel})),
	}, errors.Join(foundingErr, blame("backup", backupErr))
}

// notesStem begins the path of each file that the validator writes about its key.
func (v *Validator) notesStem() string {
	if v.Notes == "" {
		return v.NodeKey
	}
	return filepath.Join(v.Notes, filepath.Base(v.NodeKey))
}

// MarkFile is the path of the validator's mark.
func (v *Validator) MarkFile() string { return mark.Beside(v.notesStem()) }

// Storage says where the validator's backup is.
func (v *Validator) Storage() storage.Config {
	return storage.Config{Location: v.Backup, CredentialsFile: v.BackupCredentials, KeyFile: v.BackupKey}
}

func (v *Validator) openBackup() (none *storage.Storage, err error) {
	if v.Backup == "" {
		return none, nil
	}
	backup, err := storage.Open(v.Storage())
	if err == nil && v.LocalHistoryMiB != 0 && backup.WriteOnly() {
		return none, errors.New("local_history_mib needs the secret key in backup_key, since history is read from the backup")
	}
	return backup, err
}

// keysLeft is Keys, but for those that a leaver has erased. It will erase whatever else is in their files, so it must be able
// to tell whose that is.
func (v *Validator) keysLeft() (keys certify.Keys, err error) {
	if !validator.Retired(v.Data) {
		return v.Keys()
	}
	if !erased(v.NodeKey) {
		if keys.Node, err = v.Vault.read(v.NodeKey); err != nil {
			return keys, blame("node_key", err)
		}
	}
	if !erased(v.BLSKey) {
		keys.BLS, err = blskey.Read(v.BLSKey)
	}
	return keys, blame("bls_key", err)
}

// EraseKeys overwrites and removes the validator's private keys, if it still has them.
func (v *Validator) EraseKeys() error {
	return errors.Join(v.Vault.erase(v.NodeKey), v.Vault.erase(v.BLSKey))
}
