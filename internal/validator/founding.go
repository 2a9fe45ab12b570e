package validator

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/protocol/rule"
)

// foundingFile holds the digest of the genesis with which a later ledger's data was begun.
// The consortium's id does not cover that.
const foundingFile = "founding"

// founding returns the digest of a later ledger's own genesis, or nil for a founder.
func (cfg Config) founding() []byte {
	if cfg.Genesis.Ledger(cfg.Ledger.GetValidators().GetLedger()) != nil {
		return nil
	}
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(cfg.Ledger)
	if err != nil {
		panic(err) // It was read from those bytes.
	}
	digest := sha256.Sum256(encoded)
	return digest[:]
}

// shelvedUnder tells this ledger's backups from those of any other of its name, whose heights and epochs mean something else.
func (cfg Config) shelvedUnder() []byte {
	if founding := cfg.founding(); founding != nil && rule.ShelvesByFounding.In(cfg.Ledger.GetFormat()) {
		return founding
	}
	return cfg.Genesis.ID
}

// checkFounding refuses a state that was begun with another genesis.
func (f *folder) checkFounding(founding []byte) error {
	present, err := f.hasState()
	if err != nil || !present {
		return err
	}
	noted, err := os.ReadFile(f.path(foundingFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil && !bytes.Equal(noted, founding) {
		err = fmt.Errorf("%s was begun with another ledger_genesis: put that back, or empty the folder if it was wrong. "+
			"If the ledger has run on that, it can be founded anew only with new keys", f.dir)
	}
	return err
}

func (f *folder) noteFounding(founding []byte) error {
	if err := f.checkFounding(founding); err != nil || founding == nil {
		return err
	}
	return durable.Replace(f.path(foundingFile), founding, 0o600)
}
