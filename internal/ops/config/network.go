package config

import (
	"bytes"
	"context"
	"crypto"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/protocol/genesis"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

// What a network folder holds.
const (
	GenesisFile    = "genesis.pb"
	CheckpointFile = "checkpoint.json" // the handovers seen so far, if there have been any
	MembersFolder  = "members"         // NAME.key and NAME.json for each member whose key is here
	LedgersFolder  = "ledgers"         // NAME.pb for each ledger that joined after the genesis
	OfferedFolder  = "offered"         // NAME.cut for each ledger whose cut was seen before it was accepted
)

// Network is a folder with all that a client knows about a consortium.
type Network struct {
	Dir     string
	Genesis *genesis.File
	// Joined holds the ledgers that are not in the genesis.
	Joined []*wire.LedgerGenesis
	Vault  Vault
}

// OpenNetwork reads a network folder.
func OpenNetwork(dir string) (*Network, error) {
	file, err := genesis.Load(filepath.Join(dir, GenesisFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not a network folder: it has no %s", dir, GenesisFile)
	}
	if err != nil {
		return nil, err
	}
	return surround(file, dir)
}

// visible matches the names that are not hidden. macOS puts a hidden twin beside each file that it copies to a share.
const visible = "[^.]*"

// surround reads what lies beside a genesis.
func surround(file *genesis.File, dir string) (*Network, error) {
	network := &Network{Dir: dir, Genesis: file}
	names, _ := fs.Glob(os.DirFS(dir), LedgersFolder+"/"+visible+".pb")
	for _, name := range names {
		ledger, err := genesis.LoadLedger(filepath.Join(dir, name))
		if err != nil {
			return nil, err
		}
		network.Joined = append(network.Joined, ledger)
	}
	return network, nil
}

// Key reads a member's key, or a delegate's.
func (n *Network) Key(member string) (crypto.Signer, error) {
	if err := CheckSigner(member); err != nil {
		return nil, err
	}
	path := filepath.Join(n.Dir, MembersFolder, member+".key")
	key, err := n.Vault.read(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("no key for member %q: there is no %s", member, path)
	}
	return key, err
}

// Signers names the members whose keys are in the folder.
func (n *Network) Signers() []string {
	names, _ := fs.Glob(os.DirFS(filepath.Join(n.Dir, MembersFolder)), visible+".key")
	for i, name := range names {
		names[i] = name[:len(name)-len(".key")]
	}
	return names
}

// Keys reads every member's key that is in the folder.
func (n *Network) Keys() (keys map[string]crypto.Signer, err error) {
	keys = map[string]crypto.Signer{}
	for _, name := range n.Signers() {
		if keys[name], err = n.Key(name); err != nil {
			return nil, err
		}
	}
	return keys, nil
}

// NewMember keeps a member's key in a network folder, and writes the member's public file beside it.
func NewMember(dir, name string, key Key) (member *wire.Member, publicFile string, err error) {
	member = &wire.Member{Name: name}
	if member.PublicKey, err = identity.PublicKey(key.Signer); err != nil {
		return nil, "", err
	}
	if err := genesis.CheckMember(member); err != nil {
		return nil, "", err
	}
	stem := filepath.Join(dir, MembersFolder, name)
	if err := durable.MkdirAll(filepath.Dir(stem)); err != nil {
		return nil, "", err
	}
	if err := key.write(stem + ".key"); err != nil {
		return nil, "", err
	}
	return member, stem + ".json", writeMessage(stem+".json", member)
}

// Foundings returns how each ledger began.
func (n *Network) Foundings() []*wire.LedgerGenesis {
	return slices.Concat(n.Genesis.Ledgers, n.Joined)
}

// Ledgers names the ledgers.
func (n *Network) Ledgers() (names []string) {
	for _, ledger := range n.Foundings() {
		names = append(names, ledger.Validators.Ledger)
	}
	return names
}

// Trust returns what the folder knows about the validators: the genesis, later ledgers, and the checkpoint.
func (n *Network) Trust() (*receipt.Trust, error) {
	path := filepath.Join(n.Dir, CheckpointFile)
	trust, err := receipt.Load(path)
	if errors.Is(err, fs.ErrNotExist) {
		trust, err = receipt.FromGenesis(n.Genesis.Bytes)
	}
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(trust.Consortium(), n.Genesis.ID) {
		return nil, fmt.Errorf("%s is a checkpoint of another consortium", path)
	}
	for _, ledger := range n.Joined {
		if trust.Validators(ledger.Validators.Ledger) == nil {
			err = errors.Join(err, trust.AddLedger(ledger.Validators))
		}
	}
	return trust, err
}

// Remember adds the handovers that have been seen to the folder's checkpoint, so that retired keys stay retired. Other commands
// may have saved more since this one read it, or be saving now, so the file is read again under a lock.
func (n *Network) Remember(trust *receipt.Trust) error {
	return durable.WhileLocked(context.Background(), filepath.Join(n.Dir, CheckpointFile), func() error { return n.merge(trust) })
}

func (n *Network) merge(trust *receipt.Trust) error {
	saved, err := n.Trust()
	if err != nil {
		return err
	}
	if err := saved.Merge(trust); err != nil {
		return err
	}
	checkpoint, err := saved.Checkpoint()
	if err != nil {
		return err
	}
	return durable.ReplacePublic(filepath.Join(n.Dir, CheckpointFile), checkpoint)
}

// Network returns the validator's own view of the consortium, in which its operator can act as a client.
func (v *Validator) Network() (*Network, error) {
	file, ledger, err := v.Founding()
	if err != nil {
		return nil, err
	}
	network, err := surround(file, filepath.Dir(v.Genesis))
	if err == nil && !slices.Contains(network.Ledgers(), v.Ledger) {
		network.Joined = append(network.Joined, ledger)
	}
	return network, err
}

// lineages reads the checkpoint of that view, if it has one.
func (v *Validator) lineages() ([]*wire.Lineage, error) {
	checkpoint := new(wire.Checkpoint)
	err := readMessage(filepath.Join(filepath.Dir(v.Genesis), CheckpointFile), "a checkpoint", checkpoint)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return checkpoint.Ledgers, err
}
