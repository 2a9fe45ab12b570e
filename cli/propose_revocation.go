package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/wire"
)

// A ledger on which there is nothing to revoke may still have an approved proposal that nobody has enacted there. So what is
// revoked on one of the named ledgers is revoked on all of them, which voids those proposals. A name that none of them knows is
// more likely to be mistyped, and needs --void.

// revocation is proposalOfMany for a command that can take access away.
func (app App) revocation(use, short, example string, fill change) *cobra.Command {
	var void bool
	command := app.proposalOfMany(use, short, example, func(proposal *wire.Proposal, args []string, now standing) error {
		now.void = void
		return fill(proposal, args, now)
	})
	command.Flags().BoolVar(&void, "void", false,
		"propose it even if no ledger needs it, to void approved proposals about the same name")
	return command
}

// restate is for a revocation that would leave this ledger as it is, for the reason given. It returns nil if that is to be
// proposed all the same. The function says whether another ledger has anything to revoke.
func (now standing) restate(why string, needs func(standing) bool) error {
	if now.void || slices.ContainsFunc(now.named, needs) {
		now.note("%s, so this only voids earlier proposals about it", why)
		return nil
	}
	return fmt.Errorf("%s, so %w; --void would void the approved proposals about it", why, errNoChange)
}

// remove proposes a member's removal, also if only another of the named ledgers has that member.
func (now standing) remove(proposal *wire.Proposal, name string) error {
	proposal.Change = &wire.Proposal_Member{Member: &wire.Member{Name: name}}
	has := func(there standing) bool { return there.member(name) != nil }
	if has(now) {
		return nil
	}
	return now.restate(fmt.Sprintf("%.80q is not a member", name), has)
}

// losesAccess reports whether a member has a key or a role on this ledger that it is not to keep.
func (now standing) losesAccess(next *wire.Member) bool {
	known := now.member(next.Name)
	return known != nil && (!next.HasKey(known.PublicKey) || len(known.OldKey) > 0 || known.Auditor && !next.Auditor)
}
