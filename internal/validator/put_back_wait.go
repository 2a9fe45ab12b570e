package validator

import (
	"cmp"
	"encoding/hex"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/validator/driver"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/wire"
)

const (
	// shippersFile lists the node keys of the validators and observers whose backups have answered.
	shippersFile = "shippers"
	// backupPatience is as long as a request to storage may go without progress.
	backupPatience = 30 * time.Second

	endedByShippedCut = "a shipped backup has seen the cut that ended this epoch, so it makes no block. " +
		"If the ledger's machines have been put back, run `calltree recover`"
)

// backupWait keeps a ledger that starts from making a block before its backups can show that it has been put back.
//
// A validator's engine hears nothing until every backup that has answered before has answered again. The wait also ends once more
// seats than may lie say that the ledger is running, so that one validator's restart never depends on storage. And it ends when
// its patience does, since a backup that is gone for good looks like one that is slow.
type backupWait struct {
	// awaited names the shippers that are still waited for. It is nil once the wait is over.
	awaited atomic.Pointer[string]
	// ended says that a backup has a cut that has ended the validator's epoch. That holds the engine for as long as it lasts.
	ended atomic.Bool

	// The rest belongs to the replica's watchShipped. shippers are in hex, and sorted.
	shippers []string
	// unseen are those that this process has yet to find among the validators. Their admission may be in a block to be replayed.
	unseen []string
	until  time.Time
}

func (w *backupWait) holds() bool { return w.awaited.Load() != nil || w.ended.Load() }

// begin does nothing for a later replica of the same process.
func (w *backupWait) begin(file string, until time.Time) {
	if !w.until.IsZero() {
		return
	}
	listed, _ := os.ReadFile(file) // Without it, no backup is known.
	w.shippers, w.until = strings.Fields(string(listed)), until
	if w.unseen = slices.Clone(w.shippers); len(w.shippers) > 0 {
		w.awaited.Store(new("its ledger"))
	}
}

// weigh ends the wait if some reports, which have been checked, allow that.
func (w *backupWait) weigh(now time.Time, set *wire.ValidatorSet, all []*wire.Validator, reports backupReports) {
	var silent []string
	var running int
	for _, v := range all {
		report := reports[mesh.Key(v.NodeKey)]
		w.unseen = slices.DeleteFunc(w.unseen, func(key string) bool { return key == hex.EncodeToString(v.NodeKey) })
		if !isFinal(report) && slices.Contains(w.shippers, hex.EncodeToString(v.NodeKey)) {
			silent = append(silent, v.Name)
		}
		if report.GetRunning() && set.Seat(v.NodeKey) >= 0 {
			running++
		}
	}
	if len(w.unseen) > 0 {
		silent = append(silent, "a shipper that was admitted after its last checkpoint")
	}
	if w.awaited.Load() == nil || len(silent) == 0 || running >= set.Witnesses() || !now.Before(w.until) {
		w.awaited.Store(nil)
	} else {
		w.awaited.Store(new(strings.Join(silent, ", ")))
	}
}

// learn reports whether the shippers have changed.
func (w *backupWait) learn(all []*wire.Validator, reports backupReports) (changed bool) {
	var shippers []string
	if w.awaited.Load() != nil {
		shippers = slices.Clone(w.unseen)
	}
	for _, v := range all {
		report, key := reports[mesh.Key(v.NodeKey)], hex.EncodeToString(v.NodeKey)
		if isFinal(report) && report.Readable || !isFinal(report) && slices.Contains(w.shippers, key) {
			shippers = append(shippers, key)
		}
	}
	slices.Sort(shippers)
	changed, w.shippers = !slices.Equal(shippers, w.shippers), shippers
	return changed
}

func (r *replica) beginBackupWait() {
	r.backups.begin(r.folder.path(shippersFile), time.Now().Add(cmp.Or(r.BackupPatience, backupPatience)))
}

// awaitBackups takes the reports that have been checked, and says whether any is still awaited.
func (r *replica) awaitBackups(reports backupReports) bool {
	w, all, now := &r.backups, r.seatsAndObservers(), time.Now()
	awaited := w.awaited.Load()
	if w.weigh(now, r.driver.View().Validators, all, reports); awaited != nil && !w.holds() {
		if !now.Before(w.until) {
			r.Log.Warn("going on without a backup that would show whether the ledger has been put back", "of", *awaited)
		}
		for _, peer := range driver.Others(r.self, slices.Concat(all, r.newestValidators().GetValidators())) {
			r.driver.Connected(peer) // Its earlier messages were dropped.
		}
	}
	if w.learn(all, reports) {
		if err := durable.Replace(r.folder.path(shippersFile), []byte(strings.Join(w.shippers, "\n")), 0o600); err != nil {
			r.Log.Warn("cannot note who ships backups, so it would not wait for those at its next start", "error", err)
		}
	}
	return w.awaited.Load() != nil
}
