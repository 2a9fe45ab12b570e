package drive

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/tools/promises/record"
)

// persist asks again through an outage. Everything that is asked of an inbox is safe to repeat.
func persist[T any](ctx context.Context, ask func() (T, error)) (T, error) {
	for {
		got, err := ask()
		if ctx.Err() != nil || !slices.Contains([]string{"unavailable", "overloaded", client.CodePending}, answer(err)) {
			return got, err
		}
		time.Sleep(usualLatency)
	}
}

// cosign passes a call of two signers through its root's inbox. The withdrawer, if there is one, sets out to stop it that
// long after it is submitted, which may be before.
func (c *clients) cosign(ctx context.Context, call *record.Call, withdrawer string, after time.Duration) {
	request := c.request(call, 0)
	draft, submitter, cosigner := must(c.main.Prepare(request)), request.Signers[0], request.Signers[1]
	_, err := persist(ctx, func() (*client.SharedDraft, error) { return c.main.Send(ctx, submitter, draft) })
	c.expect(record.Answered, "sending a draft", answer(err), succeeded)
	if err != nil {
		return
	}
	for _, third := range []string{auditor, member(0)} {
		if !slices.Contains(call.Signers, third) {
			c.expect(record.Private, "another's draft in the inbox of "+third, fmt.Sprint(c.find(ctx, third, draft) != nil), "false")
		}
	}
	found := c.find(ctx, cosigner.Name, draft)
	c.expect(record.Fresh, "a draft in its co-signer's inbox", fmt.Sprint(found != nil), "true")
	if found == nil {
		return
	}
	signed, err := persist(ctx, func() (*client.SharedDraft, error) { return c.spare.Send(ctx, cosigner, found) })
	c.expect(record.Answered, "co-signing a draft", answer(err), succeeded)
	if err != nil {
		return
	}
	withdrawn := make(chan struct{})
	time.AfterFunc(after, func() {
		defer close(withdrawn)
		if withdrawer != "" {
			c.withdraw(ctx, call, withdrawer, draft)
		}
	})
	time.Sleep(-after)
	submission := client.Call{Draft: signed.Draft, Signers: request.Signers[:1], Patience: usualPatience}
	c.await(ctx, c.main, call, submission)
	<-withdrawn
	c.await(ctx, c.spare, call, submission)
}

// find returns a draft as a member's inbox has it, or nil.
func (c *clients) find(ctx context.Context, asker string, draft *client.Draft) *client.Draft {
	root, _, _ := strings.Cut(draft.Call().Method, "/")
	inbox, err := persist(ctx, func() ([]*client.SharedDraft, error) { return c.spare.Inbox(ctx, c.signers[asker], root, false) })
	c.expect(record.Answered, "listing an inbox", answer(err), succeeded)
	for _, shared := range inbox {
		if shared.Digest() == draft.Digest() {
			return shared.Draft
		}
	}
	return nil
}

func (c *clients) withdraw(ctx context.Context, call *record.Call, signer string, draft *client.Draft) {
	send := &record.Send{Sent: time.Now()}
	outcome, err := persist(ctx, func() (*client.Outcome, error) { return c.spare.Withdraw(ctx, c.signers[signer], draft) })
	send.Saved = time.Now()
	if err != nil {
		send.Reason = err.Error()
	} else {
		send.Outcome = outcome.Outcome
	}
	call.Withdrawal = send
}
