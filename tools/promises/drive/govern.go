package drive

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/tools/promises/record"
	"harbourline.example/calltree/wire"
)

const guest = "guest"

// governor changes one ledger of a devnet under load. After its first error, its commands do nothing.
type governor struct {
	*run
	ledger string
	own    *author
	err    error
}

func (r *run) govern(ctx context.Context, ledger string) error {
	g := &governor{run: r, ledger: ledger, own: newAuthor(r.Seed, "g")}
	for _, change := range []func(context.Context){g.membership, g.keysAcrossLedgers, g.expulsion, g.upgrade, g.retention} {
		change(ctx)
	}
	return g.err
}

func (g *governor) do(ctx context.Context, args ...string) {
	if g.err == nil {
		g.err = g.command(ctx, args...)
	}
}

// propose returns a change with all seven approvals.
func (g *governor) propose(ctx context.Context, kind string, args ...string) *wire.Decree {
	file, decree := filepath.Join(g.Network, g.own.label()+".proposal"), &wire.Decree{}
	g.do(ctx, slices.Concat([]string{"propose", kind, g.ledger, "--out", file}, args)...)
	g.do(ctx, "devnet", "approve", file)
	encoded, err := os.ReadFile(file)
	g.err = errors.Join(g.err, err, proto.Unmarshal(encoded, decree))
	return decree
}

func (g *governor) enact(ctx context.Context, what string, decree *wire.Decree, want ...string) {
	began := time.Now()
	g.expect(record.Governed, what, answer(g.spare.Enact(ctx, must(proto.Marshal(decree)))), want...)
	g.record.Faults = append(g.record.Faults, record.Fault{Command: "enact " + what, Began: began, Done: time.Now()})
}

func (g *governor) limit(ctx context.Context, flags ...string) {
	g.enact(ctx, strings.Join(flags, " "), g.propose(ctx, "limits", flags...), succeeded)
}

// newKey returns a key for the guest, and its public file.
func (g *governor) newKey(ctx context.Context, flags ...string) (client.Signer, string) {
	folder := filepath.Join(g.Network, g.own.label())
	g.do(ctx, append([]string{"member", "init", guest, folder}, flags...)...)
	key, err := identity.ReadKey(filepath.Join(folder, "members", guest+".key"))
	g.err = errors.Join(g.err, err)
	return client.Signer{Name: guest, Key: key}, filepath.Join(folder, "members", guest+".json")
}

// standing finds out whether a key is a stranger's, a member's or an auditor's, by reading and by asking for history.
func (g *governor) standing(ctx context.Context, when string, signer client.Signer, want string) {
	read := func(key string) bool {
		_, err := g.spare.Read(ctx, signer, g.ledger+"/probe/"+key)
		g.expect(record.Answered, "a read "+when, answer(err), succeeded, "unauthorized")
		return err == nil
	}
	list := func(everyone bool) bool {
		for _, err := range g.spare.History(ctx, signer, g.ledger, client.Range{Everyone: everyone}) {
			return err == nil
		}
		return true
	}
	names := map[[2]bool]string{{false, false}: "stranger", {true, false}: "member", {true, true}: auditor}
	g.expect(record.Governed, "reading "+when, names[[2]bool{read("pot"), read(record.MarkPrefix)}], want)
	g.expect(record.Governed, "listing "+when, names[[2]bool{list(false), list(true)}], want)
	if want == "stranger" {
		_, err := g.spare.Do(ctx, client.Call{
			ID: record.TrialPrefix + g.own.label(), Method: g.ledger + "/probe.run", Args: []byte(`{"steps":[]}`),
			Signers: []client.Signer{signer}, Expires: time.Now().Add(longDeadline),
		})
		g.expect(record.Governed, "calling "+when, answer(err), "unauthorized")
	}
}

func (g *governor) membership(ctx context.Context) {
	first, firstFile := g.newKey(ctx, "--p256")
	second, secondFile := g.newKey(ctx)
	admission, rival := g.propose(ctx, "member", firstFile), g.propose(ctx, "member", secondFile, "--auditor")
	if g.err != nil {
		return
	}
	four := admission.Approvals[:4:4]
	foreign := must(identity.Sign(g.signers[auditor].Key, identity.Hash("calltree/v1/proposal", admission.Proposal)))
	for what, approvals := range map[string][]*wire.Signature{
		"four approvals": four, "one approval twice": append(four, four[0]), "a member's approval": append(four, foreign),
		"another proposal's approvals": rival.Approvals,
	} {
		g.enact(ctx, what, &wire.Decree{Proposal: admission.Proposal, Approvals: approvals}, "unauthorized", "invalid")
	}
	g.standing(ctx, "before admission", first, "stranger")

	g.enact(ctx, "an admission", &wire.Decree{Proposal: admission.Proposal, Approvals: admission.Approvals[:5]}, succeeded)
	g.enact(ctx, "a proposal whose number is used", rival, "invalid")
	g.standing(ctx, "after admission", first, "member")
	g.standing(ctx, "with the key of a proposal that lost", second, "stranger")

	g.enact(ctx, "a new key, as an auditor", g.propose(ctx, "member", secondFile, "--auditor"), succeeded)
	g.standing(ctx, "with a replaced key", first, "stranger")
	g.standing(ctx, "as a new auditor", second, auditor)
	g.enact(ctx, "a demotion", g.propose(ctx, "member", secondFile, "--auditor=false"), succeeded)
	g.standing(ctx, "as a former auditor", second, "member")

	g.enact(ctx, "a removal", g.propose(ctx, "removal", guest), succeeded)
	g.enact(ctx, "the admission again", admission, succeeded, "invalid")
	g.standing(ctx, "after a replayed admission", first, "stranger")
	g.do(ctx, "devnet", "kill", g.ledger, "all")
	g.do(ctx, "devnet", "recover", g.ledger)
	g.do(ctx, "health", "--wait", answerWithin.String())
	g.standing(ctx, "after removal and a restart", second, "stranger")
}

// upgrade changes the contract under the trees in flight, and then lets few of them be.
func (g *governor) upgrade(ctx context.Context) {
	for version := 2; version <= 4 && g.err == nil; version++ {
		dated := g.draft(0)
		time.Sleep(soon) // A ledger's time may be this far behind, and an upgrade is dated by it.
		drafts := map[string]client.Call{"its date": dated, "a version": g.draft(version - 1)}
		g.err = g.deploy(ctx, version)
		for binding, draft := range drafts {
			_, err := g.spare.Do(ctx, draft)
			g.expect(record.Governed, "a draft from before an upgrade that names "+binding, answer(err), "invalid")
		}
		call := g.own.call(&segment{g.ledger, []step{{Op: "version"}}})
		call.Plan.Doom, call.Plan.Calm = "version"+strconv.Itoa(version), true
		ran := g.send(ctx, g.spare, call, client.DefaultPatience).Outcome.GetContractVersion()
		g.expect(record.Governed, "the version that an outcome names", fmt.Sprint(ran), strconv.Itoa(version))
	}
	g.limit(ctx, "--trees", "4", "--locks-per-root", "1", "--holds-per-root", "8")
	time.Sleep(2 * time.Second)
	g.limit(ctx, "--trees", "40000", "--locks-per-root", "1900", "--holds-per-root", "200000")
}

// retention sends a call whose id is dated too long ago to be remembered. It then sends an ordinary call again after its
// retention, and once more after that is made longer, and the judge expects the same decision each time.
func (g *governor) retention(ctx context.Context) {
	call, late, ancient := g.own.call(g.own.marked(g.ledger)), g.own.call(g.own.marked(g.ledger)), g.own.call(g.own.marked(g.ledger))
	late.Expires, late.Plan.Doom = time.Now().Add(-soon), "expired"
	g.expect(record.Timely, "a call past its expiry", g.send(ctx, g.spare, late, client.OneAttempt).Code, late.Plan.Doom)
	dated := time.Now().AddDate(0, -1, 0).UnixMilli()
	ancient.ID, ancient.Plan.Doom = fmt.Sprintf("%08x-%04x-7000-8000-000000000000", dated>>16, dated&0xffff), client.CodeTooOld
	g.expect(record.Once, "a call whose id is a month old", g.send(ctx, g.spare, ancient, client.OneAttempt).Code, ancient.Plan.Doom)
	g.limit(ctx, "--id-retention", "1s")
	call.Expires, call.Plan.Calm = time.Now().Add(2*time.Second), true
	g.send(ctx, g.spare, call, time.Second)
	time.Sleep(time.Until(call.Expires.Add(3 * time.Second)))
	again := g.send(ctx, g.spare, call, client.OneAttempt)
	g.expect(record.Once, "a call past its retention", string(again.Verdict), string(record.Accepted))
	g.limit(ctx, "--id-retention", "1h")
	g.send(ctx, g.spare, call, client.OneAttempt)
}
