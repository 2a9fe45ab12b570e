package mark

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/store"
	"harbourline.example/calltree/wire"
)

// A farewell is a folder that is named for the count. It gets that name once it is whole.
const (
	votesDir         = "votes"
	othersDir        = "others"
	certificatesFile = "certificates"
)

// Farewell is what a validator needs, beside a state, in order to go on as if it had only been restarted.
type Farewell struct {
	// Votes is a folder for the engine, with the blocks since a checkpoint.
	Votes string
	// Certificates are of those blocks, as far as the validator had them.
	Certificates []*wire.Certificate
}

// farewells returns the owner's folder. That of the mark's first owner holds the others'.
func (m *Mark) farewells() string {
	dir := strings.TrimSuffix(m.file, ".mark") + ".farewell"
	if place := m.kept.place(m.owner.Ledger); place > 0 {
		return filepath.Join(dir, othersDir, fmt.Sprint(place))
	}
	return dir
}

func (m *Mark) dropFarewells() error {
	if _, err := os.Stat(filepath.Join(m.farewells(), othersDir)); err == nil {
		return store.Empty(m.farewells(), othersDir)
	}
	return os.RemoveAll(m.farewells())
}

// Leave writes a farewell, once the engine has stopped. A stale folder has none to give, and any earlier one stands.
func (m *Mark) Leave(certificates []*wire.Certificate, copyVotes func(dir string) error) error {
	if m == nil {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.stale.Load() {
		return nil
	}
	var kept nodepb.Shipment
	for _, certificate := range certificates {
		kept.Blocks = append(kept.Blocks, &nodepb.CertifiedBlock{Certificate: certificate})
	}
	encoded, err := proto.Marshal(&kept)
	if err = errors.Join(err, m.advance()); err != nil {
		return err
	}
	staged := filepath.Join(m.farewells(), "staging")
	if err := durable.MkdirAll(filepath.Join(staged, votesDir)); err != nil {
		return err
	}
	err = errors.Join(
		copyVotes(filepath.Join(staged, votesDir)), durable.WriteNew(filepath.Join(staged, certificatesFile), encoded, 0o600))
	if err == nil {
		err = os.Rename(staged, m.farewell())
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(staged))
	}
	return durable.SyncDir(m.farewells())
}

// Farewell returns that of the last stop, or nil if the validator has been killed or has voted since.
func (m *Mark) Farewell() (*Farewell, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.hasFarewell() {
		return nil, nil //nolint:nilnil // That is no fault.
	}
	return ReadFarewell(m.farewell())
}

// ReadFarewell reads one from its folder, whether or not it still holds.
func ReadFarewell(dir string) (*Farewell, error) {
	var kept nodepb.Shipment
	encoded, err := os.ReadFile(filepath.Join(dir, certificatesFile))
	if err = errors.Join(err, proto.Unmarshal(encoded, &kept)); err != nil || len(kept.Blocks) == 0 {
		return nil, errors.Join(fmt.Errorf("%s is damaged: move it away", dir), err)
	}
	farewell := &Farewell{Votes: filepath.Join(dir, votesDir)}
	for _, block := range kept.Blocks {
		farewell.Certificates = append(farewell.Certificates, block.Certificate)
	}
	return farewell, nil
}

func (m *Mark) farewell() string { return filepath.Join(m.farewells(), fmt.Sprint(m.count)) }

func (m *Mark) hasFarewell() bool {
	_, err := os.Stat(m.farewell())
	return err == nil && m.kept.place(m.owner.Ledger) >= 0
}
