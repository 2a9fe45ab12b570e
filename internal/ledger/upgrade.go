package ledger

import (
	"fmt"
	"slices"
	"strings"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/wire"
)

// From format 5 on, a ledger changes its format by a proposal. A validator of the release before cannot read that proposal, and
// passes over it as a forgery. So a block that holds one never counts as having passed its checks, and one that does not succeed
// gets no answer and uses up no number. Until one does succeed, both releases make the same headers whatever a leader proposes.
// The reason for a refusal comes from the validator that is asked, through CheckUpgrade.

func isUpgrade(decree *request.Decree) bool { return decree.GetUpgrade() != nil }

// checkUpgrade is the part of CheckUpgrade that all validators see alike.
func checkUpgrade(proposal *wire.Proposal, format uint32, enacted uint64) error {
	switch wanted := proposal.GetUpgrade().GetFormat(); {
	case proposal.Number != enacted:
		return fmt.Errorf("it is proposal %d, and the ledger's next is %d: propose it again", proposal.Number, enacted)
	case wanted <= limits.Written(format):
		return fmt.Errorf("the ledger is in format %d already", limits.Written(format))
	case wanted > limits.Format:
		return fmt.Errorf("this validator knows no format after %d", limits.Format)
	}
	return nil
}

// CheckUpgrade says why a proposal that changes the format must not be put into a block now. It is given the newest format that
// each validator is known to speak, which is 0 for one that is out of touch.
func (v *View) CheckUpgrade(proposal *wire.Proposal, speaks func(nodeKey []byte) uint32) error {
	upgrade := proposal.GetUpgrade()
	if err := checkUpgrade(proposal, v.Format, v.Enacted); err != nil {
		return err
	}
	needed := slices.Concat(v.Validators.Validators, v.Observers) // An observer may ship the only backup.
	if newcomer := v.Rotation.GetNewcomer(); newcomer != nil && !v.IsObserver(newcomer.NodeKey) {
		needed = append(needed, newcomer)
	}
	var stranded []string
	left := 0
	for _, validator := range needed {
		switch format := speaks(validator.NodeKey); {
		case format >= upgrade.Format:
		case slices.Contains(upgrade.Without, validator.Name):
			if v.Validators.Seat(validator.NodeKey) >= 0 {
				left++
			}
		case format == 0:
			stranded = append(stranded, validator.Name+", which is not running or cannot be reached")
		default:
			stranded = append(stranded, fmt.Sprintf("%s, whose binary knows only format %d", validator.Name, format))
		}
	}
	if len(stranded) > 0 {
		return fmt.Errorf("format %d would strand %s", upgrade.Format, strings.Join(stranded, "; and "))
	}
	if left > v.Validators.Faulty() {
		return fmt.Errorf("format %d would leave out %d seats, and only %d can be spared", upgrade.Format, left, v.Validators.Faulty())
	}
	return nil
}

// switchFormat comes after all that a block executes, so that every input runs in the format in which it was read.
func (l *governance) switchFormat() (switched bool) {
	if l.nextFormat == 0 {
		return false
	}
	from := l.format()
	l.version, l.nextFormat = l.nextFormat, 0
	l.takeUpDoubts(from)
	l.noteChanged(request.FormatSubject)
	for _, p := range l.peers {
		if latest := new(wire.Header); p.Latest != nil && untrusted.Unmarshal(p.Latest.Header, latest) == nil {
			p.noteFormat(latest)
		}
		// The question tells the peer of the switch, and the answer tells of the peer's.
		if !p.Expelled && !l.unheard(p) && !p.Jammed() {
			p.Ask()
		}
	}
	return true
}

func (p *peer) noteFormat(certified *wire.Header) {
	p.Format = max(p.Format, limits.Written(certified.Format()))
}
