package drive

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/tools/promises/record"
	"harbourline.example/calltree/wire"
)

// cuts kills a ledger whose backup has fallen behind, deletes its folders, and has it go on by a cut. The fourth ledger never
// loses anything.
func (a *author) cuts() []beat {
	const lasts = 2 * time.Second
	l := shuffled(a, ledgers...)
	loss := func(unshipped time.Duration, spared string, among ...string) []beat {
		return []beat{
			a.beat(unshipped, each("kill %s observers", among...)...), {commands: each("dismiss %s", among...)},
			a.beat(0, each("kill %s all", among...)...), a.beat(0, each("destroy %s "+spared, among...)...),
		}
	}
	step := func(verb string) func(time.Duration, ...string) []beat {
		return func(rest time.Duration, among ...string) []beat {
			return []beat{a.beat(rest, verb+" "+strings.Join(among, " "))}
		}
	}
	resume := step("resume")
	// Timers that are due would show themselves before the release.
	reopen := func(rest time.Duration, among ...string) []beat {
		opening := beat{commands: []string{"reopen " + strings.Join(among, " ")}, rest: 3 * lasts / 2}
		return append([]beat{opening}, step("release")(rest, among...)...)
	}
	outage := func(among ...string) []beat {
		return []beat{a.beat(lasts/2, each("kill %s all", among...)...), a.beat(3*lasts, each("recover %s", among...)...)}
	}
	return slices.Concat(
		[]beat{a.beat(2*lasts, slowLinks)},
		// The empty validators are started too early.
		loss(lasts, "", l[0]), []beat{a.beat(lasts, "recover "+l[0]), a.beat(0, "kill "+l[0]+" all", "kill "+l[0]+" observers")},
		resume(0, l[0]), reopen(3*lasts, l[0]),
		// One folder is left. Both ends of a stream are killed while they compare their records.
		loss(lasts, "1", l[1]), resume(lasts/10, l[1]), outage(l[1], l[3]), reopen(lasts, l[1]),
		// Two go at once, and one of them has been cut before.
		loss(lasts, "", l[0], l[2]), resume(0, l[0], l[2]), reopen(3*lasts, l[0], l[2]),
		// A peer is lost while the two compare their records.
		loss(lasts, "", l[1]), resume(0, l[1]), loss(lasts/10, "", l[2]), resume(0, l[2]), reopen(3*lasts, l[1], l[2]),
		[]beat{a.beat(lasts, each("kill %s leader", ledgers...)...), a.beat(lasts, each("recover %s", ledgers...)...)},
		[]beat{a.beat(0, "delay 0")},
	)
}

// resume follows docs/recovery.md for ledgers that have lost blocks.
func (r *run) resume(ctx context.Context, lost []string) error {
	folder, err := os.MkdirTemp(r.Network, "cut")
	if err != nil {
		return err
	}
	var files []string
	for _, ledger := range lost {
		file := filepath.Join(folder, ledger+".cut")
		if err := r.command(ctx, append(r.recovery(ledger), "--cut", file)...); err != nil {
			return err
		}
		if err := r.accept(file); err != nil {
			return err
		}
		files = append(files, file)
	}
	proposals := filepath.Join(folder, "proposals")
	steps := [][]string{append([]string{"accept", "--none"}, files...)}
	for _, ledger := range lost {
		steps = append(steps, []string{"devnet", "recover", ledger})
	}
	steps = append(steps, append([]string{"propose", "cut", "@all", "--out", proposals}, files...))
	if err := r.commands(ctx, steps); err != nil {
		return err
	}
	steps = nil
	for _, proposal := range must(filepath.Glob(filepath.Join(proposals, "*.proposal"))) {
		steps = append(steps, []string{"devnet", "approve", proposal})
	}
	return r.commands(ctx, append(steps, []string{"enact", proposals}))
}

// reopen has the operators of some ledgers confirm all that those allow after their cuts.
func (r *run) reopen(ctx context.Context, closed []string) error {
	for _, ledger := range closed {
		if err := r.enact(ctx, "reopen", ledger, "--validator", r.folders(ledger)[0], "--timeout", "2m"); err != nil {
			return err
		}
	}
	return nil
}

// release puts back to work what the cuts of some ledgers have stopped: timers there and on their peers, their
// delegates and the port.
func (r *run) release(ctx context.Context, opened []string) error {
	if err := errors.Join(r.releaseTimers(ctx, ledgers), r.repairPort(ctx)); err != nil {
		return err
	}
	return errors.Join(r.takeClaims(ctx, opened), r.review(ctx, opened))
}

// enact has a proposal drafted, approved and enacted.
func (s Setting) enact(ctx context.Context, proposal ...string) error {
	folder, err := os.MkdirTemp(s.Network, proposal[0])
	if err != nil {
		return err
	}
	file := filepath.Join(folder, "only.proposal")
	return s.commands(ctx, [][]string{
		slices.Concat([]string{"propose"}, proposal, []string{"--out", file}), {"devnet", "approve", file}, {"enact", file},
	})
}

func (s Setting) commands(ctx context.Context, steps [][]string) error {
	for _, step := range steps {
		if err := s.command(ctx, step...); err != nil {
			return err
		}
	}
	return nil
}

// accept has the clients follow the cut in a file, and records it.
func (r *run) accept(file string) error {
	encoded, err := os.ReadFile(file)
	succession, cut := &wire.Succession{}, &wire.Header{}
	if err := errors.Join(err, protojson.Unmarshal(encoded, succession)); err != nil {
		return err
	}
	if err := errors.Join(r.main.Trust().Accept(succession), r.spare.Trust().Accept(succession)); err != nil {
		return err
	}
	r.record.Cuts = append(r.record.Cuts, cut)
	return proto.Unmarshal(succession.Handovers[len(succession.Handovers)-1].Header, cut)
}

func (r *run) collectLosses(ctx context.Context) error {
	calm := r.everywhere(func() []step { return nil })
	verdict := r.send(ctx, r.main, calm, client.DefaultPatience).Verdict
	r.expect(record.Answered, "a call on every ledger after the cuts", string(verdict), string(record.Accepted))
	if err := r.takeStock(ctx); err != nil {
		return err
	}
	r.askAfterLosses(ctx)
	r.askBookings(ctx)
	err := errors.Join(r.catchUp(ctx), r.closeFeeds(ctx))
	for _, folder := range must(filepath.Glob(r.Validators)) {
		err = errors.Join(err, r.noteStops(filepath.Base(folder), folder))
	}
	return err
}

// askAfterLosses gives each lost receipt to the public verifier, and sends each split call again.
func (r *run) askAfterLosses(ctx context.Context) {
	split := record.Splits(r.record.History)
	for _, call := range r.calls {
		for _, send := range call.Sends {
			if r.record.Lost(send.Receipt) && r.Cuts {
				r.expect(record.Durable, "the block that confirmed "+call.Name(), "lost", "kept")
			} else if r.record.Lost(send.Receipt) {
				_, err := r.main.Trust().Verify(send.Receipt)
				if _, named := errors.AsType[*receipt.BeyondCutError](err); !named {
					r.expect(record.Named, "verifying a lost receipt of "+call.Name(), answer(err), "beyond the cut")
				}
			}
		}
		if split[call.Name()] != nil && r.Cuts {
			r.expect(record.Atomic, call.Name(), "split", "whole")
		} else if split[call.Name()] != nil && !call.Plan.Impostor {
			outcome, err := r.spare.Do(ctx, r.request(call, client.DefaultPatience))
			if outcome != nil && outcome.Status == wire.Status_STATUS_REFUSED {
				r.expect(record.Named, "the new outcome of "+call.Name()+", which is split", "refused", "split")
			}
			r.expect(record.Named, "sending "+call.Name()+" again, which is split", answer(err), "split", "id_reused")
		}
	}
}
