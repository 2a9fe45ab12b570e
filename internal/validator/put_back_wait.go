package validator

import (
	"cmp"
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/validator/blockpath"
	"harbourline.example/calltree/internal/validator/driver"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/wire"
)

const (
	// shippersFile lists the node keys of the validators and observers whose backups have answered.
	shippersFile = "shippers"
	// unwitnessedFile says that the validator has waited in vain. Its operator's word turns that into vouchedFile.
	unwitnessedFile, vouchedFile = "unwitnessed", "vouched"
	// backupPatience is as long as a request to storage may go without progress.
	backupPatience = 30 * time.Second

	endedByShownCut = "a shipped backup or a client has seen the cut that ended this epoch, so it makes no block. " +
		"If the ledger's machines have been put back, run `calltree recover`"
	noWitness = ". No other backup or ledger has answered either. Bring one back, or else stop the validator and run " +
		"`calltree validator mark-latest` if it last ran on this very folder, or `calltree recover` if the folder is a copy"
)

// backupWait keeps a ledger that starts from making a block before a witness can show that it has been put back.
//
// A validator's engine hears nothing until every backup that has answered before has answered again. The wait also ends once more
// seats than may lie say that the ledger is running, so that one validator's restart never depends on storage. When its patience
// has run out, one answer will do: that of any of those backups, of a peer that witnesses the ledger, or of its operator.
type backupWait struct {
	// awaited says what is still waited for. It is nil once the wait is over.
	awaited atomic.Pointer[string]
	// ended says that a backup has a cut that has ended the validator's epoch. That holds the engine for as long as it lasts.
	ended atomic.Bool
	// contradicted says that the validator has been shown a lost block, and is about to stop.
	contradicted atomic.Bool
	lastWords    atomic.Pointer[lastWords]
	// heard says of each validator that has reported to this process whether it is stopping, and whether it has a backup.
	heard shippedBlocks
	// none says that the ledger is known to have no backup.
	none atomic.Bool
	// unproved names the shippers that keep an old ledger from its switch (put_back_switch.go).
	unproved atomic.Pointer[[]string]

	// The rest belongs to the replica's watchShipped. shippers are in hex, and sorted. Those that it began with are listed.
	shippers, listed []string
	// unseen are those that this process has yet to find among the validators. Their admission may be in a block to be replayed.
	unseen []string
	// unlisted is set for a folder of a release that kept no list. Any validator may then have a backup.
	unlisted bool
	until    time.Time
	// unwitnessed is set while the folder may have either of the notes about a wait in vain.
	unwitnessed bool
}

// hearing is what a validator that waits has heard so far.
type hearing struct {
	seats *wire.ValidatorSet
	// all has the observers too.
	all     []*wire.Validator
	reports backupReports
	// replayed says that the validator's log has no more blocks, and otherwise that a peer or its operator has answered.
	replayed, otherwise bool
}

func (w *backupWait) holds() bool {
	return w.awaited.Load() != nil || w.ended.Load() || w.contradicted.Load()
}

// begin does nothing for a later replica of the same process.
func (w *backupWait) begin(file string, keptNoList bool, until time.Time) {
	if !w.until.IsZero() {
		return
	}
	listed, err := os.ReadFile(file) // Without it, no backup is known.
	w.listed, w.unlisted, w.until = strings.Fields(string(listed)), keptNoList && err != nil, until
	w.shippers, w.unseen = w.listed, slices.Clone(w.listed)
	if len(w.listed) > 0 || w.unlisted {
		w.awaited.Store(new("it is waiting for its ledger's backups to show that no block has been lost"))
	}
}

// weigh ends the wait if some reports, which have been checked, allow that. It reports whether the wait has been in vain.
func (w *backupWait) weigh(now time.Time, heard hearing) (inVain bool) {
	var silent []string
	var running int
	patient, answered := now.Before(w.until), heard.otherwise
	for _, v := range heard.all {
		report, key := heard.reports[mesh.Key(v.NodeKey)], hex.EncodeToString(v.NodeKey)
		w.unseen = slices.DeleteFunc(w.unseen, func(unseen string) bool { return unseen == key })
		// A backup that is new has nothing from before this start, so its answer is worth nothing.
		ships := slices.Contains(w.listed, key) || w.unlisted && (report.GetReadable() || report == nil && patient)
		answered = answered || ships && report.GetReadable() && isFinal(report)
		if ships && !isFinal(report) {
			silent = append(silent, v.Name)
		}
		if report.GetRunning() && showsOwnBlocks(report) && heard.seats.Seat(v.NodeKey) >= 0 {
			running++
		}
	}
	if len(w.unseen) > 0 && (patient || !heard.replayed) {
		silent = append(silent, "a shipper that was admitted after its last checkpoint")
	}
	if w.awaited.Load() == nil || len(silent) == 0 || running >= heard.seats.Witnesses() || !patient && answered {
		w.awaited.Store(nil)
		return false
	}
	why := "it is waiting for the backup of " + strings.Join(silent, ", ") + " to show that no block has been lost"
	if !patient {
		why += noWitness
	}
	w.awaited.Store(&why)
	return !patient
}

// learn reports whether the shippers have changed.
func (w *backupWait) learn(all []*wire.Validator, reports backupReports) (changed bool) {
	if w.awaited.Load() != nil { // A list that grew meanwhile would let a new backup answer for the old at the next start.
		return false
	}
	var shippers []string
	none := 2*len(reports) > len(all)
	for _, v := range all {
		report, key := reports[mesh.Key(v.NodeKey)], hex.EncodeToString(v.NodeKey)
		if isFinal(report) && report.Readable || !isFinal(report) && slices.Contains(w.shippers, key) {
			shippers = append(shippers, key)
		}
		none = none && !report.GetReadable()
	}
	slices.Sort(shippers)
	w.none.Store(none && len(shippers) == 0)
	changed, w.shippers, w.unlisted = w.unlisted || !slices.Equal(shippers, w.shippers), shippers, false
	return changed
}

func (r *replica) beginBackupWait() {
	view := r.driver.View()
	keptNoList := view.Height > 0 && !rule.CutsNamed.In(view.Format)
	r.backups.begin(r.folder.path(shippersFile), keptNoList, time.Now().Add(cmp.Or(r.BackupPatience, backupPatience)))
	r.backups.unwitnessed = r.folder.has(unwitnessedFile) || r.folder.has(vouchedFile)
	r.noteUnproved(nil)
}

// awaitBackups takes the reports that have been checked, and says whether any is still awaited.
func (r *replica) awaitBackups(reports backupReports) bool {
	w, view := &r.backups, r.driver.View()
	heard, awaited := hearing{seats: view.Validators, all: r.seatsAndObservers(), reports: reports}, w.awaited.Load()
	if awaited != nil {
		r.driver.Look(func(m *blockpath.Machine) { heard.otherwise = m.Witnessed() })
		heard.otherwise = heard.otherwise || r.folder.has(vouchedFile)
		heard.replayed = r.driver.Stranded(r.archive.Highest())
	}
	r.noteWaitInVain(w.weigh(time.Now(), heard))
	if awaited != nil && !w.holds() {
		for _, peer := range driver.Others(r.self, slices.Concat(heard.all, r.newestValidators().GetValidators())) {
			r.driver.Connected(peer) // Its earlier messages were dropped.
		}
	}
	if w.learn(heard.all, reports) {
		if err := durable.Replace(r.folder.path(shippersFile), []byte(strings.Join(w.shippers, "\n")), 0o600); err != nil {
			r.Log.Warn("cannot note who ships backups, so it would not wait for those at its next start", "error", err)
		}
	}
	return w.awaited.Load() != nil
}

// noteWaitInVain lets the operator vouch for the folder. That word lasts only until the ledger has made a block.
func (r *replica) noteWaitInVain(inVain bool) {
	var err error
	switch w := &r.backups; {
	case inVain && !w.unwitnessed:
		r.Log.Error(*w.awaited.Load())
		w.unwitnessed, err = true, durable.Replace(r.folder.path(unwitnessedFile), nil, 0o600)
	case w.unwitnessed && r.driver.HasKeptUp():
		err = errors.Join(os.RemoveAll(r.folder.path(unwitnessedFile)), os.RemoveAll(r.folder.path(vouchedFile)), r.folder.sync())
		w.unwitnessed = false
	}
	if err != nil {
		r.Log.Warn("cannot note whether it has found a witness", "error", err)
	}
}

// vouch takes an operator's word in the place of a witness, and reports whether the validator had waited for one in vain.
func (f *folder) vouch() (needed bool, _ error) {
	err := os.Rename(f.path(unwitnessedFile), f.path(vouchedFile))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return true, errors.Join(err, f.sync())
}

func (f *folder) has(note string) bool {
	_, err := os.Stat(f.path(note))
	return err == nil
}
