package gateway

import (
	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/view"
)

func (g *gateway) inbox(r *request) (any, error) {
	ledger, ended := r.required("ledger"), r.flag("ended")
	if r.err != nil {
		return nil, r.err
	}
	drafts, err := g.Client.Inbox(r.ctx, r.signer, ledger, ended)
	if err != nil {
		return nil, err
	}
	views := make([]view.SharedDraft, len(drafts))
	for i, shared := range drafts {
		if views[i], err = view.OfSharedDraft(shared); err != nil {
			return nil, err
		}
	}
	return struct {
		Drafts []view.SharedDraft `json:"drafts"`
	}{views}, nil
}

func (g *gateway) send(r *request) (any, error) {
	d, err := g.readDraft(r)
	if err != nil {
		return nil, err
	}
	shared, err := g.Client.Send(r.ctx, r.signer, d)
	if err != nil {
		return g.unshared(r, d, err)
	}
	return view.OfSharedDraft(shared)
}

func (g *gateway) rehearse(r *request) (any, error) {
	d, err := g.readDraft(r)
	if err != nil {
		return nil, err
	}
	rehearsal, err := g.Client.Rehearsal(r.ctx, r.signer, d)
	if err != nil {
		return g.unshared(r, d, err)
	}
	return g.deliver(r, client.Call{Draft: rehearsal})
}

// unshared says why a draft was not sent or rehearsed.
func (g *gateway) unshared(r *request, d *client.Draft, err error) (any, error) {
	clash, err := view.Unshared(r.ctx, g.Client, r.signer, d, err)
	if clash == nil {
		return nil, err
	}
	return clash, err
}

// withdraw succeeds only if the draft will never commit. If it has, that is the body of a conflict.
func (g *gateway) withdraw(r *request) (any, error) {
	var file draftFile
	r.decode(&file)
	wantsReceipt := r.flag("receipt")
	d, err := g.parseDraft(r, file)
	if err != nil {
		return nil, err
	}
	stands, err := g.Client.Withdraw(r.ctx, r.signer, d)
	if err != nil {
		return nil, err
	}
	return withReceipt(view.OfOutcome(stands.Id, stands, stands.Err()), stands, wantsReceipt), view.Unwithdrawn(stands)
}
