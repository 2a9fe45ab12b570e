package batch

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/view"
	"harbourline.example/calltree/internal/testing/knownbug"
)

// payOn returns a file of x's with a payment on each of some roots, under a name on the first.
func payOn(on ...string) *File {
	run := command{Defaults: Defaults{Name: Name{Ledger: on[0], Member: "x", Label: "march"}}}
	for n, root := range on {
		run.rows = append(run.rows, row{ID: fmt.Sprint(on[0], n), Method: root + "/bank.pay", Args: order{Payment: n}})
	}
	run.Name = must(run.read()).SealedName()
	return must(run.read())
}

func senderTo(c Client) Sender {
	return Sender{Client: c, Keys: map[string]client.Signer{"x": {Name: "x"}}, Parallel: 64, Silence: 3 * time.Second}
}

// splitting has a port that has split every commit.
type splitting struct{ *model }

func (splitting) Booked(context.Context, client.Signer, *client.Outcome) error {
	return &client.Error{Kind: client.ErrSplit, Code: client.CodeSplit}
}

func TestARunCallsALineSplitThatAPortHasSplit(t *testing.T) {
	certified()
	synctest.Test(t, func(t *testing.T) {
		s := senderTo(splitting{&model{ids: map[usedKey]*used{}}})
		run := func(booked bool) (outcome string) {
			s.Booked = booked
			job := must(s.Begin(t.Context(), payOn("a")))
			note := func(_ Result, shown view.Outcome) error { outcome = shown.Outcome; return nil }
			require.NoError(t, job.Send(t.Context(), note, nil))
			return outcome
		}
		require.Equal(t, view.Split, run(true))
		var verdict error
		if outcome := run(false); outcome != view.Split {
			verdict = fmt.Errorf("a run that does not wait for bookings calls it %s", outcome)
		}
		knownbug.Expect(t, verdict, "calls it committed")
	})
}

// distant has each mark take a second to reach its ledger.
type distant struct{ *model }

func (d distant) Go(call client.Call, tell client.Callbacks) {
	if IsMark(call.Method) {
		time.AfterFunc(time.Second, func() { d.model.Go(call, tell) })
	} else {
		d.model.Go(call, tell)
	}
}

func TestOneOfTwoSealedNamesThatRaceForALabelGetsIt(t *testing.T) {
	certified()
	synctest.Test(t, func(t *testing.T) {
		files := []*File{payOn("a", "b"), payOn("b", "a")}
		for _, file := range files {
			must(senderTo(distant{&model{ids: map[usedKey]*used{}}}).Begin(t.Context(), file))
		}
		s, errs := senderTo(distant{&model{ids: map[usedKey]*used{}}}), make([]error, len(files))
		var runs sync.WaitGroup
		for n, file := range files {
			runs.Go(func() { _, errs[n] = s.Begin(t.Context(), file) })
		}
		runs.Wait()
		var verdict error
		if errors.Is(errs[0], ErrNameUsed) && errors.Is(errs[1], ErrNameUsed) {
			verdict = errors.New("each has taken one mark, and both are refused")
		}
		knownbug.Expect(t, verdict, "both are refused")
	})
}
