package gateway

import "harbourline.example/calltree/internal/ops/view"

func (g *gateway) timers(r *request) (any, error) {
	listing := r.listing()
	if r.err != nil {
		return nil, r.err
	}
	for page, err := range g.Client.Timers(r.ctx, r.signer, listing) {
		if err != nil {
			return nil, err
		}
		return view.OfTimerPage(page), nil
	}
	return nil, errNoPage
}
