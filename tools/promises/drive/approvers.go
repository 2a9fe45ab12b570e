package drive

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/tools/promises/record"
	"harbourline.example/calltree/wire"
)

func digestOf(decree *wire.Decree) identity.Digest {
	return identity.Hash("calltree/v1/proposal", decree.Proposal)
}

func readDecree(file string) (*wire.Decree, error) {
	decree := &wire.Decree{}
	encoded, err := os.ReadFile(file)
	return decree, errors.Join(err, proto.Unmarshal(encoded, decree))
}

// approvers are the folders of a ledger's approvers, by seat, once it has any.
func (s Setting) approvers(ledger string) []string {
	return must(filepath.Glob(filepath.Join(s.Network, "approvers", ledger, "*")))
}

// enrol gives some seats of a ledger new approvers, each in a folder that knows only the genesis.
func (r *run) enrol(ctx context.Context, ledger string, seats ...int) error {
	made, err := os.MkdirTemp(r.Network, "enrol")
	if err != nil {
		return err
	}
	validators, proposal := r.folders(ledger), []string{"approvers", ledger}
	folder := func(seat int) string { return filepath.Join(made, fmt.Sprintf("%02d", seat)) }
	for _, seat := range seats {
		err = errors.Join(err, r.commands(ctx, [][]string{
			{"approver", "init", folder(seat)}, {"approver", "attach", filepath.Join(folder(seat), "approver.json"), validators[seat]},
		}), os.WriteFile(filepath.Join(folder(seat), "genesis.pb"), r.genesis, 0o600))
		proposal = append(proposal, filepath.Join(validators[seat], "public.json"))
	}
	inForce := filepath.Join(r.Network, "approvers", ledger)
	if err := errors.Join(err, r.enact(ctx, proposal...), os.MkdirAll(inForce, 0o700)); err != nil {
		return err
	}
	for _, seat := range seats {
		place := filepath.Join(inForce, filepath.Base(folder(seat)))
		err = errors.Join(err, os.RemoveAll(place), os.Rename(folder(seat), place))
	}
	return err
}

func (r *run) enrolAll(ctx context.Context, ledger string) error {
	var all []int
	for seat := range r.folders(ledger) {
		all = append(all, seat)
	}
	return r.enrol(ctx, ledger, all...)
}

// approve has every seat approve the proposal in a file. Approvers do so offline.
func (s Setting) approve(ctx context.Context, file string) error {
	decree, err := readDecree(file)
	var proposal wire.Proposal
	if err := errors.Join(err, proto.Unmarshal(decree.Proposal, &proposal)); err != nil {
		return err
	}
	var steps [][]string
	for _, folder := range s.approvers(proposal.Ledger) {
		steps = append(steps, []string{"approve", file, "--approver", folder, "--fingerprint", fmt.Sprintf("%x", digestOf(decree))})
	}
	if steps == nil {
		steps = [][]string{{"devnet", "approve", file}}
	}
	return s.commands(ctx, steps)
}

// approversAlone enrols approvers and replaces one. No other key may count after that, even if it had signed before.
func (g *governor) approversAlone(ctx context.Context) {
	refuse := func(what string, decree *wire.Decree, approvals ...*wire.Signature) {
		g.enact(ctx, what, &wire.Decree{Proposal: decree.Proposal, Approvals: approvals}, unauthorized, "invalid")
	}
	early := g.propose(ctx, "limits", "--trees", "39000")
	g.err = errors.Join(g.err, g.enrolAll(ctx, g.ledger))
	if g.err != nil {
		return
	}
	refuse("node keys' approvals from before an enrolment", early, early.Approvals...)

	change := g.propose(ctx, "limits", "--trees", "38000")
	if g.err != nil {
		return
	}
	var byNodes []*wire.Signature
	for _, folder := range g.folders(g.ledger) {
		byNodes = append(byNodes, must(identity.Sign(must(identity.ReadKey(filepath.Join(folder, "node.key"))), digestOf(change))))
	}
	refuse("node keys beside approvers", change, byNodes...)
	refuse("four approvers and three node keys", change, slices.Concat(change.Approvals[:4], byNodes[4:])...)

	g.err = g.enrol(ctx, g.ledger, 0)
	refuse("a replaced approver and four others", change, change.Approvals[:5]...)
	g.enact(ctx, "five approvers", &wire.Decree{Proposal: change.Proposal, Approvals: change.Approvals[1:6]}, succeeded)
	g.limit(ctx, "--trees", "40000")
}

// audit compares the ledger's record of enactments with what the governor has been told.
func (g *governor) audit(ctx context.Context) {
	listed := map[identity.Digest]int{}
	for enactment, err := range g.spare.Enactments(ctx, g.signers[member(1)], g.ledger) {
		g.expect(record.Answered, "listing what was enacted", answer(err), succeeded)
		if err != nil {
			return
		}
		keys := map[string]bool{}
		for _, approval := range enactment.Approvals {
			if key := approval.Signature.PublicKey; ed25519.Verify(key, enactment.Digest, approval.Signature.Signature) {
				keys[string(key)] = true
			}
		}
		listed[identity.Digest(enactment.Digest)]++
		what := fmt.Sprint("the record of proposal ", enactment.Number)
		g.expect(record.Governed, "the true approvals in "+what, fmt.Sprint(len(keys)), "5", "6", "7")
		g.expect(record.Private, "the bytes that a member is shown of the proposal in "+what, fmt.Sprint(len(enactment.Proposal)), "0")
	}
	for digest, enacted := range g.enacted {
		want := map[bool]string{true: "1", false: "0"}[enacted]
		g.expect(record.Governed, fmt.Sprintf("the records of proposal %x", digest), fmt.Sprint(listed[digest]), want)
	}
}
