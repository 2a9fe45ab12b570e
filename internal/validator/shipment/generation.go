package shipment

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
)

// A validator's first shelf has its name. One that it begins beside that, since it cannot prove the last its own, is NAME.2, and
// so on. No validator has a dot in its name. It writes only to the one with the highest number.

// Name tells a shelf from the others of its ledger.
func (s Shelf) Name() string { return path.Base(s.Dir) }

// Validator is the name of the shelf's owner.
func (s Shelf) Validator() string {
	owner, _ := s.split()
	return owner
}

func (s Shelf) number() int {
	_, number := s.split()
	return number
}

func (s Shelf) split() (owner string, number int) {
	owner, suffix, _ := strings.Cut(s.Name(), ".")
	number, _ = strconv.Atoi(suffix)
	if number < 2 || suffix != strconv.Itoa(number) {
		return s.Name(), 1
	}
	return owner, number
}

func (s Shelf) at(dir string) Shelf {
	s.Dir = dir
	return s
}

func (s Shelf) next() Shelf {
	return s.at(path.Join(path.Dir(s.Dir), fmt.Sprintf("%s.%d", s.Validator(), s.number()+1)))
}

// ofOwner returns all the shelves that its owner has in the storage, the latest last.
func (s Shelf) ofOwner(ctx context.Context) (shelves []Shelf, err error) {
	folders, err := s.Storage.Folders(ctx, path.Dir(s.Dir))
	for _, folder := range folders {
		if other := s.at(folder.Name); other.Validator() == s.Validator() {
			shelves = append(shelves, other)
		}
	}
	slices.SortFunc(shelves, func(a, b Shelf) int { return a.number() - b.number() })
	return shelves, err
}

// Latest returns the shelf to which its owner ships.
func (s Shelf) Latest(ctx context.Context) (Shelf, error) {
	shelves, err := s.ofOwner(ctx)
	if len(shelves) == 0 {
		return s, err
	}
	return shelves[len(shelves)-1], err
}
