package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/long"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/wire"
)

const present = math.MaxUint64

func TestAStatementHasEveryChangeBetweenAnyTwoPlaces(t *testing.T) {
	b, random := newBank(t, 0), rand.New(rand.NewPCG(1, 2))
	c, firstMs := b.client(), b.nowMs
	b.expect(c, client.Period{}, 0, present)
	for range 200 {
		b.credit([]string{"alice", "bob"}[random.IntN(2)], []int64{5, 70, 900}[:random.IntN(4)]...)
	}
	whole, _ := b.expect(c, client.Period{}, 0, present)
	// Each block is a second later than the last.
	endOf := func(height uint64) client.Bound {
		return client.Bound{Time: time.UnixMilli(firstMs + int64(height)*1000 + 1 + random.Int64N(1000))}
	}
	for range 40 {
		after := random.Uint64N(200)
		upTo := after + random.Uint64N(201-after)>>random.IntN(8)
		b.expect(c, between(after, upTo), after, upTo)
		from := endOf(after)
		to := client.Bound{Time: time.UnixMilli(max(from.Time.UnixMilli(), endOf(upTo).Time.UnixMilli()))}
		timed, _ := b.expect(c, client.Period{From: from, To: to}, after, upTo)
		b.expect(c, client.Period{From: client.Bound{Cursor: timed.To.Cursor}}, upTo, present)
	}
	b.credit("bob", 1)
	since := client.Period{From: client.Bound{Cursor: whole.To.Cursor}, To: client.Bound{Time: time.UnixMilli(b.nowMs + 1)}}
	b.expect(c, since, whole.To.Height, present)
	b.expect(c, client.Period{From: client.Bound{Time: time.Unix(0, 0)}}, 0, present)

	forged := whole.To.Cursor
	forged.Mark = strings.Repeat("0", len(forged.Mark))
	for want, periods := range map[string][]client.Period{
		"foreign_cursor": {{From: client.Bound{Cursor: forged}}, between(1, 1<<40)},
		"invalid":        {between(9, 8), {From: endOf(9), To: endOf(7)}, {From: client.Bound{Cursor: forged, Time: time.Now()}}},
	} {
		for _, period := range periods {
			if _, _, err := statement(t.Context(), c, period); codeOf(err) != want {
				t.Errorf("%+v: got %v, want %s", period, err, want)
			}
		}
	}
}

// A client asks for smaller sheets after a slow one, so this runs on a clock of its own.
func TestALongStatementComesInSheetsEvenWithinOneBlock(t *testing.T) {
	synctest.Test(t, readLongStatement)
}

func readLongStatement(t *testing.T) {
	b := newBankOn(newScriptOn(t, listenInMemory), 0)
	for range 600 {
		b.credit("bob", 1)
	}
	b.credit("bob", slices.Repeat([]int64{2}, 3*limits.PostingMovements+1)...)
	b.credit("bob", 3)
	if _, sheets := b.expect(b.client(), client.Period{}, 0, present); sheets != 2 {
		t.Errorf("602 blocks took %d sheets", sheets)
	}
	b.meddle(seven.Seats, meddler{
		hear: func(asked *wire.PostingsRequest) { asked.SharedPaths = false },
		reply: func(r *wire.PostingsResponse) {
			r.Excerpts[0].Proofs, r.Excerpts = r.Excerpts[0].Proofs[:1], r.Excerpts[:1]
		},
	})
	c := b.client()
	if _, sheets := b.expect(c, between(600, 602), 600, 602); sheets != 5 {
		t.Errorf("five postings took %d sheets", sheets)
	}
	for sheet, err := range c.Statement(t.Context(), bob, bobsBalance, between(600, 602)) {
		rest, _, err := statement(t.Context(), c, client.Period{From: client.Bound{Cursor: must(sheet, err).To.Cursor}})
		if err != nil || rest.Opening != sheet.Closing || rest.Closing != b.balanceAfter(present) {
			t.Fatalf("after a sheet that closes with %d: %+v, %v", sheet.Closing, rest, err)
		}
	}
}

func TestAChangeThatIsLeftOutIsNoticed(t *testing.T) {
	long.Test(t)
	without := func(n int) func(*wire.PostingsResponse) {
		return func(r *wire.PostingsResponse) {
			at := (n + len(r.Excerpts)) % len(r.Excerpts)
			r.Excerpts = slices.Delete(r.Excerpts, at, at+1)
		}
	}
	shift := func(ms int64) func(*wire.LocateRequest) { return func(r *wire.LocateRequest) { *r.TimeMs += ms } }
	for name, lie := range map[string]meddler{
		"the first":  {reply: without(0)},
		"one inside": {reply: without(2)},
		"the last":   {reply: without(-1)},
		"all":        {reply: func(r *wire.PostingsResponse) { r.Excerpts = nil }},
		"the first in its block": {
			hear:  func(asked *wire.PostingsRequest) { asked.SharedPaths = false },
			reply: func(r *wire.PostingsResponse) { r.Excerpts[0].Proofs = r.Excerpts[0].Proofs[1:] },
		},
		"by beginning later": {hear: func(r *wire.PostingsRequest) { r.From.Height++ }},
		"by stopping early":  {hear: func(r *wire.PostingsRequest) { r.From.Height, r.Until.Height = min(r.From.Height, 5), 5 }},
		"by a later time":    {locate: shift(1000)},
		"by a sooner time":   {locate: shift(-1000)},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBank(t, 0)
			b.credit("bob", 1)
			b.credit("bob", 2)
			period := client.Period{From: client.Bound{Time: time.UnixMilli(b.nowMs + 1)}}
			b.credit("bob", slices.Repeat([]int64{3}, limits.PostingMovements+1)...)
			for range 5 {
				b.credit("bob", 4)
			}
			b.meddle(seven.Seats-1, lie)
			c := b.client()
			// The honest validator may be asked first, one time in seven.
			for tries := 0; ; tries++ {
				if got, _ := b.expect(c, period, 2, present); len(got.Refuted) > 0 {
					break
				} else if tries == 20 {
					t.Fatal("no lie was noticed")
				}
			}

			// With no honest validator, the client tries until it is told to stop, and never completes the statement.
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			var asked atomic.Int32
			count := func() {
				if asked.Add(1) > 4*seven.Seats {
					stop()
				}
			}
			b.meddle(seven.Seats, lie)
			for _, d := range b.doors {
				d.become(meddler{*d.role.Load(), func(*wire.PostingsRequest) { count() }, nil, func(*wire.LocateRequest) { count() }})
			}
			if got, _, err := statement(ctx, c, period); !errors.Is(err, client.ErrOmitted) {
				t.Errorf("got %d changes and %v", len(got.Changes), err)
			}
		})
	}
}

func TestAStatementReadsItsOwnBlocksAndFewOthers(t *testing.T) {
	for _, blocks := range []uint64{30, 3000} {
		b := newBank(t, 0)
		c := b.client()
		for range blocks {
			b.credit("bob", 1)
		}
		for _, after := range []uint64{1, blocks / 3, blocks - 11} {
			b.reads.Store(0)
			var pages atomic.Int64
			b.meddle(seven.Seats, meddler{hear: func(*wire.PostingsRequest) { pages.Add(1) }})
			b.expect(c, between(after, after+10), after, after+10)
			// Its own ten, the one after, the head's, and the way there.
			if reads, most := b.reads.Load(), 12+int64(math.Log2(float64(blocks))); reads > most*pages.Load() {
				t.Errorf("ten blocks of %d took %d reads, want at most %d", blocks, reads, most)
			}
		}
	}
}

func TestAnUpgradedLedgerSaysWhenItsStatementsBegin(t *testing.T) {
	b := newBank(t, 0)
	b.format = 2
	b.found(0)
	b.credit("bob", 10)
	b.credit("bob", 20)
	earlier := client.Bound{Time: time.UnixMilli(b.nowMs)}
	b.format = limits.SharedFormat
	b.credit("bob", 30)
	c := b.client()
	if got, _ := b.expect(c, client.Period{}, 2, present); got.From.Height != 2 {
		t.Errorf("it opens at height %d", got.From.Height)
	}
	b.expect(c, between(2, 3), 2, 3)
	for _, period := range []client.Period{between(1, 3), between(0, 1), {From: earlier}, {To: earlier}} {
		_, _, err := statement(t.Context(), c, period)
		if codeOf(err) != client.CodePruned || !strings.Contains(err.Error(), "upgraded") {
			t.Errorf("%+v: %v", period, err)
		}
	}
}

func TestAStatementSaysWhenItsBlocksAreGone(t *testing.T) {
	b := newBank(t, 64<<10)
	c := b.client()
	for range 300 {
		b.credit("bob", 1)
	}
	b.meddle(seven.Faulty, meddler{reply: func(r *wire.PostingsResponse) { r.Excerpts, r.Oldest = nil, 299 }})
	got, _, err := statement(t.Context(), c, client.Period{})
	if oldest, _ := b.archive.Span(); err != nil || oldest == 1 || got.From.Height >= oldest {
		t.Fatalf("the archive begins at %d, and the statement after %d: %v", oldest, got.From.Height, err)
	}
	if got.Opening != b.balanceAfter(got.From.Height) || !slices.Equal(got.Changes, b.changes[got.From.Height:]) {
		t.Errorf("it opens with %d, and has %d changes", got.Opening, len(got.Changes))
	}
	for _, period := range []client.Period{between(1, 300), {From: client.Bound{Time: time.Unix(1, 0)}}} {
		if _, _, err := statement(t.Context(), c, period); codeOf(err) != client.CodePruned {
			t.Errorf("%+v: %v", period, err)
		}
	}
}

func TestOnlyAFreshHeadOfItsOwnGetsAMemberPostings(t *testing.T) {
	b := newBank(t, 0)
	c := b.client()
	b.credit("bob", 1)
	b.credit("alice", 1)
	for _, key := range []string{bobsBalance, "cash/bank/of/nobody"} {
		for _, err := range c.Statement(t.Context(), alice, key, client.Period{}) {
			if codeOf(err) != "unauthorized" {
				t.Errorf("alice asked for %s: %v", key, err)
			}
		}
	}
	var asked [2]atomic.Pointer[wire.PostingsRequest]
	for i, signer := range []client.Signer{alice, bob} {
		b.meddle(seven.Seats, meddler{hear: asked[i].Store})
		for _, err := range c.Statement(t.Context(), signer, "cash/bank/of/"+signer.Name, client.Period{}) {
			must(0, err)
		}
	}
	alices, bobs := asked[0].Load(), asked[1].Load()
	refuses := func(why string, permit *wire.SignedPermit, head *wire.Proof, height uint64) {
		t.Helper()
		asked := &wire.PostingsRequest{Permit: permit, Head: head, HeadHeight: height, Until: bobs.Until}
		if reply, err := b.doors[0].server.Postings(t.Context(), connect.NewRequest(asked)); !strings.Contains(fmt.Sprint(err), why) {
			t.Errorf("got %v and %v, want %q", reply, err, why)
		}
	}
	altered := proto.CloneOf(alices.Head)
	altered.Leaf = bytes.Replace(altered.Leaf, []byte("\x0dbank/of/alice"), []byte("\x0dbank/of/bobby"), 1)
	refuses("has not given that head to alice", alices.Permit, bobs.Head, bobs.HeadHeight)
	refuses("has not given that head to alice", alices.Permit, altered, alices.HeadHeight)
	refuses("has not given that head to alice", alices.Permit, nil, bobs.HeadHeight)
	refuses("unauthenticated", nil, bobs.Head, bobs.HeadHeight)
	b.with(func() { b.nowMs += limits.PermitLife.Milliseconds() })
	b.credit("bob", 1)
	refuses("old", bobs.Permit, bobs.Head, bobs.HeadHeight)
}

func TestAStatementWhoseFreshHeadIsLostEndsAsForeign(t *testing.T) {
	b := newBank(t, 0)
	oneBlock := meddler{reply: func(r *wire.PostingsResponse) { r.Excerpts = r.Excerpts[:min(1, len(r.Excerpts))] }}
	b.credit("bob", 1)
	b.credit("bob", 2)
	b.meddle(seven.Seats, oneBlock)
	var last error
	for _, err := range b.client().Statement(patient(t), bob, bobsBalance, client.Period{}) {
		if last = err; err == nil {
			b.beginAgain()
			b.with(func() { b.found(0) })
			for range 10 {
				b.credit("alice", 1)
			}
		}
	}
	wantError(t, last, client.ErrRejected, client.CodeForeignCursor)
}

func TestAStatementWhoseHeadIsAboveARestoredLedgerEndsAsForeign(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBankOn(newScriptOn(t, listenInMemory), 0)
		for range 10 {
			b.credit("bob", 1)
		}
		b.meddle(seven.Seats, meddler{reply: func(r *wire.PostingsResponse) { r.Excerpts = r.Excerpts[:min(1, len(r.Excerpts))] }})
		var last error
		for _, err := range b.client().Statement(t.Context(), bob, bobsBalance, client.Period{}) {
			if last = err; err == nil {
				b.beginAgain()
				b.with(func() { b.found(0) })
			}
		}
		wantError(t, last, client.ErrRejected, client.CodeForeignCursor)
	})
}

func TestAListingAndTheStatementAfterItAreExact(t *testing.T) {
	var accounts, want []string
	for n := range 9000 {
		if accounts = append(accounts, fmt.Sprintf("alice:%04d", n)); n < 25 {
			accounts, want = append(accounts, fmt.Sprintf("bob:%02d", n)), append(want, fmt.Sprintf("%s:%02d", bobsBalance, n))
		}
	}
	b := newBank(t, 0, accounts...)
	c := b.client()
	var listed []client.Value
	pages := 0
	for listing := (client.Listing{Prefix: "cash/", Limit: 10}); pages == 0 || listing.Cursor != ""; {
		for page, err := range c.List(t.Context(), bob, listing) {
			listed, listing.Cursor, pages = append(listed, must(page, err).Values...), page.Next, pages+1
			b.credit("bob", 7)
		}
	}
	keys := make([]string, len(listed))
	for i, value := range listed {
		keys[i] = value.Key
	}
	if !slices.Equal(keys, append([]string{bobsBalance}, want...)) || pages < 4 {
		t.Fatalf("%d pages list %v", pages, keys)
	}
	read := must(c.ReadValues(t.Context(), bob, bobsBalance))[0]
	b.credit("bob", 8)
	for _, value := range []client.Value{listed[0], read} {
		for _, from := range []client.Cursor{value.At.Cursor, client.AfterHeight(value.At.Height)} {
			got, _ := b.expect(c, client.Period{From: client.Bound{Cursor: from}}, value.At.Height, present)
			if fmt.Sprint(got.Opening) != string(value.JSON) {
				t.Errorf("%s was read, and the statement after it opens with %d", value.JSON, got.Opening)
			}
		}
	}
}

func TestAPartyIsShownItsEventsAndTwoValidatorsCannotHideOne(t *testing.T) {
	b := newBank(t, 0)
	for _, d := range b.doors[:seven.Faulty] {
		d.become(censor{d.server})
	}
	for range 20 {
		b.credit("bob", 1)
		b.credit("alice", 1)
	}
	c, seen := b.client(), 0
	for entry, err := range c.History(t.Context(), bob, "cash", client.Range{}) {
		if e := must(entry, err).GetEvent(); e.GetId() != b.changes[seen].ID || !slices.Equal(e.Signers, []string{"alice"}) {
			t.Fatalf("bob is shown %v", entry.Leaf)
		}
		seen++
	}
	events := 0
	for entry, err := range c.History(t.Context(), auditor, "cash", client.Range{Everyone: true}) {
		if must(entry, err).GetEvent() != nil {
			events++
		}
	}
	if seen != 20 || events != 40 {
		t.Errorf("bob saw %d events of 20, and the auditor %d of 40", seen, events)
	}

	// A client that does not ask for them may be one that cannot read them.
	permit := must(request.SignPermit(&wire.Permit{
		Version: limits.Version, Consortium: b.genesis.ID, Ledger: "cash", Signer: "bob", Method: "History",
		ExpiresMs: time.Now().Add(limits.PermitLife / 2).UnixMilli(),
	}, bob.Key))
	asked := &wire.HistoryRequest{Permit: permit, From: &wire.Position{Height: 1}}
	reply := must(b.doors[0].server.History(t.Context(), connect.NewRequest(asked))).Msg
	if len(reply.Excerpts) > 0 || reply.Next.Height < 40 {
		t.Errorf("got %v", reply)
	}
}
