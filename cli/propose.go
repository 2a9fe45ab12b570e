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
<<<<<<< main
	"harbourline.example/calltree/internal/protocol/released"
||||||| base
	"harbourline.example/calltree/internal/protocol/request"
=======
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
>>>>>>> theirs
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
				return errWithheld(now.Inspection)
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
	if inFolder = inFolder || len(motions) > 1; inFolder {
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
<<<<<<< main
||||||| base

// pathsIn names each file after its ledger, and those of a series after their numbers too.
func (s *session) pathsIn(folder string, motions []*govern.Motion) map[*govern.Motion]string {
	paths, counts := map[*govern.Motion]string{}, map[string]int{}
	for _, motion := range motions {
		counts[motion.Ledger]++
	}
	for i, motion := range motions {
		name := motion.Ledger
		if count := counts[name]; count > 1 {
			name = fmt.Sprintf("%s+%06d", name, motion.Number)
			if i == 0 || motions[i-1].Ledger != motion.Ledger {
				s.remarks.add(motion.Ledger, fmt.Sprintf("format 4 takes the %d changes as a proposal each, and may enact only some", count))
			}
		}
		paths[motion] = filepath.Join(folder, name+proposalSuffix)
	}
	return paths
}

func (app App) proposeRotation() *cobra.Command {
	return app.proposal("rotation LEDGER SEAT PUBLIC-FILE", "Give a seat to a new validator, once it has caught up",
		"rotation cash 3 newcomer.json --out rotate.proposal", 2,
		func(proposal *wire.Proposal, args []string, now standing) error {
			seat, err := strconv.ParseUint(args[0], 10, 32)
			if seats := now.validators().Seats(); err != nil || seat >= uint64(seats) {
				return usageError("the seat is %.80q, not a number from 0 to %d", args[0], seats-1)
			}
			newcomer, site, err := config.ReadPlacedValidator(args[1])
			if err != nil {
				return err
			}
			if err := now.checkWaiting(uint32(seat)); err != nil {
				return err
			}
			proposal.Change = &wire.Proposal_Rotation{Rotation: &wire.Rotation{Seat: uint32(seat), Newcomer: newcomer}}
			now.addSite(proposal, newcomer.Name, site)
			return certify.NewVerifier().Validator(newcomer)
		})
}

func (app App) proposeScheme() *cobra.Command {
	return app.proposal("scheme LEDGER bls|ed25519", "Change how a ledger's validators sign its certificates",
		"scheme @all bls --out bls", 1,
		func(proposal *wire.Proposal, args []string, now standing) error {
			scheme, err := genesis.ParseScheme(args[0])
			if err != nil {
				return usageError("%v", err)
			}
			present := now.session.Trust().Validators(now.Ledger)
			if scheme == present.GetScheme() {
				return fmt.Errorf("the scheme is %s already, so %w", genesis.SchemeName(scheme), errNoChange)
			}
			proposal.Change = &wire.Proposal_Successors{Successors: present.Successors(scheme)}
			return nil
		})
}

func (app App) proposeMember() *cobra.Command {
	var auditor bool
	var command *cobra.Command
	command = app.proposalOfMany("member LEDGER PUBLIC-FILE...", "Admit a member, change its role, or replace its keys at once",
		"member @all newcomers/*.json --out admit",
		func(proposal *wire.Proposal, args []string, now standing) error {
			member, err := config.ReadPublicMember(args[0], auditor)
			if err != nil {
				return err
			}
			known := now.member(member.Name)
			if known == nil && now.all && now.hasOtherKey(member) {
				return fmt.Errorf("%s is not a member, and a new key does not make it one, so %w", member.Name, errNoChange)
			}
			if known == nil {
				now.note("%s is not a member, and this admits it", member.Name)
			}
			if known.GetAuditor() && !command.Flags().Changed("auditor") {
				member.Auditor = true
				now.note("%s is an auditor, and stays one; --auditor=false would end that", member.Name)
			}
			if known != nil && (len(known.OldKey) > 0 || !known.HasKey(member.PublicKey)) {
				now.note("every other key of %s will stop working at once; `propose key` would allow an overlap", member.Name)
			}
			if proto.Equal(known, member) {
				return fmt.Errorf("%s has that key and role already, so %w", member.Name, errNoChange)
			}
			proposal.Change = &wire.Proposal_Member{Member: member}
			return nil
		})
	command.Flags().BoolVar(&auditor, "auditor", false, "let the member see every call and every key (default its present role)")
	return command
}

// hasOtherKey reports whether any ledger knows a member without this key. A proposal for every ledger then replaces a key, and
// must not also admit the member where it has been removed.
func (now standing) hasOtherKey(member *wire.Member) bool {
	return slices.ContainsFunc(now.named, func(there standing) bool {
		known := there.member(member.Name)
		return known != nil && !known.HasKey(member.PublicKey)
	})
}

func (app App) proposeRemoval() *cobra.Command {
	return app.proposalOfMany("removal LEDGER MEMBER...", "Remove a member", "removal @all inst41 --out remove",
		func(proposal *wire.Proposal, args []string, now standing) error {
			if now.member(args[0]) == nil {
				return fmt.Errorf("%.80q is not a member, so %w", args[0], errNoChange)
			}
			proposal.Change = &wire.Proposal_Member{Member: &wire.Member{Name: args[0]}}
			return nil
		})
}

func (app App) proposeLedger() *cobra.Command {
	return app.proposalOfMany("ledger LEDGER LEDGER-GENESIS|PEER...",
		"Register another ledger so that the two can call each other, let an expelled one back, or tell of its new validators",
		"ledger cash freight.pb --out freight.proposal",
		func(proposal *wire.Proposal, args []string, now standing) error {
			if peer, _ := now.peer(args[0]); peer != nil {
				return renewPeer(proposal, peer, now)
			}
			if args[0] == now.Ledger {
				return errOwnPeer
			}
			joining, err := genesis.LoadLedger(args[0])
			if err != nil {
				return err
			}
			name := joining.Validators.Ledger
			if name == now.Ledger {
				return now.registerOthers(proposal)
			}
			if peer, _ := now.peer(name); peer != nil {
				if known, _ := now.session.Trust().Epochs(name); len(known) > 0 && proto.Equal(known[0], joining.Validators) {
					return renewPeer(proposal, peer, now)
				}
				return fmt.Errorf("%s has registered a ledger named %s already, and this folder does not know %s as its genesis; "+
					"a new ledger needs a new name", now.Ledger, name, args[0])
			}
			proposal.Change = &wire.Proposal_Peer{Peer: joining.Validators}
			return cmp.Or(genesis.Verify(joining), now.session.network.Genesis.CheckNames(joining))
		})
}

var errOwnPeer = fmt.Errorf("a ledger does not register itself, so %w", errNoChange)

// registerOthers has a new ledger register those that the proposal is also for. It begins by knowing only the founding ones.
func (now standing) registerOthers(proposal *wire.Proposal) error {
	var parts []*wire.Proposal
	for _, other := range now.named {
		if peer, _ := now.peer(other.Ledger); peer == nil && other.Ledger != now.Ledger {
			parts = append(parts, &wire.Proposal{Change: &wire.Proposal_Peer{Peer: other.validators()}})
		}
	}
	if len(parts) == 0 {
		return errOwnPeer
	}
	proposal.Change = govern.Join(parts...).Change
	return nil
}

// renewPeer proposes the newest validators of a registered ledger, if it is expelled or is known there by older ones.
func renewPeer(proposal *wire.Proposal, peer *wire.PeerState, now standing) error {
	now.session.RefreshLedgers(now.ctx, peer.Ledger)
	switch validators := now.session.Trust().Validators(peer.Ledger); {
	case !peer.Expelled && validators.GetEpoch() <= peer.Epoch:
		return fmt.Errorf("%s is registered and not expelled, so %w", peer.Ledger, errNoChange)
	case validators == nil:
		return usageError("this folder does not know the validators of %s: put its genesis in %s/", peer.Ledger, config.LedgersFolder)
	case validators.Epoch < peer.Epoch:
		return fmt.Errorf("%s knows epoch %d of %s, and this folder only epoch %d: use `checkpoint --seed` first",
			now.Ledger, peer.Epoch, peer.Ledger, validators.Epoch)
	default:
		proposal.Change = &wire.Proposal_Peer{Peer: validators}
		return nil
	}
}

func (app App) proposeExpulsion() *cobra.Command {
	return app.proposalOfMany("expel LEDGER PEER...", "Refuse another ledger's calls, and call it no more",
		"expel cash freight --out expel.proposal",
		func(proposal *wire.Proposal, args []string, now standing) error {
			peer, err := now.peer(args[0])
			if args[0] == now.Ledger || peer.GetExpelled() {
				return fmt.Errorf("%s is this ledger, or is expelled already, so %w", args[0], errNoChange)
			}
			proposal.Change = &wire.Proposal_Expulsion{Expulsion: args[0]}
			return err
		})
}

func (app App) proposeLimits() *cobra.Command {
	var changed config.Limits
	command := app.proposal("limits LEDGER", "Change some of a ledger's limits, and keep the others",
		"limits cash --id-retention 24h --out limits.proposal", 0,
		func(proposal *wire.Proposal, _ []string, now standing) error {
			if changed == (config.Limits{}) {
				return usageError("name a limit to change")
			}
			next := limits.WithDefaults(now.Limits)
			proto.Merge(next, changed.Wire())
			proposal.Change = &wire.Proposal_Limits{Limits: next}
			return nil
		})
	flags := command.Flags()
	flags.TextVar(&changed.IDRetention, "id-retention", config.Period{},
		"the `time` for which a call's whole outcome is kept after it expires")
	count := func(limit *config.Count, name, usage string) {
		flags.TextVar(limit, name, config.Count{}, "the `number` of "+usage)
	}
	count(&changed.Trees, "trees", "undecided trees rooted here")
	count(&changed.LocksPerRoot, "locks-per-root", "exclusive locks on existing records, for each foreign root")
	count(&changed.HoldsPerRoot, "holds-per-root", "inserts and reservations, for each foreign root")
	count(&changed.BytesPerRoot, "bytes-per-root", "bytes that the undecided trees of one root may keep in memory")
	count(&changed.StreamWindowBytes, "stream-window-bytes", "unacknowledged bytes on one stream")
	count(&changed.BlockSteps, "block-steps", "steps of work after which a block starts nothing more")
	return command
}

func (app App) proposeContract() *cobra.Command {
	var a activation
	command := app.proposal("contract LEDGER NAME", "Deploy a Starlark contract, or activate a version of a Go one",
		"contract hotel rooms --source rooms.star --out rooms.proposal\n  "+
			app.Name+" propose contract cash bank --version 2 --height 910000 --out bank.proposal", 1,
		func(proposal *wire.Proposal, args []string, now standing) error {
			a.name = args[0]
			return a.fill(app, proposal, now)
		})
	flags := command.Flags()
	flags.StringVar(&a.sourceFile, "source", "", "the Starlark `file`; without one, the version must be built into the validators")
	flags.TextVar(&a.version, "version", config.Count{}, "the version's `number` (default the next)")
	flags.Uint64Var(&a.height, "height", 0, "the first block that uses it (default at once)")
	a.rawIDs.addFlags(command)
	return command
}

type activation struct {
	rawIDs           rawIDs
	name, sourceFile string
	version          config.Count
	height           uint64
}

func versionAmong(versions []*wire.ContractVersion, name string) uint32 {
	if i := slices.IndexFunc(versions, func(v *wire.ContractVersion) bool { return v.Name == name }); i >= 0 {
		return versions[i].Version
	}
	return 0
}

func (a activation) fill(app App, proposal *wire.Proposal, now standing) error {
	present := versionAmong(now.Contracts, a.name)
	last := present
	if a.sourceFile != "" { // A source needs a number that has never been enacted. A built-in version may be enacted again.
		last = max(present, versionAmong(now.HighestVersions, a.name))
	}
	if last > present && a.height > 0 && a.version.Value == 0 { // A new number would not put off a version that is due earlier.
		return usageError("version %d of %s may still be due: give --version %[1]d with its source to move it, "+
			"or --version %[3]d for a new one, which cancels none that is due earlier", last, a.name, last+1)
	}
	contract := &wire.ContractVersion{Name: a.name, Version: cmp.Or(a.version.Value, last+1)}
	var source []byte
	err := request.CheckName("contract name", a.name)
	switch {
	case err != nil:
	case a.sourceFile == "":
		err = app.checkContracts([]*wire.ContractVersion{contract})
	default:
		if source, err = config.ReadText(a.sourceFile); err == nil {
			_, err = script.Compile(a.name, string(source))
		}
	}
	if err == nil && present == 0 {
		now.note("%s is a new contract, and shares no state with any other", a.name)
	}
	activation := &wire.Activation{Contract: contract, Height: a.height, Source: string(source)}
	proposal.Change = &wire.Proposal_Activation{Activation: activation}
	if err == nil {
		activation.RawIds, err = a.rawIDs.stated(a.name, now.Inspection)
	}
	return err
}
=======

// pathsIn names each file after its ledger, and those of a series after their numbers too.
func (s *session) pathsIn(folder string, motions []*govern.Motion) map[*govern.Motion]string {
	paths, counts := map[*govern.Motion]string{}, map[string]int{}
	for _, motion := range motions {
		counts[motion.Ledger]++
	}
	for i, motion := range motions {
		name := motion.Ledger
		if count := counts[name]; count > 1 {
			name = fmt.Sprintf("%s+%06d", name, motion.Number)
			if i == 0 || motions[i-1].Ledger != motion.Ledger {
				s.remarks.add(motion.Ledger, fmt.Sprintf("format 4 takes the %d changes as a proposal each, and may enact only some", count))
			}
		}
		paths[motion] = filepath.Join(folder, name+proposalSuffix)
	}
	return paths
}

func (app App) proposeRotation() *cobra.Command {
	return app.proposal("rotation LEDGER SEAT PUBLIC-FILE", "Give a seat to a new validator, once it has caught up",
		"rotation cash 3 newcomer.json --out rotate.proposal", 2,
		func(proposal *wire.Proposal, args []string, now standing) error {
			seat, err := strconv.ParseUint(args[0], 10, 32)
			if seats := now.validators().Seats(); err != nil || seat >= uint64(seats) {
				return usageError("the seat is %.80q, not a number from 0 to %d", args[0], seats-1)
			}
			newcomer, site, err := config.ReadPlacedValidator(args[1])
			if err != nil {
				return err
			}
			if err := now.checkWaiting(uint32(seat)); err != nil {
				return err
			}
			proposal.Change = &wire.Proposal_Rotation{Rotation: &wire.Rotation{Seat: uint32(seat), Newcomer: newcomer}}
			now.addSite(proposal, newcomer.Name, site)
			return certify.NewVerifier().Validator(newcomer)
		})
}

func (app App) proposeScheme() *cobra.Command {
	return app.proposal("scheme LEDGER bls|ed25519", "Change how a ledger's validators sign its certificates",
		"scheme @all bls --out bls", 1,
		func(proposal *wire.Proposal, args []string, now standing) error {
			scheme, err := genesis.ParseScheme(args[0])
			if err != nil {
				return usageError("%v", err)
			}
			present := now.session.Trust().Validators(now.Ledger)
			if scheme == present.GetScheme() {
				return fmt.Errorf("the scheme is %s already, so %w", genesis.SchemeName(scheme), errNoChange)
			}
			proposal.Change = &wire.Proposal_Successors{Successors: present.Successors(scheme)}
			return nil
		})
}

func (app App) proposeMember() *cobra.Command {
	var auditor bool
	var command *cobra.Command
	command = app.proposalOfMany("member LEDGER PUBLIC-FILE...", "Admit a member, change its role, or replace its keys at once",
		"member @all newcomers/*.json --out admit",
		func(proposal *wire.Proposal, args []string, now standing) error {
			member, err := config.ReadPublicMember(args[0], auditor)
			if err != nil {
				return err
			}
			known := now.member(member.Name)
			if known == nil && now.all && now.hasOtherKey(member) {
				return fmt.Errorf("%s is not a member, and a new key does not make it one, so %w", member.Name, errNoChange)
			}
			if known == nil {
				now.note("%s is not a member, and this admits it", member.Name)
			}
			if known.GetAuditor() && !command.Flags().Changed("auditor") {
				member.Auditor = true
				now.note("%s is an auditor, and stays one; --auditor=false would end that", member.Name)
			}
			if known != nil && (len(known.OldKey) > 0 || !known.HasKey(member.PublicKey)) {
				now.note("every other key of %s will stop working at once; `propose key` would allow an overlap", member.Name)
			}
			if proto.Equal(known, member) {
				return fmt.Errorf("%s has that key and role already, so %w", member.Name, errNoChange)
			}
			proposal.Change = &wire.Proposal_Member{Member: member}
			return nil
		})
	command.Flags().BoolVar(&auditor, "auditor", false, "let the member see every call and every key (default its present role)")
	return command
}

// hasOtherKey reports whether any ledger knows a member without this key. A proposal for every ledger then replaces a key, and
// must not also admit the member where it has been removed.
func (now standing) hasOtherKey(member *wire.Member) bool {
	return slices.ContainsFunc(now.named, func(there standing) bool {
		known := there.member(member.Name)
		return known != nil && !known.HasKey(member.PublicKey)
	})
}

func (app App) proposeRemoval() *cobra.Command {
	return app.proposalOfMany("removal LEDGER MEMBER...", "Remove a member", "removal @all inst41 --out remove",
		func(proposal *wire.Proposal, args []string, now standing) error {
			if now.member(args[0]) == nil {
				return fmt.Errorf("%.80q is not a member, so %w", args[0], errNoChange)
			}
			proposal.Change = &wire.Proposal_Member{Member: &wire.Member{Name: args[0]}}
			return nil
		})
}

func (app App) proposeLedger() *cobra.Command {
	return app.proposalOfMany("ledger LEDGER LEDGER-GENESIS|PEER...",
		"Register another ledger so that the two can call each other, let an expelled one back, or tell of its new validators",
		"ledger cash freight.pb --out freight.proposal",
		func(proposal *wire.Proposal, args []string, now standing) error {
			if peer, _ := now.peer(args[0]); peer != nil {
				return renewPeer(proposal, peer, now)
			}
			if args[0] == now.Ledger {
				return errOwnPeer
			}
			joining, err := genesis.LoadLedger(args[0])
			if err != nil {
				return err
			}
			name := joining.Validators.Ledger
			if name == now.Ledger {
				return now.registerOthers(proposal)
			}
			if peer, _ := now.peer(name); peer != nil {
				if known, _ := now.session.Trust().Epochs(name); len(known) > 0 && proto.Equal(known[0], joining.Validators) {
					return renewPeer(proposal, peer, now)
				}
				return fmt.Errorf("%s has registered a ledger named %s already, and this folder does not know %s as its genesis; "+
					"a new ledger needs a new name", now.Ledger, name, args[0])
			}
			proposal.Change = &wire.Proposal_Peer{Peer: joining.Validators}
			return cmp.Or(genesis.Verify(joining), now.session.network.Genesis.CheckNames(joining))
		})
}

var errOwnPeer = fmt.Errorf("a ledger does not register itself, so %w", errNoChange)

// registerOthers has a new ledger register those that the proposal is also for. It begins by knowing only the founding ones.
func (now standing) registerOthers(proposal *wire.Proposal) error {
	var parts []*wire.Proposal
	for _, other := range now.named {
		if peer, _ := now.peer(other.Ledger); peer == nil && other.Ledger != now.Ledger {
			parts = append(parts, &wire.Proposal{Change: &wire.Proposal_Peer{Peer: other.validators()}})
		}
	}
	if len(parts) == 0 {
		return errOwnPeer
	}
	proposal.Change = govern.Join(parts...).Change
	return nil
}

// renewPeer proposes the newest validators of a registered ledger, if it is expelled or is known there by older ones.
func renewPeer(proposal *wire.Proposal, peer *wire.PeerState, now standing) error {
	now.session.RefreshLedgers(now.ctx, peer.Ledger)
	switch validators := now.session.Trust().Validators(peer.Ledger); {
	case !peer.Expelled && validators.GetEpoch() <= peer.Epoch:
		return fmt.Errorf("%s is registered and not expelled, so %w", peer.Ledger, errNoChange)
	case validators == nil:
		return usageError("this folder does not know the validators of %s: put its genesis in %s/", peer.Ledger, config.LedgersFolder)
	case validators.Epoch < peer.Epoch:
		return fmt.Errorf("%s knows epoch %d of %s, and this folder only epoch %d: use `checkpoint --seed` first",
			now.Ledger, peer.Epoch, peer.Ledger, validators.Epoch)
	default:
		proposal.Change = &wire.Proposal_Peer{Peer: validators}
		return nil
	}
}

func (app App) proposeExpulsion() *cobra.Command {
	return app.proposalOfMany("expel LEDGER PEER...", "Refuse another ledger's calls, and call it no more",
		"expel cash freight --out expel.proposal",
		func(proposal *wire.Proposal, args []string, now standing) error {
			peer, err := now.peer(args[0])
			if args[0] == now.Ledger || peer.GetExpelled() {
				return fmt.Errorf("%s is this ledger, or is expelled already, so %w", args[0], errNoChange)
			}
			proposal.Change = &wire.Proposal_Expulsion{Expulsion: args[0]}
			return err
		})
}

func (app App) proposeLimits() *cobra.Command {
	var changed config.Limits
	command := app.proposal("limits LEDGER", "Change some of a ledger's limits, and keep the others",
		"limits cash --id-retention 24h --out limits.proposal", 0,
		func(proposal *wire.Proposal, _ []string, now standing) error {
			if changed == (config.Limits{}) {
				return usageError("name a limit to change")
			}
			next := limits.WithDefaults(now.Limits)
			proto.Merge(next, changed.Wire())
			proposal.Change = &wire.Proposal_Limits{Limits: next}
			return nil
		})
	flags := command.Flags()
	flags.TextVar(&changed.IDRetention, "id-retention", config.Period{},
		"the `time` for which a call's whole outcome is kept after it expires")
	count := func(limit *config.Count, name, usage string) {
		flags.TextVar(limit, name, config.Count{}, "the `number` of "+usage)
	}
	count(&changed.Trees, "trees", "undecided trees rooted here")
	count(&changed.LocksPerRoot, "locks-per-root", "exclusive locks on existing records, for each foreign root")
	count(&changed.HoldsPerRoot, "holds-per-root", "inserts and reservations, for each foreign root")
	count(&changed.BytesPerRoot, "bytes-per-root", "bytes that the undecided trees of one root may keep in memory")
	count(&changed.StreamWindowBytes, "stream-window-bytes", "unacknowledged bytes on one stream")
	count(&changed.BlockSteps, "block-steps", "steps of work after which a block starts nothing more")
	return command
}

func (app App) proposeContract() *cobra.Command {
	var a activation
	command := app.proposal("contract LEDGER NAME", "Deploy a Starlark contract, or activate a version of a Go one",
		"contract hotel rooms --source rooms.star --out rooms.proposal\n  "+
			app.Name+" propose contract cash bank --version 2 --height 910000 --out bank.proposal", 1,
		func(proposal *wire.Proposal, args []string, now standing) error {
			a.name = args[0]
			return a.fill(app, proposal, now)
		})
	flags := command.Flags()
	flags.StringVar(&a.sourceFile, "source", "", "the Starlark `file`; without one, the version must be built into the validators")
	flags.TextVar(&a.version, "version", config.Count{}, "the version's `number` (default the next)")
	flags.Uint64Var(&a.height, "height", 0, "the first block that uses it (default at once)")
	a.rawIDs.addFlags(command)
	return command
}

type activation struct {
	rawIDs           rawIDs
	name, sourceFile string
	version          config.Count
	height           uint64
}

func versionAmong(versions []*wire.ContractVersion, name string) uint32 {
	if i := slices.IndexFunc(versions, func(v *wire.ContractVersion) bool { return v.Name == name }); i >= 0 {
		return versions[i].Version
	}
	return 0
}

func (a activation) fill(app App, proposal *wire.Proposal, now standing) error {
	present := versionAmong(now.Contracts, a.name)
	last := present
	if a.sourceFile != "" { // A source needs a number that has never been enacted. A built-in version may be enacted again.
		last = max(present, versionAmong(now.HighestVersions, a.name))
	}
	if last > present && a.height > 0 && a.version.Value == 0 { // A new number would not put off a version that is due earlier.
		return usageError("version %d of %s may still be due: give --version %[1]d with its source to move it, "+
			"or --version %[3]d for a new one, which cancels none that is due earlier", last, a.name, last+1)
	}
	contract := &wire.ContractVersion{Name: a.name, Version: cmp.Or(a.version.Value, last+1)}
	var source []byte
	err := request.CheckName("contract name", a.name)
	switch {
	case err != nil:
	case a.sourceFile == "":
		err = app.checkContracts([]*wire.ContractVersion{contract})
	default:
		if source, err = config.ReadText(a.sourceFile); err == nil {
			err = checkSource(a.name, string(source), now)
		}
	}
	if err == nil && present == 0 {
		now.note("%s is a new contract, and shares no state with any other", a.name)
	}
	activation := &wire.Activation{Contract: contract, Height: a.height, Source: string(source)}
	proposal.Change = &wire.Proposal_Activation{Activation: activation}
	if err == nil {
		activation.RawIds, err = a.rawIDs.stated(a.name, now.Inspection)
	}
	return err
}

// checkSource compiles a contract as its ledger will.
func checkSource(name, source string, now standing) error {
	if _, err := script.Compile(name, source); err != nil || rule.ScriptReckoning.In(now.Format) {
		return err
	}
	if _, err := script.CompileFormat4(name, source); err != nil {
		return fmt.Errorf("%w, until %s has switched to format %d: see `propose format`", err, now.Ledger, limits.Format)
	}
	return nil
}
>>>>>>> theirs
