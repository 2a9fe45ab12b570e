package validator

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/internal/validator/blockpath"
	"harbourline.example/calltree/internal/validator/driver"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

// A validator that has been shown a lost block may be the only one that has, and one seat does not stop a ledger. So it orders
// nothing more, but goes on showing that block until the other seats say that they are stopping too. That needs no replica.
//
// Any other witness outlives the validator, but a backup has no voice except its shipper's. So a shipper stays until a quorum is
// stopping, however long that takes, and takes that up again if it is restarted. The others soon give up on seats that are down.

const (
	lastWordsEvery = 50 * time.Millisecond
	// lastWordsTake is how long a validator gives its links to carry its own word, once it has heard enough.
	lastWordsTake = 200 * time.Millisecond
	// lastWordsPatience is how long it waits for seats that are down, or that lack the blocks to judge by.
	lastWordsPatience = 5 * time.Second
	// untoldFile has a shipper's report until a quorum is stopping. It counts only beside a rolledBackFile.
	untoldFile = "untold"
)

// lastWords is why a validator is about to stop.
type lastWords struct {
	cause error
	// report has what its own backup shows, and shown is what a client has shown.
	report *nodepb.BackupReport
	shown  []*wire.Certificate
	// seats and observers are those of its last block. After a restart it has only the set that its links show.
	seats     *wire.ValidatorSet
	observers []*wire.Validator
}

func (w *lastWords) speaksForBackup() bool { return len(shippedIn(w.report)) > 0 }

func (w *lastWords) String() string {
	if w.speaksForBackup() {
		return "it stops once a quorum has seen what its backup has, and the ledger then needs `calltree recover`: " + w.cause.Error()
	}
	return "it is stopping: " + w.cause.Error()
}

// beginToStop reports whether this is the first cause.
func (r *replica) beginToStop(cause error, shown []*wire.Certificate) (first bool) {
	if r.backups.contradicted.Swap(true) {
		return false
	}
	view := r.driver.View()
	words := &lastWords{report: r.ownReport(), shown: shown, seats: view.Validators, observers: view.Observers}
	var err error
	if words.speaksForBackup() {
		err = durable.Replace(r.folder.path(untoldFile), encodePast(&nodepb.Past{Backup: words.report}), 0o600)
	} else {
		err = os.RemoveAll(r.folder.path(untoldFile))
	}
	words.cause = errors.Join(r.folder.noteRollback(cause), err)
	r.backups.lastWords.Store(words)
	return true
}

// recallPutBack refuses a folder that has been put back, unless the validator has yet to tell the others. It then does only that.
func (n *node) recallPutBack() error {
	refusal := n.folder.refuseRollback()
	var untold nodepb.Past
	encoded, err := os.ReadFile(n.folder.path(untoldFile))
	if refusal == nil || err != nil || proto.Unmarshal(encoded, &untold) != nil || untold.Backup == nil {
		return refusal
	}
	n.backups.contradicted.Store(true)
	n.backups.lastWords.Store(&lastWords{cause: refusal, report: untold.Backup})
	return nil
}

// replicateUnlessPutBack leaves it to sayLastWords to end a validator whose ledger has been put back.
func (n *node) replicateUnlessPutBack(ctx context.Context) error {
	if n.backups.lastWords.Load() != nil {
		return nil
	}
	if err := n.replicate(ctx); !errors.Is(err, blockpath.ErrRolledBack) {
		return err
	}
	return nil
}

// sayLastWords waits until the validator has some, and stops it once they have been heard.
func (n *node) sayLastWords(ctx context.Context) error {
	var words *lastWords
	for ; words == nil; words = n.backups.lastWords.Load() {
		if !pause(ctx, shippedCheckEvery) {
			return nil
		}
	}
	n.Log.Error(words.String())
	for began, enough := time.Now(), false; !enough; {
		seats := words.seats
		if seats == nil {
			seats = n.newestValidators()
		}
		heard, patient, wait := n.backups.heard.all(), time.Since(began) < lastWordsPatience, shippedCheckEvery
		n.tell(words, slices.Concat(seats.GetValidators(), words.observers), heard)
		enough = heard.letStop(seats, n.self, words.speaksForBackup(), patient)
		if enough {
			wait = lastWordsTake
		} else if patient {
			wait = lastWordsEvery
		}
		if !pause(ctx, wait) {
			return nil
		}
	}
	n.stop(errors.Join(words.cause, os.RemoveAll(n.folder.path(untoldFile))))
	return nil
}

func pause(ctx context.Context, length time.Duration) (running bool) {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(length):
		return true
	}
}

func (n *node) tell(words *lastWords, all []*wire.Validator, heard backupReports) {
	for _, other := range driver.Others(n.self, all) {
		if rule.CutsNamed.In(n.speaks(other[:])) {
			report := proto.CloneOf(words.report)
			report.Asks = !heard[other].GetStopping()
			n.sendReport(other, report)
		}
		if words.shown != nil {
			n.sendShown(other, words.shown)
		}
	}
}

// hearOfStop notes whether a validator is stopping. One of an earlier release cannot say so, and its answer must do.
func (n *node) hearOfStop(from mesh.Key, report *nodepb.BackupReport) {
	answers := n.backups.lastWords.Load() != nil && showsOwnBlocks(report) && !rule.StopsAcknowledged.In(n.speaks(from[:]))
	n.backups.heard.update(from, func(last *nodepb.BackupReport) *nodepb.BackupReport {
		return &nodepb.BackupReport{Stopping: last.GetStopping() || report.Stopping || answers, Readable: report.Readable}
	})
}

// overhearStop takes a message on the archive's channel while there is no replica.
func (n *node) overhearStop(from mesh.Key, message []byte) {
	var past nodepb.Past
	if n.backups.lastWords.Load() != nil && untrusted.UnmarshalPeer(message, &past) == nil && past.Backup != nil {
		n.hearOfStop(from, past.Backup)
	}
}

// letStop reports whether a validator has said enough. One that hears a shipper stop uses up its patience, since that shipper
// would wait for ever if the answers that it needs were lost.
func (reports backupReports) letStop(seats *wire.ValidatorSet, self mesh.Key, speaksForBackup, patient bool) bool {
	if speaksForBackup {
		return reports.allStop(seats, self) || !patient && reports.quorumStops(seats, self)
	}
	for _, report := range reports {
		if report.Stopping && report.Readable {
			return !patient
		}
	}
	return !patient || reports.allStop(seats, self)
}

// allStop reports whether a quorum of some seats is stopping, with every seat that has reported at all.
func (reports backupReports) allStop(seats *wire.ValidatorSet, self mesh.Key) bool {
	runsOn := func(v *wire.Validator) bool {
		report := reports[mesh.Key(v.NodeKey)]
		return report != nil && !report.Stopping
	}
	return reports.quorumStops(seats, self) && !slices.ContainsFunc(seats.GetValidators(), runsOn)
}

// quorumStops reports whether so many seats are stopping that the rest can certify nothing, even if some of those lie.
func (reports backupReports) quorumStops(seats *wire.ValidatorSet, self mesh.Key) bool {
	var stopping int
	for _, v := range seats.GetValidators() {
		if key := mesh.Key(v.NodeKey); key == self || reports[key].GetStopping() {
			stopping++
		}
	}
	return stopping >= seats.Quorum()
}
