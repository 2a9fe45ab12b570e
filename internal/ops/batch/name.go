package batch

import (
	"errors"
	"fmt"
	"strings"

	"harbourline.example/calltree/internal/protocol/request"
)

// labelBytes leaves room in an id for a digest and a count.
const labelBytes = 32

// Name stands for one file. An id belongs to a root ledger and a submitter, so a name fixes both for every line that does not
// give its own. No flag can then move a line to where its id is unknown.
type Name struct {
	// Ledger keeps the marks that say which file has the name, and Member signs them.
	Ledger, Member string
	// Label begins the ids of the marks, and of lines that have none.
	Label string
}

// ParseName reads LEDGER/MEMBER/NAME.
func ParseName(text string) (Name, error) {
	ledger, rest, _ := strings.Cut(text, "/")
	member, label, _ := strings.Cut(rest, "/")
	if request.CheckName("ledger", ledger) != nil || request.CheckName("member", member) != nil || label == "" {
		return Name{}, fmt.Errorf("--name %.80s must be LEDGER/MEMBER/NAME, such as cash/inst01/payroll-2027-03", text)
	}
	if len(label) > labelBytes || !request.ValidID(label) {
		return Name{}, fmt.Errorf("the last part of --name must be an id of at most %d characters", labelBytes)
	}
	return Name{ledger, member, label}, nil
}

func (n Name) String() string { return n.Ledger + "/" + n.Member + "/" + n.Label }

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
