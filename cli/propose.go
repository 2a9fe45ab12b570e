package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/ops/govern"
	"harbourline.example/calltree/internal/ops/watch"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/released"
	"harbourline.example/calltree/wire"
)

// change fills in what a proposal changes, given the arguments after the ledger.
type change func(proposal *wire.Proposal, args []string, now standing) error

// errNoChange is how a change says that a ledger is as it should be already.
var errNoChange = errors.New("there is nothing to change")

// standing is a ledger as it is now, with the session that asked it.
type standing struct {
	*wire.Inspection
	session *session
	ctx     context.Context
	// named are all the ledgers that the proposal is for, and all says that they were named as every ledger.
	named []standing
	all   bool
	// void asks for a revocation even where there is nothing to revoke.
	void bool
}

func (now standing) member(name string) *wire.Member {
	if i := slices.IndexFunc(now.Members, func(member *wire.Member) bool { return member.Name == name }); i >= 0 {
		return now.Members[i]
	}
	return nil
}

func (now standing) peer(name string) (*wire.PeerState, error) {
	if i := slices.IndexFunc(now.Peers, func(peer *wire.PeerState) bool { return peer.Ledger == name }); i >= 0 {
		return now.Peers[i], nil
	}
	return nil, usageError("%.80q is not a peer of %s", name, now.Ledger)
}

// checkFolder refuses to speak of every ledger if this one trades with a ledger that the network folder does not know.
func (s *session) checkFolder(charters ...*wire.Inspection) error {
	lacking := map[string]error{}
	for _, charter := range charters {
		maps.Copy(lacking, watch.Lacking(charter, s.Trust().Ledgers()))
	}
	var errs []error
	for _, ledger := range slices.Sorted(maps.Keys(lacking)) {
		errs = append(errs, lacking[ledger])
	}
	return errors.Join(errs...)
}

func (now standing) note(format string, args ...any) {
	now.session.remarks.add(now.Ledger, fmt.Sprintf(format, args...))
}

// everyLedger is no valid name, so no ledger has it.
const everyLedger = "@all"

const severalLedgersHelp = `LEDGER may also be a list, such as cash,title, or ` + everyLedger + `.
Then --out is a new folder, with a proposal for each ledger that needs the change.
The commands review, approve and enact take that folder.`

func (app App) proposeCommand() *cobra.Command {
	command := group("propose", "Write a change to a ledger as a file, for a quorum of its validators to approve",
		app.proposeRotation(), app.proposeNewSeat(), app.proposeLostSeat(), app.proposeSameSeats(),
		app.proposeScheme(), app.proposeMember(), app.proposeKey(), app.proposeRetirement(),
		app.proposeRemoval(), app.proposeLedger(), app.proposeExpulsion(), app.proposeCut(), app.proposeReconciled(),
		app.proposeReopening(), app.proposeSettlement(),
		app.proposeObserver(), app.proposeDismissal(), app.proposeSites(), app.proposeTogether(),
		app.proposeLimits(), app.proposeFormat(), app.proposeContract(), app.proposePort(), app.proposePortRepair(),
		app.proposeTimers())
	command.Long = command.Short + ".\n\n" + severalLedgersHelp
	command.Example = app.examples(
		"propose member cash inst41.json --out admit.proposal",
		"approve admit.proposal --validator /srv/calltree/cash    # at a quorum of operators'",
		"enact admit.proposal")
	return command
}

func (app App) proposal(use, short, example string, arguments int, fill change) *cobra.Command {
	return app.proposalFor(nil, use, short, example, arguments, fill)
}

// concern returns those of the named ledgers that a change is for, given the arguments after them.
type concern func(ctx context.Context, s *session, ledgers, args []string) []string

func (app App) proposalFor(concerns concern, use, short, example string, arguments int, fill change) *cobra.Command {
	var out string
	command := &cobra.Command{
		Use: use, Short: short, Long: short + ".\n\n" + severalLedgersHelp,
		Example: app.examples("propose " + example), Args: cobra.ExactArgs(1 + arguments),
	}
	command.Flags().StringVarP(&out, "out", "o", "", "the `file` to write, or the folder for several ledgers")
	require(command, "out")
	lifetime := command.Flags().Duration("open-for", govern.DefaultLifetime, "how long the proposal can be enacted")
	asJSON := jsonFlag(command)
	command.RunE = app.operatorFlags(command).waits(command).run(func(ctx context.Context, s *session, args []string) error {
		if most := limits.ProposalLifetimeMs*time.Millisecond - 24*time.Hour; *lifetime <= 0 || *lifetime > most {
			return usageError("--open-for is %v, and must be more than 0 and at most %v", *lifetime, most)
		}
		ledgers, all := slices.Compact(slices.Sorted(strings.SplitSeq(args[0], ","))), args[0] == everyLedger
		if all {
			ledgers = s.withoutGone(ctx, s.Trust().Ledgers())
		}
		several, inFolder := len(ledgers) > 1, args[0] != ledgers[0]
		if concerns != nil {
			ledgers = concerns(ctx, s, ledgers, args[1:])
		}
		named, err := s.standings(ctx, ledgers, all)
		if err != nil {
			return err
		}
		var motions []*govern.Motion
		expires := time.Now().Add(*lifetime)
		for _, now := range named {
			if now.Withheld && !slices.Contains(draftedFromOutline, command.Name()) {
				return watch.ErrWithheld(now.Inspection)
			}
			now.named, now.all = named, all
			proposal := &wire.Proposal{Ledger: now.Ledger}
			if err := released.CheckTaken(now.Format, now.Ledger, proposal); err != nil && command.Name() != "format" {
				return err // Every other command can take the rules of format 6 for granted.
			}
			err := fill(proposal, args[1:], now)
			if errors.Is(err, errNoChange) && several {
				now.note("%v", err)
				continue
			} else if err != nil {
				return err
			}
			if err := now.expelShunnedFirst(proposal); err != nil {
				return err
			}
			drafted, err := govern.Draft(s.network.Genesis.ID, now.Inspection, proposal, expires)
			if err != nil {
				return err
			}
			motions = append(motions, drafted)
		}
		return s.writeMotions(ctx, motions, out, inFolder, *asJSON)
	})
	return command
}

func (s *session) standings(ctx context.Context, ledgers []string, all bool) ([]standing, error) {
	var named []standing
	for _, ledger := range ledgers {
		now, err := s.outline(ctx, ledger)
		if err == nil && all {
			err = s.checkFolder(now.Inspection)
		}
		if err != nil {
			return nil, err
		}
		named = append(named, now)
	}
	return named, nil
}

func (s *session) writeMotions(ctx context.Context, motions []*govern.Motion, out string, inFolder, asJSON bool) error {
	if len(motions) == 0 {
		s.remarks.flush(s.notes)
		return errNoChange
	}
	inFolder = inFolder || len(motions) > 1
	if inFolder {
		if err := os.Mkdir(out, 0o777); err != nil {
			return err
		}
	}
	s.remarks.flush(s.notes)
	for _, motion := range motions {
		data, err := motion.Marshal()
		if err != nil {
			return err
		}
		path := out
		if inFolder {
			path = filepath.Join(out, motion.Ledger+proposalSuffix)
		}
		if err := config.WriteNew(path, data); err != nil {
			return err
		}
	}
	shown := &display{asJSON: asJSON, impacts: s.checkImpacts(ctx, motions)}
	for _, motion := range motions {
		if err := errors.Join(shown.show(ctx, s, motion), shown.showImpacts(s, motion)); err != nil {
			return err
		}
	}
	return nil
}
