package validator

import (
	"errors"
	"fmt"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/validator/mark"
	"harbourline.example/calltree/wire"
)

const moveNotes = "set `notes` in validator.toml to a folder that it can write and that outlasts a reboot"

func (cfg Config) readMark(f *folder) (*mark.Mark, error) {
	if cfg.MarkFile == "" {
		return nil, nil //nolint:nilnil // A nil mark keeps nothing.
	}
	var key []byte
	if cfg.Keys.Node != nil {
		key, _ = identity.PublicKey(cfg.Keys.Node) // It was checked when it was read.
	}
	m, err := mark.Read(cfg.MarkFile, f.path(orderDir), mark.Owner{
		Ledger: fmt.Sprintf("%x/%s", cfg.Genesis.ID, cfg.nameOfLedger()), Key: key, Pair: cfg.pair(key), Founding: cfg.founding(),
	})
	if errors.Is(err, mark.ErrOtherFounding) {
		err = fmt.Errorf("%w: put that back. To found %s anew, make new keys with `validator init`, since receipts of the two "+
			"would pass for each other", err, cfg.nameOfLedger())
	}
	return m, err
}

// pair takes a founder's BLS key from the genesis, since under Ed25519 it could vote with a newer one in its folder.
func (cfg Config) pair(nodeKey []byte) []byte {
	if nodeKey == nil || cfg.Keys.BLS == nil {
		return nil
	}
	founders := cfg.Ledger.GetValidators()
	if seat := founders.Seat(nodeKey); seat >= 0 {
		return mark.Pair(nodeKey, founders.Validators[seat].BlsKey)
	}
	blsKey, _ := cfg.Keys.BLS.Public().([]byte)
	return mark.Pair(nodeKey, blsKey)
}

// errMarkedAnew restarts a replica that has taken its folder for the first that its node key has had.
var errMarkedAnew = errors.New("its node key is listed with an older BLS key, so it may have voted before this folder was made")

// checkListing is called with each set of validators before the validator may vote in it. Only the ledger knows the BLS key of
// one that joined after the genesis.
func (n *node) checkListing(set *wire.ValidatorSet) error {
	seat := set.Seat(n.self[:])
	if seat < 0 {
		return nil
	}
	lost, err := n.muster.mark.Listed(mark.Pair(n.self[:], set.Validators[seat].BlsKey))
	if lost && err == nil {
		return errMarkedAnew
	}
	return err
}

// openMark refuses a mark that would not show it if the folder were emptied or put back. It changes nothing.
func (cfg Config) openMark(f *folder) (*mark.Mark, error) {
	m, err := cfg.readMark(f)
	if m == nil {
		return nil, err
	}
	if err := m.CheckKey(); err != nil {
		return nil, err
	}
	if err := m.CheckPlace(); err != nil {
		return nil, fmt.Errorf("%w. It could not tell an old data folder from the latest: %s, and move the mark there", err, moveNotes)
	}
	if key, _ := identity.PublicKey(cfg.Keys.Node); m.PassesForUnused(cfg.Ledger.GetValidators().Seat(key) >= 0) {
		return nil, fmt.Errorf("%s is a copy from before the key was used, with which an emptied folder would pass for the "+
			"latest: delete that mark here, and from every copy of the keys", cfg.MarkFile)
	}
	return m, nil
}

// MarkLatest takes an operator's word that the folder of a stopped validator is the one on which its key last ran. It refuses
// one that is known to have been emptied or put back, and reports whether the word was needed. That is so if the mark is lost, or
// if the validator has waited in vain for a witness.
func MarkLatest(cfg Config) (needed bool, err error) {
	f, err := lockStopped(cfg.Dir)
	if err != nil {
		return false, err
	}
	defer f.close()
	m, err := cfg.openMark(f)
	if err != nil {
		return false, err
	}
	if !m.Stale() {
		return f.vouch()
	}
	if m.Found() == mark.Old {
		return false, fmt.Errorf("%s has been emptied or put back, and lacks the latest votes of %s: mount the right disk, "+
			"or run `calltree recover`", cfg.Dir, cfg.Name)
	}
	if last, _ := f.peek(); last != nil { // A state that is lost or damaged can be fetched again. The word is about the votes.
		if err := cfg.checkOwner(last); err != nil {
			return false, err
		}
	}
	_, err = f.vouch()
	return true, errors.Join(err, m.Renew())
}

// lockStopped is lockFolder for an operator's command.
func lockStopped(dir string) (*folder, error) {
	f, err := lockFolder(dir)
	if errors.Is(err, errInUse) {
		err = fmt.Errorf("%w. Stop it first", err)
	}
	return f, err
}

// newMarkedEngine makes an engine that has its mark looked at again once it has opened its log, and before it votes.
func (n *node) newMarkedEngine(config order.Config) (order.Engine, error) {
	opened := config.Opened
	config.Opened = func(final uint64) error { return errors.Join(n.muster.mark.Opened(), opened(final)) }
	config.Forgetful = n.muster.mark.Stale
	engine, err := n.newEngine(config)
	n.muster.engine.Store(&engine)
	return engine, err
}
