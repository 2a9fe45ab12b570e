package batch

import (
	"context"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// A file that is run again begins with lines that have committed. Sending those again is safe, but slow: a ledger takes only a
// few repeats in each block, since anyone could flood it with them. So a run asks about its lines first, many in one query, for
// as long as it keeps finding some that are done. The answers are certified, and any line that they do not settle is sent.

// askedTogether is the most lines in one query.
const askedTogether = 256

// lookUp reports those of some lines that have been applied, and sends the rest.
func (s Sender) lookUp(ctx context.Context, lines []*Line, places []int, arrivals chan<- news) {
	byAsker := map[idKey][]int{}
	for _, place := range places {
		asker := idKey{ledger: lines[place].Ledger(), submitter: lines[place].Signers[0]}
		byAsker[asker] = append(byAsker[asker], place)
	}
	for asker, places := range byAsker {
		go func() {
			var ids []string
			for _, place := range places {
				ids = append(ids, lines[place].ID)
			}
			// If the question fails, sending the lines finds out what is wrong.
			outcomes, err := s.statuses(ctx, asker, ids...)
			for n, place := range places {
				if err == nil && lines[place].isDone(outcomes[n]) {
					arrivals <- news{place, outcomes[n], nil, false}
					arrivals <- news{place, outcomes[n], nil, true}
				} else if ctx.Err() == nil {
					s.start(lines[place], place, arrivals)
				}
			}
		}()
	}
}

// statuses asks about some ids of one submitter on one ledger.
func (s Sender) statuses(ctx context.Context, owner idKey, ids ...string) ([]*client.Outcome, error) {
	if s.Silence > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, s.Silence)
		defer cancel()
	}
	return s.Client.Statuses(ctx, s.Keys[owner.submitter], owner.ledger, owner.submitter, ids...)
}

// isDone reports whether an outcome shows that this very call has been applied on every ledger.
func (l *Line) isDone(outcome *client.Outcome) bool {
	return outcome.Status == wire.Status_STATUS_COMMITTED && outcome.Applied && len(outcome.DroppedBy) == 0 && l.isOf(outcome)
}

// isOf reports whether an outcome is of this very call.
func (l *Line) isOf(outcome *client.Outcome) bool {
	intent := request.Intent(&wire.Call{Method: l.Method, Args: l.Args, Signers: l.Signers})
	return string(outcome.Intent) == string(intent[:])
}
