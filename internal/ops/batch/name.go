package batch

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"harbourline.example/calltree/internal/protocol/request"
)

const (
	// labelBytes leaves room in an id for a digest and a count.
	labelBytes = 32
	sealDigits = 12
)

// Name stands for one file. An id belongs to a root ledger and a submitter, so a name fixes both for every line. Nothing can then
// move a line to where its id is unknown, whatever the ledgers have lost.
type Name struct {
	// Ledger keeps the marks that say which file has the name, and Member signs them.
	Ledger, Member string
	// Label begins the ids of the marks, and of lines that have none.
	Label string
	// Seal is a digest of the lines that have another root or submitter, if there are any. It fixes theirs.
	Seal string
}

// ParseName reads LEDGER/MEMBER/NAME, which ~SEAL may follow.
func ParseName(text string) (Name, error) {
	unsealed, seal, _ := strings.Cut(text, "~")
	ledger, rest, _ := strings.Cut(unsealed, "/")
	member, label, _ := strings.Cut(rest, "/")
	if request.CheckName("ledger", ledger) != nil || request.CheckName("member", member) != nil || label == "" {
		return Name{}, fmt.Errorf("--name %.80s must be LEDGER/MEMBER/NAME, such as cash/inst01/payroll-2027-03", text)
	}
	if len(label) > labelBytes || !request.ValidID(label) {
		return Name{}, fmt.Errorf("the last part of --name must be an id of at most %d characters", labelBytes)
	}
	return Name{ledger, member, label, seal}, nil
}

func (n Name) String() string { return strings.TrimSuffix(n.unsealed()+"~"+n.Seal, "~") }

func (n Name) unsealed() string { return n.Ledger + "/" + n.Member + "/" + n.Label }

func (n Name) home() owner { return owner{n.Ledger, n.Member} }

// ErrUnnamed means that a file which is to be sent has no name.
var ErrUnnamed = errors.New("every file needs a name, so that it cannot be paid twice")

const sameName = "A file that may have been sent must keep its name, its root and its first signer, or it would be paid again"

// underName returns the defaults with the name's member as the signer, if they have none.
func (d Defaults) underName() (Defaults, error) {
	if d.Name == (Name{}) {
		return d, nil
	}
	if len(d.Signers) == 0 {
		d.Signers = []string{d.Name.Member}
	}
	if root, _, _ := strings.Cut(d.Method, "/"); d.Method != "" && root != d.Name.Ledger {
		return d, fmt.Errorf("--method must be of the ledger %s, which --name gives.\n%s", d.Name.Ledger, sameName)
	}
	if d.Signers[0] != d.Name.Member {
		return d, fmt.Errorf("--as must begin with the member %s, which --name gives.\n%s", d.Name.Member, sameName)
	}
	return d, nil
}

// SealedName returns the file's name, with the seal that its lines need.
func (f *File) SealedName() Name {
	var away []string
	for _, line := range f.Lines {
		if line.owner() != f.name.home() {
			away = append(away, fmt.Sprint(line.owner(), line.ID))
		}
	}
	name := f.name
	name.Seal = ""
	if len(away) > 0 {
		slices.Sort(away)
		name.Seal = digestOf(away)[:sealDigits]
	}
	return name
}

// checkSeal lets a run that pays nothing leave the seal out.
func (f *File) checkSeal(pays bool) error {
	switch want := f.SealedName(); {
	case f.name == want, f.name.Seal == "" && !pays:
		return nil
	case f.name.Seal != "":
		return fmt.Errorf("%w: the seal of %s is that of a file with other lines, roots or signers.\n%s", ErrNameUsed, f.name, finishIt)
	default:
		return fmt.Errorf("some lines have another root than %s or another submitter than %s, so the name needs a seal.\n"+
			"If the file has been sent under a sealed name, give that one. Otherwise give --name %s",
			want.Ledger, want.Member, want)
	}
}
