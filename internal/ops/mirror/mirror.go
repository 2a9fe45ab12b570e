// Package mirror keeps a member's deals, events, postings, records and balances in PostgreSQL.
//
// Every transaction that it commits shows each deal whole or not at all, and saves how far it has come. So after any failure it
// simply begins again from what the database has. It opens a transaction only when it has all that goes into that.
// journal/changes.md has the reasons.
package mirror

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/pgsetup"
)

const (
	// beat is the least time between two transactions.
	beat = 50 * time.Millisecond
	// gapForPart is several times what it takes to sift one that is held, and to save it.
	gapForPart = 20 * time.Microsecond
	longestGap = 150 * time.Millisecond
	retryAfter = time.Second
)

// Source is the part of a client that a mirror uses.
type Source interface {
	Changes(context.Context, client.Signer, string, client.ChangeRange) iter.Seq2[*client.ChangedBlock, error]
	List(context.Context, client.Signer, client.Listing) iter.Seq2[*client.Page, error]
	Delegates(context.Context, client.Signer, string) ([]client.Delegate, error)
}

// Config describes a mirror.
type Config struct {
	Source     Source
	Member     client.Signer
	Consortium []byte
	// Ledgers is asked from time to time, so that one which joins later is mirrored too.
	Ledgers func() []string
	// Partial says that those are only some of the ledgers.
	Partial  bool
	Postgres *pgx.ConnConfig
	Schema   string
	// FromNow leaves out the deals from before a ledger was first mirrored.
	FromNow bool
	// SkipPruned goes on past changes that the validators no longer have.
	SkipPruned bool
	// Once stops when the tables have all that the ledgers had at the start.
	Once bool
	// Alone names the ledgers whose observer's word is enough.
	Alone []string
	// Note is told what the user should know. It is called on several goroutines.
	Note func(format string, args ...any)

	// room is as in a sieve.
	room int
}

// Run mirrors until the context ends, or something fails that waiting cannot put right.
func Run(ctx context.Context, config Config) error {
	connection := config.Postgres.Copy()
	pgsetup.Prepare(connection)
	var last error
	var waiting patience
	careful, grace := false, pgsetup.AbandonedAfter
	for connected := false; ; {
		p := &pass{Config: config, spare: errors.Is(last, errOvertaken), db: database{schema: config.Schema, careful: careful}}
		p.db.patience, p.db.grace = waiting, grace
		conn, err := pgx.ConnectConfig(ctx, connection)
		if err == nil {
			p.db.conn = conn
			connected, err = true, p.run(ctx)
			_ = conn.Close(ctx) // Whatever was not committed is dropped either way.
		}
		grace = p.db.nextGrace()
		if errors.Is(err, errSilent) {
			waiting = waiting.after(time.Now())
		}
		switch {
		case err == nil || !connected || ctx.Err() != nil:
			return err
		case refusesRow(err) && careful:
			return fmt.Errorf("%w. The mirror leaves nothing out, so change the constraint or trigger that refuses it", err)
		case refusesRow(err):
			careful = true
		case !mayPass(err):
			return err
		case last != nil && err.Error() == last.Error() && !p.saidLevel:
		case errors.Is(err, errOvertaken):
			config.Note("Another mirror has this schema. Waiting to take over from it.")
		default:
			config.Note("Trying again: %v", err)
		}
		last = err
		sleep(ctx, retryAfter)
	}
}

func mayPass(err error) bool {
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		// The classes of connections, deadlocks, resources, locks, shutdowns and the system, and a server that only reads.
		return slices.Contains([]string{"08", "40", "53", "55", "57", "58", "25"}, refusal.Code[:2])
	}
	return !errors.Is(err, client.ErrRejected) && !errors.Is(err, errUnsuitable) || codeOf(err) == client.CodeUnacceptedCut
}

func codeOf(err error) string {
	if failure, ok := errors.AsType[*client.Error](err); ok {
		return failure.Code
	}
	return ""
}

func sleep(ctx context.Context, length time.Duration) {
	select {
	case <-time.After(length):
	case <-ctx.Done():
	}
}

// pass is a mirror for as long as one connection lasts.
type pass struct {
	Config
	db      database
	sieve   *sieve
	feeds   map[string]*feed
	readers sync.WaitGroup
	// spare is set if another mirror has overtaken this one.
	spare bool
	// unsaved is set while the sieve is ahead of the database, and level once the user has been told that it has caught up.
	unsaved, level bool
	// These are set once the user has been told that some deals are left out, and that the mirror is up to date.
	leavesOut, saidLevel bool
	// full has the ledgers of which the user has been told that they wait for room.
	full map[string]bool
	// saved is when the last transaction was sent.
	saved time.Time
	// looked is when silent ledgers were last looked for.
	looked time.Time
}

func (p *pass) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer p.db.running.Wait()
	defer p.readers.Wait()
	defer cancel()
	if err := p.open(ctx); err != nil {
		return err
	}
	for ctx.Err() == nil {
		began := time.Now()
		if err := p.step(ctx); err != nil {
			return err
		}
		if p.level && p.Once {
			return p.sieve.unlistable()
		}
		sleep(ctx, p.gap()-time.Since(began))
	}
	return context.Cause(ctx)
}

// gap is the time between two transactions. Each sifts all that is held back, so there are fewer when that is much.
func (p *pass) gap() time.Duration {
	gap := beat
	for _, l := range p.sieve.Lanes {
		gap += time.Duration(len(l.Held)) * gapForPart
	}
	return min(gap, longestGap)
}

func (p *pass) open(ctx context.Context) (err error) {
	consortium := hex.EncodeToString(p.Consortium)
	if err := p.db.create(ctx, consortium, p.Member.Name); err != nil {
		return err
	}
	if p.spare {
		if err := p.db.awaitRest(ctx); err != nil {
			return err
		}
	}
	p.feeds = map[string]*feed{}
	p.sieve, err = p.db.load(ctx, consortium, p.Member.Name)
	if err != nil {
		return err
	}
	p.sieve.partial, p.sieve.room = p.Partial, p.room
	for name, l := range p.sieve.Lanes {
		if p.db.isReleased { // An upgrade or a change of role may have left its records and balances wrong.
			l.relist()
		}
		if !slices.Contains(p.Ledgers(), name) {
			return fmt.Errorf("%w: the schema also mirrors %s, which cannot be left out; choose another schema", errUnsuitable, name)
		}
	}
	return nil
}

// step takes what has been read, and commits what may be shown.
func (p *pass) step(ctx context.Context) error {
	p.heedSilence(ctx)
	for _, ledger := range p.Ledgers() {
		if err := p.take(ctx, ledger); err != nil {
			return err
		}
	}
	for _, ledger := range p.Ledgers() {
		if err := p.list(ctx, ledger); err != nil {
			return err
		}
	}
	if !p.unsaved {
		return p.db.wait()
	}
	through := p.sieve.sift()
	p.db.write(through)
	if err := p.db.commit(ctx, p.sieve); err != nil {
		return err
	}
	p.unsaved, p.saved = false, time.Now()
	return p.report(through)
}

// report tells the user what a transaction has achieved, once that has committed.
func (p *pass) report(through *sifted) error {
	wasLevel, firstLeftOut := p.level, len(through.leftOut) > 0 && !p.leavesOut
	p.level = p.sieve.isLevel()
	if !firstLeftOut && len(through.listed) == 0 && (wasLevel || !p.level) {
		return nil
	}
	if err := p.db.wait(); err != nil {
		return err
	}
	if firstLeftOut {
		p.leavesOut = true
		p.Note("Deals that may have a part from before a ledger's first changes get no events or postings. They are in splits.")
	}
	for _, ledger := range through.listed {
		p.Note("Listed the records and balances of %s.", ledger)
	}
	if p.level && !wasLevel && p.sieve.unlistable() == nil {
		p.Note("The mirror is up to date.")
		p.saidLevel = true
	}
	return nil
}

// take moves a ledger's blocks from its feed to the sieve.
func (p *pass) take(ctx context.Context, ledger string) error {
	if p.sieve.Lanes[ledger] == nil {
		p.sieve.Lanes[ledger] = newLane()
	}
	l := p.sieve.Lanes[ledger]
	if p.feeds[ledger] == nil {
		p.feeds[ledger] = p.follow(ctx, ledger, l.Cursor)
	}
	if !p.hasRoom(ledger) {
		return nil
	}
	blocks, err := p.feeds[ledger].take()
	if len(blocks) > 0 {
		l.cover(p.feeds[ledger].prefixes)
	}
	for _, block := range blocks {
		if p.Once && block.CaughtUp && !l.caughtUp {
			l.start = &goal{height: block.At.Height}
		}
		p.sieve.add(ledger, block)
		p.unsaved = true
	}
	if err == nil {
		return nil
	}
	delete(p.feeds, ledger)
	if lost, ok := errors.AsType[*client.LostCursorError](err); ok {
		from := lost.Resume()
		p.Note("A cut has lost the blocks of %s from height %d on. Their rows are being removed.", ledger, from.Height)
		p.sieve.markLost(ledger, from.Height)
		l.rewind(from)
		return nil
	}
	if codeOf(err) != client.CodePruned {
		return err
	}
	if !p.SkipPruned {
		return fmt.Errorf("%w. With --skip-pruned, the mirror goes on without those deals", err)
	}
	p.Note("The deals of %s from height %d on have been pruned, and some will be missing.", ledger, l.Cursor.Height+1)
	l.skip()
	return nil
}

// hasRoom says so when a ledger has to wait for one that is silent. Waits for those that are only behind come and go.
func (p *pass) hasRoom(ledger string) bool {
	if p.sieve.wants(ledger) {
		delete(p.full, ledger)
		return true
	}
	for _, awaited := range p.sieve.awaitedLongest() {
		if f := p.feeds[awaited]; f != nil && f.silence() > silentAfter && !p.full[ledger] {
			put(&p.full, ledger, true)
			p.Note("Too much is held back for %s, so the mirror reads no more of %s until that answers.", awaited, ledger)
		}
	}
	return false
}
