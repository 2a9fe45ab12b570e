package devnet

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/protocol/genesis"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/internal/testing/devnet/faultproxy"
	"harbourline.example/calltree/wire"
)

// What a devnet's folder holds, besides what every network folder does.
const (
	lockFile         = "devnet.lock"
	seatsFile        = "seats.json" // for each ledger, the names of its validators by seat
	validatorsFolder = "validators"
	stateFolder      = "state"
)

type seating map[string][]string

// open loads the devnet in the folder, after founding it if the folder is empty.
func (n *Network) open() error {
	var seats seating
	err := readJSON(filepath.Join(n.Dir, seatsFile), &seats)
	if errors.Is(err, fs.ErrNotExist) {
		seats, err = n.foundOrClear()
	}
	if err != nil {
		return err
	}
	if n.folder, err = config.OpenNetwork(n.Dir); err != nil {
		return err
	}
	n.Genesis = n.folder.Genesis
	if n.Keys, err = n.folder.Keys(); err != nil {
		return err
	}
	for name, names := range seats {
		n.ledgers[name] = &ledger{seats: make([]*seated, len(names))}
		for seat, holder := range names {
			if n.ledgers[name].seats[seat], err = n.load(holder, faultproxy.Place{Ledger: name, Seat: seat}); err != nil {
				return err
			}
		}
	}
	return nil
}

// foundOrClear leaves nothing half made, so that the user can try again in the same folder.
func (n *Network) foundOrClear() (seating, error) {
	if entries, _ := os.ReadDir(n.Dir); len(entries) > 1 {
		return nil, errors.Join(
			fmt.Errorf("%s holds something other than a devnet: choose an empty folder", n.Dir), os.Remove(n.lock.Path()))
	}
	seats, err := n.found()
	if err != nil {
		for _, made := range []string{config.MembersFolder, config.GenesisFile, validatorsFolder, stateFolder} {
			err = errors.Join(err, os.RemoveAll(filepath.Join(n.Dir, made)))
		}
	}
	return seats, err
}

func (n *Network) found() (seating, error) {
	var members []*wire.Member
	for _, name := range n.config.Members {
		member, _, err := config.NewMember(n.Dir, name, config.Key{Signer: identity.GenerateKey()})
		if err != nil {
			return nil, err
		}
		member.Auditor = slices.Contains(n.config.Auditors, name)
		members = append(members, member)
	}
	ledgers := make([]*wire.LedgerGenesis, len(n.config.Ledgers))
	var founding errgroup.Group
	for i, ledger := range n.config.Ledgers {
		founding.Go(func() (err error) {
			ledgers[i], err = n.foundLedger(ledger)
			return err
		})
	}
	if err := founding.Wait(); err != nil {
		return nil, err
	}
	file, err := genesis.Assemble("devnet", members, ledgers)
	if err != nil {
		return nil, err
	}
	if err := os.WriteFile(filepath.Join(n.Dir, config.GenesisFile), file.Bytes, 0o644); err != nil {
		return nil, err
	}
	seats := seating{}
	for _, ledger := range ledgers {
		for _, validator := range ledger.Validators.Validators {
			seats[ledger.Validators.Ledger] = append(seats[ledger.Validators.Ledger], validator.Name)
		}
	}
	return seats, writeJSON(filepath.Join(n.Dir, seatsFile), seats)
}

func (n *Network) foundLedger(ledger Ledger) (founding *wire.LedgerGenesis, err error) {
	if err := request.CheckName("ledger name", ledger.Name); err != nil {
		return nil, err
	}
	founding = &wire.LedgerGenesis{
		Validators: &wire.ValidatorSet{Ledger: ledger.Name, Scheme: cmp.Or(ledger.Scheme, genesis.DefaultScheme)},
		Engine:     cmp.Or(ledger.Engine, genesis.DefaultEngine), Contracts: ledger.Contracts,
		Format: genesis.Founding(ledger.Format),
	}
	if n.config.Earlier != "" && ledger.Format == 0 {
		if founding.Format, err = newestFormatOf(n.config.Earlier); err != nil {
			return nil, err
		}
	}
	if ledger.State != nil {
		if founding.StateHash, err = writeState(filepath.Join(n.Dir, stateFile(ledger.Name)), ledger.State); err != nil {
			return nil, fmt.Errorf("the first state of %s: %w", ledger.Name, err)
		}
	}
	seats := cmp.Or(ledger.Seats, limits.DefaultSeats)
	for seat := range seats {
		backup, err := n.backupIf(seat == seats-1 && n.config.Observers == 0)
		if err != nil {
			return nil, err
		}
		host := cmp.Or(n.config.Host, loopback)
		public, err := n.create(validatorName(ledger.Name, seat), ledger.Name, host, ledger.State != nil, backup)
		if err != nil {
			return nil, err
		}
		founding.Validators.Validators = append(founding.Validators.Validators, public)
	}
	return founding, nil
}

func stateFile(ledger string) string { return filepath.Join(stateFolder, ledger+".jsonl") }

func writeState(path string, write func(io.Writer) error) ([]byte, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	hash := sha256.New()
	buffered := bufio.NewWriter(io.MultiWriter(file, hash))
	err = errors.Join(write(buffered), buffered.Flush(), file.Close())
	return hash.Sum(nil), err
}

func validatorName(ledger string, seat int) string { return fmt.Sprintf("%s-v%d", ledger, seat) }

// create makes a validator's folder, with new keys and ports.
func (n *Network) create(name, ledger, host string, hasState bool, backup storage.Config) (*wire.Validator, error) {
	settings := config.DefaultValidator()
	settings.Name, settings.Ledger = name, ledger
	settings.Genesis = filepath.Join("..", "..", config.GenesisFile)
	settings.Backup, settings.BackupCredentials, settings.BackupKey = backup.Location, backup.CredentialsFile, backup.KeyFile
	if hasState {
		settings.State = filepath.Join("..", "..", stateFile(ledger))
	}
	var peerErr, apiErr, adminErr error
	settings.PeerListen, peerErr = n.ports.Take(loopback)
	settings.APIListen, apiErr = n.ports.Take(host)
	settings.AdminListen, adminErr = n.ports.Take(loopback)
	if err := cmp.Or(peerErr, apiErr, adminErr); err != nil {
		return nil, err
	}
	key := config.Key{Signer: identity.GenerateKey()}
	return settings.Create(filepath.Join(n.Dir, validatorsFolder, name), key, settings.PeerListen, settings.APIListen)
}

// load takes charge of a validator's folder.
func (n *Network) load(name string, place faultproxy.Place) (v *seated, err error) {
	v = &seated{network: n, place: place, earlier: n.config.Earlier != "", dir: filepath.Join(n.Dir, validatorsFolder, name)}
	if v.settings, err = config.LoadValidator(v.dir); err != nil {
		return nil, err
	}
	if v.public, err = config.ReadPublicValidator(filepath.Join(v.dir, config.PublicFile)); err != nil {
		return nil, err
	}
	for _, address := range []string{v.settings.PeerListen, v.settings.APIListen, v.settings.AdminListen} {
		if err := n.ports.Retake(address); err != nil {
			return nil, err
		}
	}
	n.admit(v, place)
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.stopped {
		return nil, errors.New("the devnet has stopped")
	}
	n.all = append(n.all, v)
	return v, nil
}

// admit tells the proxy, if there is one, where a validator sits.
func (n *Network) admit(v *seated, place faultproxy.Place) {
	if n.proxy != nil {
		n.proxy.Admit(v.public.Name, v.public.PeerAddress, place)
		n.proxy.Admit(v.public.Name, v.public.ApiAddress, place)
	}
}

func readJSON(path string, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(data, value)
}

func writeJSON(path string, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, data, 0o600)
}
