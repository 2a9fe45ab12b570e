package drive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/scenario/canvass"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/tools/promises/record"
	"harbourline.example/calltree/wire"
)

const (
	// soon is how long holds may outlast their deadline, or the return of their root.
	soon           = 2 * time.Second
	releaseWithin  = longDeadline + soon
	collectWithin  = 90 * time.Second
	collectDeal    = 2 * time.Millisecond // more for each of Setting.Deals
	statusSamples  = 20
	receiptSamples = 20
)

func (r *run) collect(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, collectWithin+time.Duration(r.allDeals())*collectDeal)
	defer cancel()
	if r.lossy {
		return r.collectLosses(ctx)
	}
	if err := r.finish(ctx); err != nil {
		return err
	}
	r.tryDoors(ctx)
	if err := r.takeStock(ctx); err != nil {
		return err
	}
	r.verifyOffline()
	r.renew(ctx)
	r.tryCursors(ctx)
	r.pry(ctx)
	return errors.Join(r.closeBooks(ctx), r.catchUp(ctx), r.closeFeeds(ctx), r.askStatuses(ctx), r.inspectFolders(ctx))
}

// takeStock records the last state and the histories.
func (r *run) takeStock(ctx context.Context) error {
	held, err := r.awaitQuiet(ctx)
	if err != nil {
		return err
	}
	r.record.Held += held
	r.record.Last, err = r.export(ctx)
	if err != nil {
		return err
	}
	if r.record.History, err = r.history(ctx, auditor, false); err != nil {
		return err
	}
	if r.observed {
		if r.record.Observed, err = r.history(ctx, auditor, true); err != nil {
			return err
		}
		r.record.Observed = append([]record.Entry{}, r.record.Observed...) // The judge takes nil for a run with no observers.
	}
	r.record.MemberHistory, err = r.history(ctx, r.record.Member, false)
	return err
}

// verifyOffline gives some receipts of every age to the public verifier, starting from the genesis and from a checkpoint.
func (r *run) verifyOffline() {
	checkpoint := must(r.main.Trust().Checkpoint())
	for i := 0; i < len(r.record.History); i += len(r.record.History)/receiptSamples + 1 {
		given := must(receipt.Unmarshal(must(receipt.Marshal(r.record.History[i].Receipt))))
		for _, trust := range []*receipt.Trust{must(receipt.FromGenesis(r.genesis)), must(receipt.FromCheckpoint(checkpoint))} {
			_, err := trust.Verify(given)
			r.expect(record.Certified, "verifying a receipt offline", answer(err), succeeded)
		}
	}
}

// renew has some receipts that were saved with their outcomes renewed, and gives them to a verifier that knows every handover.
func (r *run) renew(ctx context.Context) {
	informed := must(receipt.FromCheckpoint(must(r.main.Trust().Checkpoint())))
	for i := 0; i < len(r.calls); i += len(r.calls)/receiptSamples + 1 {
		if saved := r.calls[i].Sends[0].Receipt; saved != nil {
			r.expect(record.Certified, "renewing a receipt", answer(r.spare.Renew(ctx, saved)), succeeded)
			_, err := informed.Verify(saved)
			r.expect(record.Certified, "verifying a renewed receipt", answer(err), succeeded)
		}
	}
}

// inspector is a client with no connection from before a power loss, whose first use would fail.
func (r *run) inspector() *client.Client { return client.New(client.Config{Trust: r.main.Trust()}) }

// awaitQuiet waits until no validator holds anything, and each ledger's have then been seen at one block. Even an idle ledger
// makes blocks, so on a busy machine the ledgers may never be seen so all at once. It returns what is still held.
func (r *run) awaitQuiet(ctx context.Context) (held int, err error) {
	r.main.Refresh(ctx)
	inspector := r.inspector()
	defer inspector.Close()
	restless := r.main.Trust().Ledgers()
	for deadline := time.Now().Add(releaseWithin); ; time.Sleep(100 * time.Millisecond) {
		var apart map[string]error
		if held, apart, err = r.countHolds(ctx, inspector, restless); held > 0 {
			restless = r.main.Trust().Ledgers()
		} else if err == nil {
			restless, err = slices.Sorted(maps.Keys(apart)), errors.Join(slices.Collect(maps.Values(apart))...)
		}
		if len(restless) == 0 || time.Now().After(deadline) {
			return held, err
		}
	}
}

func (r *run) canvass(via *client.Client, ledger string) canvass.Ledger {
	return canvass.Ledger{Name: ledger, Client: via, Auditor: r.signers[auditor]}
}

// countHolds also says of each ledger whose seats are at different blocks how they differ.
func (r *run) countHolds(ctx context.Context, via *client.Client, among []string) (held int, apart map[string]error, _ error) {
	apart = map[string]error{}
	for _, ledger := range among {
		seats, err := r.canvass(via, ledger).Inspect(ctx)
		if err != nil {
			return 0, nil, err
		}
		held += seats.InFlight()
		if err := seats.Disagreement(); err != nil {
			apart[ledger] = err
		}
	}
	return held, apart, nil
}

func (r *run) countStranded(ctx context.Context) error {
	r.record.Stranded += r.countOldHolds(ctx)
	return nil
}

func (r *run) countOverdue(ctx context.Context) error {
	r.record.Held += r.countOldHolds(ctx)
	return nil
}

// countOldHolds counts the holds that are well past any deadline, by the word of each ledger's foremost validator.
func (r *run) countOldHolds(ctx context.Context) (old int) {
	for _, ledger := range ledgers {
		var newest *wire.Inspection
		seats, _ := r.canvass(r.main, ledger).Inspect(ctx)
		for _, inspection := range seats {
			if inspection.GetHeight() > newest.GetHeight() {
				newest = inspection
			}
		}
		for _, root := range newest.GetRoots() {
			if root.OldestMs > releaseWithin.Milliseconds() {
				old += canvass.Total(root.Old)
			}
		}
	}
	return old
}

// export returns the state as each seat has it, and then each observer. A ledger with fewer of those begins again from its first.
func (r *run) export(ctx context.Context) (states []record.State, _ error) {
	inspector, keepers := r.inspector(), map[string][]*client.Validator{}
	defer inspector.Close()
	for _, ledger := range r.main.Trust().Ledgers() {
		all, err := r.canvass(inspector, ledger).Keepers(ctx, staleAfter)
		if err != nil {
			return nil, err
		}
		if r.observed && all[len(all)-1].Name != r.observers[ledger] {
			return nil, fmt.Errorf("%s does not name its observer", ledger)
		}
		keepers[ledger] = all
		for len(states) < len(all) {
			states = append(states, record.State{})
		}
	}
	for ledger, all := range keepers {
		err := r.canvass(inspector, ledger).Export(ctx, all, func(keeper int, key string, value []byte) {
			for text := string(value); keeper < len(states); keeper += len(all) {
				states[keeper][key] = text
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return states, nil
}

func (r *run) history(ctx context.Context, asker string, observerAlone bool) ([]record.Entry, error) {
	byLedger, err := canvass.Each(ledgers, func(_ int, ledger string) (entries []record.Entry, _ error) {
		span := client.Range{Everyone: asker == auditor, ObserverAlone: observerAlone}
		for entry, err := range r.spare.History(ctx, r.signers[asker], ledger, span) {
			if err != nil {
				return nil, fmt.Errorf("the history of %s, for %s: %w", ledger, asker, err)
			}
			entries = append(entries, entryOf(entry))
		}
		return entries, nil
	})
	return slices.Concat(byLedger...), err
}

// askStatuses asks after the oldest commits, as their submitter and as a stranger.
func (r *run) askStatuses(ctx context.Context) error {
	stranger := member(institutions - 1)
	for _, call := range r.calls {
		send := call.Sends[0]
		if send.Verdict != record.Accepted || call.DryRun || call.Plan.Result != "" {
			continue
		}
		for _, asker := range []string{call.Signers[0], stranger} {
			outcome, err := r.spare.Status(ctx, r.signers[asker], send.Receipt.Ledger, call.Signers[0], call.ID)
			if err != nil {
				return err
			}
			status := record.Status{Call: call.Name(), Signed: asker != stranger, Status: outcome.Status}
			r.record.Statuses = append(r.record.Statuses, status)
		}
		if len(r.record.Statuses) >= statusSamples {
			break
		}
	}
	return nil
}
