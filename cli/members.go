package cli

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/spf13/cobra"
)

// membership is a member's keys and role, with the ledgers that know it so.
type membership struct {
	describedMember
	Ledgers []string `json:"ledgers"`
}

func (app App) memberListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "list [NAME]",
		Short:   "Show which ledgers know each member, and by which key",
		Long:    "Show which ledgers know each member, and by which key. A member whom the ledgers know differently has several lines.",
		Example: app.examples("member list", "member list inst41 --json"),
		Args:    cobra.MaximumNArgs(1),
	}
	asJSON := jsonFlag(command)
	command.RunE = app.operatorFlags(command).waits(command).run(func(ctx context.Context, s *session, args []string) error {
		ledgers, err := s.askable()
		var rows []*membership
		for _, ledger := range s.withoutGone(ctx, ledgers) {
			now, unanswered := s.standing(ctx, ledger)
			if err = errors.Join(err, unanswered); s.target.validator == "" {
				err = errors.Join(err, s.checkFolder(now.Inspection))
			}
			for _, member := range now.GetMembers() {
				if len(args) > 0 && args[0] != member.Name {
					continue
				}
				row := &membership{describedMember: memberOf(member)}
				if i := slices.IndexFunc(rows, row.same); i >= 0 {
					row = rows[i]
				} else {
					rows = append(rows, row)
				}
				row.Ledgers = append(row.Ledgers, ledger)
			}
		}
		if err != nil && len(rows) == 0 {
			return err
		}
		slices.SortStableFunc(rows, func(a, b *membership) int { return cmp.Compare(a.Name, b.Name) })
		headings := []any{"MEMBER", "KEY", "AUDITOR", "LEDGERS"}
		if slices.ContainsFunc(rows, func(m *membership) bool { return m.OldKey != "" }) {
			headings = append(headings, "OLD KEY, STILL ACCEPTED")
		}
		return errors.Join(err, printRows(s.out, *asJSON, rows, headings, func(m *membership) []any {
			return []any{m.Name, m.Key, m.Auditor, strings.Join(m.Ledgers, ","), m.OldKey}[:len(headings)]
		}))
	})
	return command
}

func (m *membership) same(other *membership) bool {
	return m.describedMember == other.describedMember
}
