package cli

import (
	"slices"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/wire"
)

func (app App) proposeMember() *cobra.Command {
	var auditor bool
	var command *cobra.Command
	command = app.revocation("member LEDGER PUBLIC-FILE...", "Admit a member, change its role, or replace its keys at once",
		"member @all newcomers/*.json --out admit",
		func(proposal *wire.Proposal, args []string, now standing) error {
			member, err := config.ReadPublicMember(args[0], auditor)
			if err != nil {
				return err
			}
			known := now.member(member.Name)
			if known == nil && now.all && now.changesElsewhere(member, command.Flags().Changed("auditor")) {
				now.note("%s is not a member, and a new key or role does not make it one", member.Name)
				return now.remove(proposal, member.Name)
			}
			if known == nil && now.barredKey(member.Name) != nil {
				now.note("a cut has barred the key of %s, and this admits it again; an auditor needs --auditor", member.Name)
			} else if known == nil {
				now.note("%s is not a member, and this admits it", member.Name)
			}
			if known.GetAuditor() && !command.Flags().Changed("auditor") {
				member.Auditor = true
				now.note("%s is an auditor, and stays one; --auditor=false would end that", member.Name)
			}
			if known != nil && (len(known.OldKey) > 0 || !known.HasKey(member.PublicKey)) {
				now.note("every other key of %s will stop working at once; `propose key` would allow an overlap", member.Name)
			}
			proposal.Change = &wire.Proposal_Member{Member: member}
			if proto.Equal(known, member) {
				return now.restate(member.Name+" has that key and role already",
					func(there standing) bool { return there.losesAccess(member) })
			}
			return nil
		})
	command.Flags().BoolVar(&auditor, "auditor", false, "let the member see every call and every key (default its present role)")
	return command
}

// changesElsewhere reports whether any ledger knows a member without this key, or without a role that was asked for. A proposal
// for every ledger then changes that, and must not also admit the member where it has been removed.
//
// Replacing a barred key is such a change. That key does not make its owner a member, since the cut may have lost a removal.
func (now standing) changesElsewhere(member *wire.Member, role bool) bool {
	return slices.ContainsFunc(now.named, func(there standing) bool {
		known := there.member(member.Name)
		if barred := there.barredKey(member.Name); barred != nil && now.barredKey(member.Name) == nil {
			return !member.HasKey(barred)
		}
		return known != nil && (!known.HasKey(member.PublicKey) || role && known.Auditor != member.Auditor)
	})
}

// barredKey is nil unless a cut has left the member with no key here.
func (now standing) barredKey(member string) []byte {
	for _, barred := range now.Cut.GetBarred() {
		if barred.Member == member {
			return barred.Key
		}
	}
	return nil
}

func (app App) proposeRemoval() *cobra.Command {
	return app.revocation("removal LEDGER MEMBER...", "Remove a member", "removal @all inst41 --out remove",
		func(proposal *wire.Proposal, args []string, now standing) error {
			return now.remove(proposal, args[0])
		})
}
