package validator_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/govern"
	"harbourline.example/calltree/internal/ops/watch"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/internal/validator/blockpath"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

// runAgain brings a stopped ledger back, has it confirm some calls, and stops it.
func (s *series) runAgain(mustRecover bool) {
	s.watchdog.Reset(patience)
	if mustRecover || !s.serve(true) {
		for tries := 0; ; tries++ {
			if s.recoverByTheBook(tries > 0); s.serve(false) {
				break
			} else if tries > 0 {
				s.t.Fatal("the ledger does not run after a cut")
			}
		}
	}
	s.judgeShelves()
}

// serve starts the ledger, and reports whether it has confirmed calls, or has stopped for want of a recovery.
func (s *series) serve(isUnchecked bool) (served bool) {
	if s.up[0].Backup = nil; !s.isAway {
		s.up[0].Backup = s.storage(true)
	}
	if s.member == nil || s.oneIn(2) || !isUnchecked {
		s.newMember()
	}
	shippers, _ := os.ReadFile(filepath.Join(s.up[1].Dir, "shippers"))
	s.awaitsBackup, s.mustStop = len(shippers) > 0, false
	s.start(s.up...)
	ctx, cancel := context.WithCancelCause(s.ctx)
	watched := make(chan struct{})
	go func() {
		defer close(watched)
		s.watchForAStop(ctx, cancel)
	}()
	err := s.business(ctx)
	cancel(nil)
	<-watched
	if s.halt(); errors.Is(errors.Join(err, context.Cause(ctx)), errNeedsKey) {
		s.public = ""
		return s.serve(isUnchecked)
	}
	if err == nil {
		s.machines.handovers, err = validator.HandoversIn(s.up[0].Config)
	}
	if why := context.Cause(ctx); err != nil && !errors.Is(why, errStopped) && !errors.Is(err, errStopped) {
		s.t.Fatalf("the ledger neither serves nor stops: %v", err)
	} else if err != nil {
		s.tell("%v", errors.Join(why, err))
	}
	return err == nil
}

var (
	errStopped  = errors.New("the ledger has stopped")
	errNeedsKey = fmt.Errorf("%w, until the shipper has the secret keys", errStopped)
)

func (s *series) watchForAStop(ctx context.Context, stop context.CancelCauseFunc) {
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		for _, v := range s.up {
			select {
			case <-v.ended:
				stop(fmt.Errorf("%w: %s: %w", errStopped, v.Name, v.err))
			default:
				if stalled := v.health().Stalled; strings.Contains(stalled, "`calltree recover`") {
					stop(fmt.Errorf("%w: %s: %s", errStopped, v.Name, stalled))
				} else if strings.Contains(stalled, "waiting for the backup") && v.warns("secret key") {
					stop(errNeedsKey)
				}
			}
		}
	}
}

func (s *series) halt() {
	for _, v := range s.up {
		v.cancel()
	}
	for _, v := range s.up {
		if err := v.wait(); errors.Is(err, blockpath.ErrRolledBack) {
			s.tell("%s has stopped: %v", v.Name, err)
		}
	}
}

// newMember has seen no block, and has accepted the cuts that the machines have entered.
func (s *series) newMember() {
	trust, err := receipt.FromGenesis(s.seats[0].Genesis.Bytes)
	s.must(err)
	if file, _ := cut.Latest(s.machines.handovers); file != nil {
		s.must(trust.Accept(file))
	}
	s.member = &member{Client: client.New(client.Config{Trust: trust})}
	s.t.Cleanup(s.member.Close)
	s.tell("a new member calls")
}

// business is all that a running ledger is asked to do.
func (s *series) business(ctx context.Context) error {
	if !slices.Equal(cutsIn(s.member.lastLine().handovers), cutsIn(s.machines.handovers)) && len(s.member.calls) > 0 {
		return fmt.Errorf("%w: the member has accepted other cuts, and tells the operators", errStopped)
	}
	if len(cutsIn(s.machines.handovers)) > 0 {
		if err := s.operators().reopen(ctx); err != nil {
			return err
		}
	}
	for range 1 + s.random.IntN(3) {
		if err := s.call(ctx); err != nil {
			return err
		}
	}
	if s.oneIn(5) {
		if err := s.rotate(ctx); err != nil {
			return err
		}
	}
	return s.settle(ctx)
}

func (m *member) lastLine() line {
	if len(m.calls) == 0 {
		return line{}
	}
	return m.calls[len(m.calls)-1].line
}

// await is cluster.until for a ledger that may stop.
func await(ctx context.Context, done func() bool) error {
	for !done() && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	return context.Cause(ctx)
}

// operators govern a ledger with the keys of a quorum.
type operators struct {
	client *client.Client
	up     []*seated
}

func (s *series) operators() operators { return operators{s.member.Client, s.up} }

func (o operators) inspect(ctx context.Context) (now *wire.Inspection, err error) {
	operator := client.Signer{Name: o.up[0].Name, Key: o.up[0].Keys.Node}
	var last error
	if err := await(ctx, func() bool {
		now, last = watch.Charter(ctx, o.client, operator, "main")
		return last == nil
	}); err != nil {
		return nil, errors.Join(err, last)
	}
	return now, nil
}

func (o operators) decree(ctx context.Context, now *wire.Inspection, change *wire.Proposal) error {
	motion, err := govern.Draft(o.up[0].Genesis.ID, now, change, time.Now().Add(time.Hour))
	for _, v := range o.up {
		if err == nil {
			err = motion.Approve(v.Keys.Node)
		}
	}
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return motion.Enact(ctx, o.client)
}

func (o operators) reopen(ctx context.Context) error {
	now, err := o.inspect(ctx)
	if err != nil || !now.Cut.GetUnconfirmed() {
		return err
	}
	return o.decree(ctx, now, &wire.Proposal{Change: &wire.Proposal_Reopening{Reopening: cut.Confirm(now.Cut.Inventory)}})
}

func (s *series) call(ctx context.Context) error {
	s.ids++
	id := fmt.Sprint("c", s.ids)
	outcome, err := s.member.Do(ctx, client.Call{
		ID: id, Method: "main/counter.add", Signers: []client.Signer{alice}, Args: fmt.Appendf(nil, `{"id": %q}`, id),
		Patience: patience,
	})
	if err != nil {
		return err
	}
	var ids string
	s.must(json.Unmarshal(outcome.GetResult(), &ids))
	s.judgeAnswer(id, strings.Fields(ids), outcome.Statement.Receipt())
	return nil
}

// rotate gives the last seat, whose validator never runs, to a new key.
func (s *series) rotate(ctx context.Context) error {
	now, err := s.operators().inspect(ctx)
	if err != nil || now.Rotation != nil {
		return err
	}
	s.newcomers++
	newcomer := s.newValidator(fmt.Sprint("newcomer", s.newcomers))
	newcomer.Genesis, newcomer.Ledger = s.seats[0].Genesis, s.seats[0].Ledger
	s.equip(newcomer)
	rotation := &wire.Rotation{Seat: uint32(len(s.seats) - 1), Newcomer: newcomer.public}
	if err := s.operators().decree(ctx, now, &wire.Proposal{Change: &wire.Proposal_Rotation{Rotation: rotation}}); err != nil {
		return err
	}
	s.start(newcomer)
	defer func() { newcomer.cancel(); _ = newcomer.wait() }()
	if err := await(ctx, func() bool { return s.up[0].health().Epoch > now.Validators.Epoch }); err != nil {
		return err
	}
	s.tell("a seat changes hands")
	return s.call(ctx)
}

// settle waits until every folder has the last call, and the backup has a checkpoint or is in trouble. A ledger that
// must stop is waited for until it does, or until its shipper asks for the secret keys.
func (s *series) settle(ctx context.Context) error {
	last, shipper := s.calls[len(s.calls)-1].header.Height, s.up[0]
	if s.mustStop {
		return cmp.Or(await(ctx, func() bool { return shipper.warns("secret key") }), errNeedsKey)
	}
	return await(ctx, func() bool {
		isBehind := func(v *seated) bool { return v.health().Height < last }
		return !slices.ContainsFunc(s.up, isBehind) && (s.isAway || shipper.hasShipped() || shipper.warns("backup"))
	})
}

// recoverByTheBook runs recover, and does whatever it asks for.
func (s *series) recoverByTheBook(byCut bool) {
	s.watchdog.Reset(patience)
	if s.up[0].Backup = nil; !s.isAway {
		s.up[0].Backup = s.storage(false)
	}
	var request validator.Recovery
	var receipts []*confirmed
	if s.oneIn(2) {
		receipts = s.calls
	}
	for _, call := range receipts {
		for _, certificate := range append(slices.Clip(call.receipt.Handovers), call.receipt.Certificate) {
			request.Evidence = append(request.Evidence, validator.Evidence{Holder: "the receipt of " + call.id, Certificate: certificate})
		}
	}
	s.tell("recover is run, with %d receipts", len(receipts))
	for asked := 0; ; asked++ {
		if byCut {
			request.Cut = s.byCut()
		}
		found, err := s.recover(request, s.up...)
		isForgetful := func(v validator.Verdict) bool { return v.Fate == validator.Forgetful }
		switch {
		case errors.Is(err, validator.ErrTwoHistories) && asked < 5:
			named := slices.DeleteFunc(slices.Clone(found.Histories), func(h validator.History) bool { return h.Name == "" })
			request.Keep = named[s.random.IntN(len(named))].Name
			s.tell("the operators keep %s, of %+v", request.Keep, found.Histories)
		case err != nil && strings.Contains(err.Error(), "add a source with a checkpoint from before"):
			if s.tell("%v", err); !s.isAway {
				request.Cut, request.Export, request.AcceptDamage = nil, exportNowhere, true
				if _, err := s.recover(s.dryRun(request), s.up...); err != nil {
					s.t.Fatal("the runbook's last resort fails:", err)
				}
				s.t.Skip("it must be founded again, since every state that is left is one that a cut has given up")
			}
			s.isAway, s.up[0].Backup = false, s.storage(false)
			request.Keep = ""
		case err != nil:
			s.t.Fatalf("the runbook fails, having found %+v: %v", found, err)
		case slices.ContainsFunc(found.Verdicts, isForgetful):
			s.tell("it needs a cut: %v %v", found.Verdicts, found.Missing)
			byCut = true
		default:
			s.judgeRecovery(found, request.Keep != "", receipts)
			return
		}
	}
}
