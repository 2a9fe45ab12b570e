package validator

import (
	"sync/atomic"
	"time"

	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/wire"
)

// A validator that has been shown a lost block may be the only one that has, and its links may not be up yet. So it orders
// nothing more, but goes on showing that block until the other seats say that they are stopping too.

const (
	// lastWordsTake is how long it then gives its links to carry its own word.
	lastWordsTake = 200 * time.Millisecond
	// lastWordsPatience is how long it waits for seats that are down, or that lack the blocks to judge by.
	lastWordsPatience = 5 * time.Second
)

// lastWords is why a validator is about to stop.
type lastWords struct {
	cause error
	// shown is what a client has shown. What a backup has is in the validator's reports.
	shown []*wire.Certificate
	said  atomic.Bool
}

// beginToStop reports whether this is the first cause.
func (r *replica) beginToStop(cause error, shown []*wire.Certificate) (first bool) {
	if r.backups.contradicted.Swap(true) {
		return false
	}
	words := &lastWords{cause: r.folder.noteRollback(cause), shown: shown}
	r.backups.lastWords.Store(words)
	time.AfterFunc(lastWordsPatience, func() { r.stop(words.cause) })
	return true
}

// sayLastWords comes after each exchange of reports, and reports whether the validator is about to stop.
func (r *replica) sayLastWords(reports backupReports) bool {
	words := r.backups.lastWords.Load()
	switch {
	case words == nil:
		return false
	case reports.allStop(r.driver.View().Validators, r.self):
		if !words.said.Swap(true) {
			time.AfterFunc(lastWordsTake, func() { r.stop(words.cause) })
		}
	case words.shown != nil:
		r.passOn(words.shown)
	}
	return true
}

// allStop reports whether a quorum of some seats is stopping, with every seat that has reported at all.
func (reports backupReports) allStop(seats *wire.ValidatorSet, self mesh.Key) bool {
	var stopping int
	for _, v := range seats.GetValidators() {
		switch key := mesh.Key(v.NodeKey); {
		case key == self || reports[key].GetStopping():
			stopping++
		case reports[key] != nil:
			return false
		}
	}
	return stopping >= seats.Quorum()
}
