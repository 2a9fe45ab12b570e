package drive

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"
)

// losses deletes every folder of a stopped ledger, and brings it back from what its observer has shipped. That happens to a
// ledger with deals in doubt, to one that has changed its size, and to two at once. First, two ledgers lose one folder more
// than they have liars, and must heal by themselves. Nothing may be lost.
func (a *author) losses() []beat {
	const lasts = 2 * time.Second
	l := shuffled(a, ledgers...)
	loss := func(among ...string) []beat {
		return []beat{
			a.beat(0, each("stop %s all", among...)...), a.beat(0, each("stop %s observers", among...)...),
			a.beat(0, each("destroy %s", among...)...), a.beat(0, each("rebuild %s", among...)...),
			a.beat(3*lasts, each("recover %s", among...)...),
		}
	}
	return slices.Concat(
		[]beat{a.beat(0, "wipe title 0", "wipe title 1", "wipe title 4"), a.beat(3*lasts, "recover title")},
		[]beat{a.beat(0, "kill fx all"), a.beat(0, "destroy fx 2 3 5 6 8 9 10"), a.beat(4*lasts, "recover fx")},
		[]beat{a.beat(lasts, slowLinks)}, loss(l[0]),
		[]beat{{commands: []string{"delay 0", "grow " + l[1], "kill " + l[2] + " observers"}, rest: lasts, then: (*run).refresh}},
		[]beat{a.beat(2*lasts, "recover "+l[2])}, loss(l[1], l[2]),
		[]beat{a.beat(lasts, each("kill %s leader", ledgers...)...), a.beat(2*lasts, each("recover %s", ledgers...)...)}, loss(l[0]),
	)
}

func (s Setting) storage() string { return filepath.Join(s.Network, "..", "storage") }

func (s Setting) folder(validator string) string {
	return filepath.Join(s.Network, "validators", validator)
}

// folders are those of a ledger's validators, by seat.
func (r *run) folders(ledger string) (folders []string) {
	for _, validator := range r.main.Trust().Validators(ledger).Validators {
		folders = append(folders, r.folder(validator.Name))
	}
	return folders
}

// loseFolders deletes the data of a ledger's observer, and of all its validators but those in some seats.
func (r *run) loseFolders(ledger string, spared []string) (err error) {
	for seat, folder := range append(r.folders(ledger), r.folder(r.observers[ledger])) {
		if !slices.Contains(spared, strconv.Itoa(seat)) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(folder, "data")))
		}
	}
	return err
}

// recovery is the command that brings a ledger's validators back from its shipped backup.
func (r *run) recovery(ledger string) []string {
	trust := filepath.Join(r.folder(r.observers[ledger]), "public.json")
	return append([]string{"recover", "--from", r.storage(), "--trust", trust}, r.folders(ledger)...)
}

func (r *run) rebuild(ctx context.Context, ledger string) error {
	return r.command(ctx, r.recovery(ledger)...)
}
