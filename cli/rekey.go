package cli

import (
	"bytes"
	"fmt"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/wire"
)

func (app App) proposeKey() *cobra.Command {
	return app.proposalOfMany("key LEDGER PUBLIC-FILE...",
		"Give a member a new key, and accept its old one too until that is retired",
		"key @all inst41.json --out rekey",
		func(proposal *wire.Proposal, args []string, now standing) error {
			member, err := config.ReadPublicMember(args[0], false)
			if err != nil {
				return err
			}
			switch known := now.member(member.Name); {
			case known == nil && now.barredKey(member.Name) != nil:
				return fmt.Errorf("a cut of %s has barred the key of %s, so %w; `propose member` gives it another",
					now.Ledger, member.Name, errNoChange)
			case known == nil:
				return fmt.Errorf("%s is not a member, so %w", member.Name, errNoChange)
			case bytes.Equal(known.PublicKey, member.PublicKey):
				return fmt.Errorf("%s has that key already, so %w", member.Name, errNoChange)
			case len(known.OldKey) > 0 && !known.HasKey(member.PublicKey):
				return fmt.Errorf("%s has two other keys on %s, and may be using either: retire the old one first", member.Name, now.Ledger)
			default:
				member.Auditor, member.OldKey = known.Auditor, known.PublicKey
			}
			proposal.Change = &wire.Proposal_Member{Member: member}
			return nil
		})
}

// proposeRetirement refuses ledgers that would be left with different keys, since no call could then reach them all.
func (app App) proposeRetirement() *cobra.Command {
	return app.revocation("retirement LEDGER MEMBER...", "Stop accepting the old key of a member that has moved to its new one",
		"retirement @all inst41 --out retire",
		func(proposal *wire.Proposal, args []string, now standing) error {
			known := now.member(args[0])
			retires := func(there standing) bool { return len(there.member(args[0]).GetOldKey()) > 0 }
			if known == nil { // An admission may be waiting here with the old key.
				proposal.Change = &wire.Proposal_Member{Member: &wire.Member{Name: args[0]}}
				return now.restate(fmt.Sprintf("%.80q is not a member", args[0]), retires)
			}
			for _, there := range now.named {
				if other := there.member(known.Name); other != nil && !bytes.Equal(other.PublicKey, known.PublicKey) {
					return fmt.Errorf("%s and %s do not have the same newest key for %s: enact the new key on every ledger first",
						now.Ledger, there.Ledger, known.Name)
				}
			}
			if !retires(now) {
				return fmt.Errorf("%s has no old key, so %w", known.Name, errNoChange)
			}
			member := &wire.Member{Name: known.Name, PublicKey: known.PublicKey, Auditor: known.Auditor}
			proposal.Change = &wire.Proposal_Member{Member: member}
			return nil
		})
}
