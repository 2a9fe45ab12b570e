package cli

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/govern"
	"harbourline.example/calltree/internal/ops/impact"
	"harbourline.example/calltree/internal/protocol/fate"
	"harbourline.example/calltree/internal/protocol/genesis"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

func (app App) reviewCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "review FILE|FOLDER", Short: "Show a proposal in plain words, who has approved it, and what it would break",
		Example: app.examples("review admit.proposal --validator /srv/calltree/cash", "review admit --validator /srv/calltree"),
		Args:    cobra.ExactArgs(1),
	}
	asJSON, operator := jsonFlag(command), app.validatorsFlags(command)
	command.Flags().StringSliceVar(&operator.as, "as", nil, askerUsage)
	shown := new(display)
	command.RunE = operator.run(func(ctx context.Context, s *session, args []string) error {
		copies, err := s.loadMotions(args)
		if err == nil && operator.several {
			copies, err = s.concerning(copies)
		}
		var motions []*govern.Motion
		for _, c := range copies {
			motions = append(motions, c.Motion)
		}
		shown.asJSON, shown.impacts = *asJSON, s.checkImpacts(ctx, motions, validatorFolders(operator.folders)...)
		for _, c := range copies {
			err = errors.Join(err, shown.show(ctx, s, c.Motion))
			for _, part := range c.Parts() {
				if proposed := part.GetActivation(); proposed.GetSource() != "" {
					s.showChanges(ctx, map[bool]io.Writer{false: s.out, true: s.notes}[*asJSON], c.Ledger, proposed)
				}
			}
			err = errors.Join(err, shown.showImpacts(s, c.Motion))
		}
		return err
	})
	return command
}

// handoverPatience is how long a command that needs no connection looks for newer validators.
const handoverPatience = 3 * time.Second

// shownMotion is the JSON form of a proposal.
type shownMotion struct {
	Ledger      string   `json:"ledger"`
	Number      uint64   `json:"number"`
	Fingerprint string   `json:"fingerprint"`
	Approvers   []string `json:"approvers"`
	// Proposal is the whole message, in the API's JSON.
	Proposal json.RawMessage `json:"proposal"`
	// Inventory is what a reopening confirms, if its ledger has shown that.
	Inventory *wire.Inventory `json:"inventory,omitempty"`
	// Impact has a report for each contract that it upgrades.
	Impact []*impact.Report `json:"impact,omitempty"`
}

// display shows a command's proposals. It spells out changes only for the first ledger that has them.
type display struct {
	asJSON  bool
	shown   []*govern.Motion
	impacts impacts
}

// alike returns a proposal of another ledger that has been shown with the same changes, if they mean the same on any ledger.
func (d *display) alike(motion *govern.Motion) *govern.Motion {
	if slices.ContainsFunc(motion.Parts(), func(p *wire.Proposal) bool { return !request.Joinable(p) || p.GetRotation() != nil }) {
		return nil
	}
	for _, other := range d.shown {
		if other.Ledger != motion.Ledger && proto.Equal(&wire.Proposal{Change: other.Change}, &wire.Proposal{Change: motion.Change}) {
			return other
		}
	}
	return nil
}

// show shows every field of a proposal, since whoever approves it signs them all.
func (d *display) show(ctx context.Context, s *session, motion *govern.Motion) error {
	// An approval by an unknown key is most likely that of a validator who has been seated since the folder last looked.
	// A change of seats is described by who holds them, and may name no epoch.
	seats := slices.ContainsFunc(motion.Parts(), func(p *wire.Proposal) bool { return p.GetRotation() != nil || p.GetSite() != nil })
	if known := s.Trust().Validators(motion.Ledger); seats || motion.Strangers(known) > 0 || motion.Epoch > known.GetEpoch() {
		validators, _ := s.Validators(motion.Ledger)
		ctx, cancel := client.Within(ctx, handoverPatience, validators...)
		defer cancel()
		s.RefreshLedgers(ctx, motion.Ledger)
	}
	set := s.Trust().Validators(motion.Ledger)
	approvers := []string{}
	for _, approver := range motion.Approvers(set) {
		approvers = append(approvers, approver.Name)
	}
	if d.asJSON {
		proposal, err := protojson.Marshal(motion.Proposal)
		if err != nil {
			return err
		}
		return printJSON(s.out, shownMotion{
			Ledger: motion.Ledger, Number: motion.Number, Fingerprint: fmt.Sprintf("%x", motion.Digest()), Approvers: approvers,
			Proposal: proposal, Inventory: s.inventoryOf(ctx, motion), Impact: d.impacts[motion],
		})
	}
	table := newTable(s.out)
	describeTerms(table, motion, s.network.Genesis.Name)
	parts := motion.Parts()
	if alike := d.alike(motion); alike != nil {
		table.row("Change", fmt.Sprintf("exactly as in proposal %s of %s, above", alike.Name(), alike.Ledger))
		parts = nil
	} else {
		d.shown = append(d.shown, motion)
	}
	for _, part := range parts {
		describeChange(table, part, set)
	}
	if motion.GetReopening() != nil {
		s.describeInventory(ctx, table, motion)
	}
	if seats {
		table.row("  seats as in", fmt.Sprintf("epoch %d, the latest that could be found", set.GetEpoch()))
	}
	s.describeLayout(ctx, table, motion.Proposal, set)
	table.row("Approvals", fmt.Sprintf("%d of the %d needed  %s", len(approvers), set.Quorum(), strings.Join(approvers, ", ")))
	if strangers := motion.Strangers(set); strangers > 0 {
		table.row("  not counted", fmt.Sprintf("%d by keys with no seat in epoch %d, the latest that could be found; "+
			"enact counts any that were seated later", strangers, set.GetEpoch()))
	}
	table.row("Fingerprint", fmt.Sprintf("%x", motion.Digest()))
	table.row()
	err := table.Flush()
	for _, part := range parts {
		if activation := part.GetActivation(); activation.GetSource() != "" {
			if len(parts) > 1 {
				fmt.Fprintln(s.out, "==>", plain(describeContracts(activation.Contract)))
			}
			fmt.Fprintln(s.out, plainLines(activation.Source))
		}
	}
	return err
}

func describeTerms(t table, motion *govern.Motion, consortium string) {
	if !motion.StaysOpen() {
		t.row("Proposal", fmt.Sprintf("number %d of ledger %s, in %s", motion.Number, motion.Ledger, consortium))
		return
	}
	t.row("Proposal", fmt.Sprintf("%s of ledger %s, in %s", motion.Name(), motion.Ledger, consortium))
	t.row("  made", fmt.Sprintf("in epoch %d, after %d proposals; it is refused if what it changes has changed since",
		motion.Epoch, motion.Number))
	expired := time.Now().UnixMilli() > motion.ExpiresMs
	t.row(map[bool]string{false: "  expires", true: "  EXPIRED"}[expired], timestamp(motion.ExpiresMs))
	if count := len(motion.Parts()); count > 1 {
		t.row("  it has", fmt.Sprintf("%d changes, which take effect together or not at all", count))
	}
}

func describeChange(t table, proposal *wire.Proposal, set *wire.ValidatorSet) {
	switch change := proposal.Change.(type) {
	case *wire.Proposal_Rotation:
		if change.Rotation.Resizes() {
			describeResize(t, change.Rotation, set)
			return
		}
		seat, newcomer := int(change.Rotation.Seat), change.Rotation.Newcomer
		t.row("Change", fmt.Sprintf("give seat %d to %s", seat, newcomer.GetName()))
		if seat < len(set.GetValidators()) {
			t.row("  in place of", set.Validators[seat].Name)
		}
		t.row("  and of", "any newcomer that is still waiting for this seat")
		describeValidator(t, newcomer)
	case *wire.Proposal_Site:
		describeSite(t, change.Site)
	case *wire.Proposal_Observer:
		describeObserver(t, change.Observer)
	case *wire.Proposal_Member:
		describeMember(t, change.Member)
	case *wire.Proposal_Peer:
		peer := change.Peer
		t.row("Change", fmt.Sprintf("trust these validators as ledger %s, from epoch %d", peer.Ledger, peer.Epoch))
		t.row("  and its word", "for which of this ledger's members have signed its calls")
		t.row("  if expelled", "this lets it back")
		if peer.Seats() != limits.FixedSeats {
			t.row("  it has", describeSize(peer))
			t.row("  older clients", olderClients)
		}
		describeSet(t, peer)
	case *wire.Proposal_Successors:
		next := change.Successors
		t.row("Change", fmt.Sprintf("begin epoch %d of %s with another certificate scheme", next.Epoch, next.Ledger))
		t.row("  only if", "these are its validators already")
		describeSet(t, next)
	case *wire.Proposal_Limits:
		t.row("Change", "set the limits: "+describeLimits(change.Limits))
	case *wire.Proposal_Activation:
		describeActivation(t, change.Activation)
	case *wire.Proposal_Expulsion:
		t.row("Change", "expel ledger "+change.Expulsion)
		t.row("  calls", "its calls are refused here, and calls to it fail")
		t.row("  holds", "its trees keep their holds until it shows its certified decision, or a settlement decides them")
	case *wire.Proposal_Settlement:
		describeSettlement(t, proposal.Ledger, change.Settlement)
	case *wire.Proposal_Cut:
		describeCuts(t, change.Cut)
	case *wire.Proposal_Reconciled:
		t.row("Change", fmt.Sprintf("take the deals with %.80q that a cut has lost as RECONCILED", change.Reconciled))
		t.row("  from then on", "such a call runs a second time if it is sent again, unless it is named as split or its id is a UUIDv7")
		t.row("", "the calls that that ledger says it has carried out are SPLIT, unless it is expelled, and no more are waited for")
		t.row("", "if that ledger has never registered this one, there are none, and this one opens without it")
	case *wire.Proposal_Trust:
		t.row("Change", fmt.Sprintf("trust the founder %.80q, so that the two can call each other", change.Trust))
	case *wire.Proposal_Reopening:
		describeReopening(t, change.Reopening)
	case *wire.Proposal_Port:
		describePort(t, change.Port)
	case *wire.Proposal_PortRepair:
		describePortRepair(t, change.PortRepair)
	case *wire.Proposal_HeldTimers:
		describeRelease(t, change.HeldTimers)
	case *wire.Proposal_TimerVerdict:
		describeTimerVerdict(t, change.TimerVerdict)
	case *wire.Proposal_Upgrade:
		describeUpgrade(t, change.Upgrade)
	case *wire.Proposal_Fence:
		t.row("Change", "FENCE a tree of the ledger "+change.Fence.Root+", so that another ledger can guess that it aborted")
		t.row("  serial", serialText(change.Fence.Serial))
		t.row("  on "+proposal.Ledger, "that root's commit of it, and all that follows, waits until the tree is settled")
		t.row("  A GUESS", guessRisk)
	}
}

func describeSet(t table, set *wire.ValidatorSet) {
	t.row("  certificates", genesis.SchemeName(set.Scheme))
	for seat, validator := range set.Validators {
		t.row(fmt.Sprint("Seat ", seat), validator.Name)
		describeValidator(t, validator)
	}
}

func describeValidator(t table, validator *wire.Validator) {
	t.row("  addresses", fmt.Sprintf("%q for peers, %q for clients", validator.GetPeerAddress(), validator.GetApiAddress()))
	t.row("  node key", fmt.Sprintf("%x", validator.GetNodeKey()))
	t.row("  BLS key", fmt.Sprintf("%x", validator.GetBlsKey()))
	t.row("  its proof", fmt.Sprintf("%x", validator.GetBlsPossession()))
}

func describeMember(t table, member *wire.Member) {
	if len(member.PublicKey)+len(member.OldKey) == 0 && !member.Auditor {
		t.row("Change", "remove member "+member.Name)
		return
	}
	if len(member.OldKey) > 0 {
		t.row("Change", "give member "+member.Name+" a new key, and accept its old one too until that is retired")
		t.row("  new key", fmt.Sprintf("%x", member.PublicKey))
		t.row("  old key", fmt.Sprintf("%x", member.OldKey))
	} else {
		t.row("Change", "admit member "+member.Name+", or retire every key of it but this one")
		t.row("  key", fmt.Sprintf("%x", member.PublicKey))
	}
	if member.Auditor {
		t.row("  role", "AUDITOR: it will see every call and every key")
	} else {
		t.row("  role", "ordinary member; if it is an auditor now, it stops being one")
	}
}

func describeActivation(t table, activation *wire.Activation) {
	t.row("Change", "run contract "+describeContracts(activation.Contract))
	if activation.Height > 0 {
		t.row("  from block", activation.Height)
	}
	t.row("  in place of", "any version of it that is due from then on")
	describeRawIDs(t, activation.RawIds)
	if activation.Source == "" {
		t.row("  built in", "a validator whose program lacks this version will stop")
	} else {
		t.row("  source", fmt.Sprintf("below, with SHA-256 %x", sha256.Sum256([]byte(activation.Source))))
	}
}

func describeSettlement(t table, ledger string, settlement *wire.Settlement) {
	verdict, effect := "ABORT", "its holds are released, and its writes are dropped"
	if settlement.Commit {
		verdict, effect = "COMMIT", "its writes, debits and credits are applied"
	}
	t.row("Change", verdict+" a tree of the ledger "+settlement.Root)
	t.row("  serial", serialText(settlement.Serial))
	t.row("  on "+ledger, effect+", for good")
	if len(settlement.Proof) > 0 {
		t.row("  root's proof", fmt.Sprintf("%x, which the ledger checks", settlement.Proof))
	}
	if len(settlement.Certificate) > 0 {
		digest := sha256.Sum256(settlement.Certificate)
		t.row("  certificate", fmt.Sprintf("a receipt's, with the hash %x, to show to a root that has lost that block", digest))
	}
	if settlement.Guess {
		t.row("  A GUESS", guessRisk)
	}
	if settlement.Evidence == nil {
		t.row("  only if", map[bool]string{true: "the tree is fenced there", false: "the tree is not fenced there"}[settlement.Fenced])
		t.row("  evidence", "none, so the ledger will refuse it")
	}
	describeEvidence(t, settlement)
	if len(settlement.Without) > 0 {
		t.row("  not asked", fmt.Sprintf("%q, which may have ended it otherwise", settlement.Without))
	}
	t.row("  elsewhere", "nothing changes; each other ledger that holds for the tree needs a settlement of its own")
}

func describeEvidence(t table, settlement *wire.Settlement) {
	if receipt := settlement.GetEvidence().GetReceipt(); len(receipt) > 0 {
		t.row("  receipt", fmt.Sprintf("the root's, with the hash %x, which the ledger checks", sha256.Sum256(receipt)))
	}
	if voucher := settlement.GetEvidence().GetVoucher(); len(voucher) > 0 {
		digest := sha256.Sum256(voucher)
		t.row("  voucher", fmt.Sprintf("the root's certificate of the commit, with the hash %x, which the ledger checks", digest))
	}
	for i, statement := range govern.Statements(settlement) {
		backing := fmt.Sprintf("%d signatures, which the ledger checks", len(statement.Signatures))
		if len(statement.Signatures) == 0 {
			backing = "NOT SIGNED, so approve asks that ledger itself"
		}
		word, _ := fate.Answer(statement)
		t.row("  statement", fmt.Sprintf("%.80q says that %s; %s", statement.Ledger, describeWord(word), backing))
		t.row("    its hash", fmt.Sprintf("%x", sha256.Sum256(settlement.Evidence.Statements[i])))
	}
	if settlement.GetEvidence().GetChecked() {
		t.row("  on trust", "any ledger that kept no record has checked this decision against its books")
	}
}

func describeWord(word *wire.FateResponse) string {
	switch {
	case word.Fate == wire.Fate_FATE_COMMITTED:
		return "it has committed the tree"
	case word.Fate == wire.Fate_FATE_ABORTED:
		return "it has settled the tree as an abort"
	case word.CommitHeld:
		return "the root's commit waits there behind a fence"
	case word.Fenced:
		return "it has fenced the tree"
	case word.Closed && !word.Voted:
		return "it holds no vote for the tree, and never will"
	}
	return "the tree may yet commit there"
}

const guessRisk = "the root may have decided otherwise, and the deal is then split for good"
