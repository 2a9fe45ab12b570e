package drive

import (
	"context"
	"errors"
	"fmt"
	"time"

	"harbourline.example/calltree/tools/promises/record"
)

const makersLimit, checkersLimit = 100, 1000

// desk is a maker and a checker, whose calls begin on one ledger and meet their limits on another.
type desk struct{ maker, checker clerk }

func (r *run) openDesk(ctx context.Context) (err error) {
	r.desk = desk{newClerk("cash/probe.run"), newClerk("cash/probe.run")}
	r.desk.maker.grant.Limits = map[string]int64{"USD": makersLimit}
	r.desk.checker.grant.Limits, r.desk.checker.grant.Paired = map[string]int64{"USD": checkersLimit}, true
	for _, ledger := range []string{"cash", "title"} {
		err = errors.Join(err, r.add(ctx, ledger, r.desk.maker), r.add(ctx, ledger, r.desk.checker))
	}
	return err
}

// useDesk has the maker send each amount alone, and then with the checker, until it commits.
func (r *run) useDesk(ctx context.Context, stop <-chan struct{}) {
	for a := newAuthor(r.Seed, "desk"); passed(time.Second, stop); {
		amount := pick[int64](a, makersLimit, makersLimit+1, checkersLimit, checkersLimit+1)
		root, limited := a.marked("cash"), a.marked("title")
		limited.Steps = append(limited.Steps, step{Op: "limit", Amount: amount})
		root.Steps = append(root.Steps, step{Op: "call", Calls: []*segment{limited}})
		call := a.call(root)
		call.ID, call.Signers = a.label(), []string{member(employer)}

		request := r.asClerk(r.desk.maker, call)
		sendUnder := func(limit int64, keys int) record.Verdict {
			send := r.await(ctx, r.main, call, request)
			what := fmt.Sprintf("%s, of %d under a limit of %d,", call.Name(), amount, limit)
			if send.Code == "beyond_authority" {
				r.expect(record.Scoped, what+" is beyond it", fmt.Sprint(amount > limit), "true")
			}
			if send.Verdict == record.Accepted {
				r.expect(record.Scoped, what+" is within it", fmt.Sprint(amount <= limit), "true")
				r.expect(record.Scoped, what+" names its keys", fmt.Sprint(len(send.Outcome.Actors())), fmt.Sprint(keys))
			}
			return send.Verdict
		}
		if sendUnder(makersLimit, 1) == record.Refused {
			request.Draft = must(r.main.Prepare(request))
			must(0, errors.Join(r.main.Sign(r.desk.maker.Signer, request.Draft), r.main.Countersign(r.desk.checker.Signer, request.Draft)))
			sendUnder(checkersLimit, 2)
		}
	}
}
