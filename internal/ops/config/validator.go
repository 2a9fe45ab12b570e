package config

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"

	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/certify/blskey"
	"harbourline.example/calltree/internal/protocol/genesis"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/internal/validator/mark"
	"harbourline.example/calltree/wire"
)

// What a validator's folder holds, besides its keys and data.
const (
	ValidatorFile = "validator.toml"
	PublicFile    = "public.json"
)

// Validator is one validator's settings. In the file, paths are relative to the file.
type Validator struct {
	// Site is only for Create, which puts it in the public file. From then on the ledger has it.
	Site string `toml:"-"`

	Name   string `toml:"name"`
	Ledger string `toml:"ledger"`

	Genesis       string `toml:"genesis" comment:"The consortium's genesis. Paths are relative to this file."`
	LedgerGenesis string `toml:"ledger_genesis" comment:"Only for a ledger that joined later: its own genesis."`
	State         string `toml:"state" comment:"The ledger's first state, if its genesis names one."`
	Data          string `toml:"data" comment:"The validator's own folder, on a disk that honours syncs."`
	NodeKey       string `toml:"node_key"`
	BLSKey        string `toml:"bls_key"`
	Notes         string `toml:"notes,omitempty" comment:"The folder for the key's mark and other notes, if not the key's own."`

	PeerListen  string `toml:"peer_listen" comment:"For other validators."`
	APIListen   string `toml:"api_listen" comment:"For clients."`
	AdminListen string `toml:"admin_listen" comment:"Metrics, health and profiles, for anyone who can reach it."`
	Proxy       string `toml:"proxy" comment:"A SOCKS5 proxy through which to dial other validators."`

	PrivateLines []netip.Prefix `toml:"private_lines,omitempty" comment:"Private networks on which other ledgers may be dialled."`

	CacheMiB    uint32 `toml:"cache_mib" comment:"Memory for the state's cache. For this and the next, 0 is the default."`
	BlockLogMiB uint32 `toml:"block_log_mib" comment:"Disk for old blocks, from which other validators catch up."`
	ArchiveMiB  uint32 `toml:"archive_mib" comment:"Outcomes and events past this are deleted, oldest first. 0 keeps all."`
	Threads     uint32 `toml:"threads,omitempty" comment:"Threads that execute every block, up to 64. 0 chooses by the load."`

	Backup            string `toml:"backup,omitempty" comment:"A folder or an S3 address, to which it ships its backup."`
	BackupCredentials string `toml:"backup_credentials,omitempty" comment:"A file with the S3 access key and secret key."`
	BackupKey         string `toml:"backup_key,omitempty" comment:"A file with the age key that encrypts the backup."`
	LocalHistoryMiB   uint32 `toml:"local_history_mib,omitempty" comment:"History past this is kept only in the backup."`

	LogLevel slog.Level `toml:"log_level" comment:"DEBUG, INFO, WARN or ERROR."`

	Vault Vault `toml:"-"`
}

// DefaultValidator has the settings that a file may leave out.
func DefaultValidator() *Validator {
	return &Validator{Genesis: GenesisFile, Data: "data", NodeKey: "node.key", BLSKey: "bls.key"}
}

// LoadValidator reads and checks a validator's settings, from the file or from the folder that holds it.
func LoadValidator(path string) (*Validator, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		path = filepath.Join(path, ValidatorFile)
	}
	v := DefaultValidator()
	if err := ReadTOML(path, v); err != nil {
		return nil, err
	}
	if err := v.check(); err != nil {
		return nil, blame(path, err)
	}
	Resolve(path, &v.Genesis, &v.LedgerGenesis, &v.State, &v.Data, &v.NodeKey, &v.BLSKey, &v.Notes,
		&v.BackupCredentials, &v.BackupKey)
	if inside, err := filepath.Rel(v.Data, v.Notes); v.Notes != "" && err == nil && filepath.IsLocal(inside) {
		return nil, blame(path, errors.New("notes: must be outside data, or the mark would be lost and put back with that"))
	}
	if !storage.IsAddress(v.Backup) {
		Resolve(path, &v.Backup)
	}
	return v, nil
}

func (v *Validator) check() error {
	return errors.Join(
		request.CheckName("name", v.Name),
		request.CheckName("ledger", v.Ledger),
		blame("genesis", present(v.Genesis)),
		blame("data", present(v.Data)),
		blame("node_key", present(v.NodeKey)),
		blame("bls_key", present(v.BLSKey)),
		blame("peer_listen", errors.Join(present(v.PeerListen), optionalAddress(v.PeerListen))),
		blame("api_listen", errors.Join(present(v.APIListen), optionalAddress(v.APIListen))),
		blame("admin_listen", optionalAddress(v.AdminListen)),
		blame("proxy", optionalAddress(v.Proxy)),
		blame("local_history_mib", v.checkLocalHistory()),
	)
}

func (v *Validator) checkLocalHistory() error {
	switch {
	case v.LocalHistoryMiB == 0:
	case v.Backup == "":
		return errors.New("needs backup, which is where older history goes")
	case v.ArchiveMiB != 0:
		return errors.New("keeps older history in the backup, and archive_mib deletes it: set only one of them")
	}
	return nil
}

func present(value string) error {
	if value == "" {
		return errors.New("must be given")
	}
	return nil
}

func optionalAddress(address string) error {
	if address == "" {
		return nil
	}
	_, err := genesis.SplitAddress(address)
	return err
}

// Create fills a folder with a node key, a new BLS key, these settings, and the public file of a validator that
// others reach at the given addresses. Unless the settings say otherwise, it listens on their ports.
func (v *Validator) Create(dir string, node Key, peerAddress, apiAddress string) (*wire.Validator, error) {
	if v.Site != "" && !request.ValidName(v.Site) {
		return nil, request.CheckName(siteField, v.Site)
	}
	bls := blskey.Generate()
	public, err := bls.Validator(v.Name, node.Signer)
	if err != nil {
		return nil, err
	}
	public.PeerAddress, public.ApiAddress = peerAddress, apiAddress
	if err := errors.Join(genesis.CheckValidator(public), certify.NewVerifier().Validator(public)); err != nil {
		return nil, err
	}
	if v.PeerListen == "" {
		v.PeerListen, v.APIListen = listenFor(peerAddress), listenFor(apiAddress)
	}
	if err := v.check(); err != nil {
		return nil, err
	}
	if _, err := os.Stat(filepath.Join(dir, ValidatorFile)); err == nil {
		return nil, fmt.Errorf("%s holds a validator already", dir)
	}
	if err := durable.MkdirAll(dir); err != nil {
		return nil, err
	}
	if err := errors.Join(node.write(filepath.Join(dir, v.NodeKey)), bls.Write(filepath.Join(dir, v.BLSKey))); err != nil {
		return nil, err
	}
	if err := mark.Unused(mark.Beside(filepath.Join(dir, v.NodeKey)), mark.Pair(public.NodeKey, public.BlsKey)); err != nil {
		return nil, err
	}
	return public, errors.Join(WriteTOML(filepath.Join(dir, ValidatorFile), v),
		writePublicValidator(filepath.Join(dir, PublicFile), public, v.Site))
}

// listenFor takes every interface, since a public address is often not one of the machine's own. Loopback stays private.
func listenFor(address string) string {
	host, port, _ := net.SplitHostPort(address)
	if host == "localhost" || net.ParseIP(host).IsLoopback() {
		return address
	}
	return ":" + port
}

// Keys reads the validator's private keys.
func (v *Validator) Keys() (certify.Keys, error) {
	node, nodeErr := v.Vault.read(v.NodeKey)
	bls, blsErr := blskey.Read(v.BLSKey)
	return certify.Keys{Node: node, BLS: bls}, errors.Join(blame("node_key", nodeErr), blame("bls_key", blsErr))
}

// Founding reads the consortium's genesis, and finds how the validator's ledger begins.
func (v *Validator) Founding() (*genesis.File, *wire.LedgerGenesis, error) {
	file, err := genesis.Load(v.Genesis)
	if err != nil {
		return nil, nil, blame("genesis", err)
	}
	ledger := file.Ledger(v.Ledger)
	switch {
	case ledger == nil && v.LedgerGenesis == "":
		return nil, nil, fmt.Errorf("ledger: %q is not in the genesis; if it joined later, set ledger_genesis", v.Ledger)
	case ledger != nil && v.LedgerGenesis != "":
		return nil, nil, fmt.Errorf("ledger_genesis: must be empty, since %q is in the consortium's genesis", v.Ledger)
	case ledger != nil:
		return file, ledger, nil
	}
	if ledger, err = genesis.LoadLedger(v.LedgerGenesis); err != nil {
		return nil, nil, blame("ledger_genesis", err)
	}
	if ledger.Validators.Ledger != v.Ledger {
		return nil, nil, fmt.Errorf("ledger_genesis: founds %q, not %q", ledger.Validators.Ledger, v.Ledger)
	}
	return file, ledger, blame("ledger_genesis", file.CheckNames(ledger))
}
