package config

import (
	"crypto"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/genesis"
	"harbourline.example/calltree/internal/request"
	"harbourline.example/calltree/wire"
)

// What a network folder holds.
const (
	GenesisFile   = "genesis.pb"
	MembersFolder = "members" // NAME.key and NAME.json for each member whose key is here
	LedgersFolder = "ledgers" // NAME.pb for each ledger that joined after the genesis
)

// Network is a folder with all that a client knows about a consortium.
type Network struct {
	Dir     string
	Genesis *genesis.File
	// Joined holds the ledgers that are not in the genesis.
	Joined []*wire.LedgerGenesis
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
	network := &Network{Dir: dir, Genesis: file}
	names, _ := fs.Glob(os.DirFS(dir), LedgersFolder+"/*.pb")
	for _, name := range names {
		ledger, err := genesis.LoadLedger(filepath.Join(dir, name))
		if err != nil {
			return nil, err
		}
		network.Joined = append(network.Joined, ledger)
	}
	return network, nil
}

// Key reads a member's key.
func (n *Network) Key(member string) (crypto.Signer, error) {
	if err := request.CheckName("member name", member); err != nil {
		return nil, err
	}
	path := filepath.Join(n.Dir, MembersFolder, member+".key")
	key, err := identity.ReadKey(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("no key for member %q: there is no %s", member, path)
	}
	return key, err
}

// Signers names the members whose keys are in the folder.
func (n *Network) Signers() []string {
	names, _ := fs.Glob(os.DirFS(filepath.Join(n.Dir, MembersFolder)), "*.key")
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
func NewMember(dir, name string, key crypto.Signer) (member *wire.Member, publicFile string, err error) {
	member = &wire.Member{Name: name}
	if member.PublicKey, err = identity.PublicKey(key); err != nil {
		return nil, "", err
	}
	if err := genesis.CheckMember(member); err != nil {
		return nil, "", err
	}
	stem := filepath.Join(dir, MembersFolder, name)
	if err := os.MkdirAll(filepath.Dir(stem), 0o700); err != nil {
		return nil, "", err
	}
	if err := identity.WriteKey(stem+".key", key); err != nil {
		return nil, "", err
	}
	return member, stem + ".json", WriteMessage(stem+".json", member)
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
