package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/delegation"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// viewer is the signer of a good permit.
type viewer struct {
	name string
	key  []byte
	// seesAll is set for an auditor, and for one of this ledger's validators or observers, which has the data anyway.
	seesAll bool
	// seesOutline is set if the answer will be only an outline for one who is shut out.
	seesOutline bool
	// scope narrows what a delegate is shown of its member's.
	scope delegation.Scope
	// judged is the view by which the permit was accepted.
	judged  *ledger.View
	expires time.Time
}

// stands reports whether the permit is still good, and nothing has changed on which that depends.
func (v viewer) stands(view *ledger.View) bool {
	return view != nil && view.Members[v.name] == v.judged.Members[v.name] && view.Validators == v.judged.Validators &&
		view.IsObserver(v.key) == v.judged.IsObserver(v.key) && time.Now().Before(v.expires) && v.judgeBy(view) == nil
}

// authorize checks a permit for one method, on a validator that has caught up.
// If it is to see all, its signer must be one who does.
func (s *Server) authorize(ctx context.Context, signed *wire.SignedPermit, method string, all bool) (viewer, error) {
	return s.authorizeBy(ctx, s.ready, signed, method, all)
}

func (s *Server) authorizeBy(
	ctx context.Context, judge func() (*ledger.View, error), signed *wire.SignedPermit, method string, all bool,
) (viewer, error) {
	view, err := judge()
	if err != nil {
		return viewer{}, err
	}
	who, err := s.identify(view, signed, method)
	if err != nil {
		return viewer{}, connect.NewError(connect.CodeUnauthenticated, err)
	}
	visitorOf(ctx).vouch(who.key)
	who.seesOutline = method == "Inspect"
	return who, cmp.Or(who.maySee(all), s.checkInTouch(who))
}

// checkInTouch refuses a delegate while the validator is not keeping up with its ledger, since it may have missed a revocation.
// A member's own key is still answered, so that members can read a ledger that has lost its quorum.
func (s *Server) checkInTouch(who viewer) error {
	if who.scope.Delegate() != nil && s.config.Lags != nil && s.config.Lags() {
		return unavailable(errors.New("this validator is behind, and cannot tell whether a delegate has been revoked; ask another"))
	}
	return nil
}

// isShutOut reports whether the ledger has had a cut which may have brought back this key, and has not been reopened since.
func (v viewer) isShutOut() bool {
	return v.judged.Cut.GetUnconfirmed() && v.judged.Validators.Seat(v.key) < 0
}

func (v viewer) maySee(all bool) error {
	if v.isShutOut() && !v.seesOutline {
		closed := &wire.Fault{Cause: string(reason.Unconfirmed), Details: []string{v.judged.Validators.Ledger}}
		return unavailable(errors.New(reason.Text(closed)))
	}
	if all && !v.seesAll {
		err := fmt.Errorf("only auditors and validators see other members' business, and %s is neither", v.name)
		if !v.scope.Whole() {
			err = fmt.Errorf("%s/%s sees other members' business only if its member is an auditor, and it may read the whole ledger",
				v.name, v.scope.Delegate().Name)
		}
		return connect.NewError(connect.CodePermissionDenied, err)
	}
	return nil
}

// recheck fails if a viewer has lost its access since its permit was accepted. A request may wait for long, so this comes
// between reading anything and sending it.
func (s *Server) recheck(who viewer, all bool) error {
	view := s.config.Backend.View()
	if view == nil {
		return errNotReady()
	}
	if err := who.judgeBy(view); err != nil {
		return connect.NewError(connect.CodeUnauthenticated, err)
	}
	return cmp.Or(who.maySee(all), s.checkInTouch(who))
}

// judgeBy gives a viewer the role that its key has in a view, if any.
func (v *viewer) judgeBy(view *ledger.View) (err error) {
	v.judged, v.seesAll = view, true
	if view.Validators.Seat(v.key) >= 0 || view.IsObserver(v.key) {
		return nil
	}
	v.scope, err = view.KeysAt(time.Now().UnixMilli()).Scope(v.name, v.key)
	v.seesAll = view.Members[v.name].GetAuditor() && v.scope.Whole()
	return err
}

func (s *Server) identify(view *ledger.View, signed *wire.SignedPermit, method string) (viewer, error) {
	permit, err := request.ParsePermit(s.config.Consortium, signed)
	if err != nil {
		return viewer{}, err
	}
	if err := s.checkLedger(permit.Ledger); err != nil {
		return viewer{}, err
	}
	if permit.Method != method {
		return viewer{}, fmt.Errorf("the permit is for %.80q, not %s", permit.Method, method)
	}
	if left := time.Until(time.UnixMilli(permit.ExpiresMs)); left < 0 || left > limits.PermitLife {
		return viewer{}, fmt.Errorf("the permit must expire within the next %v; check the clock", limits.PermitLife)
	}
	who := viewer{
		name: permit.Signer, key: permit.Claim.Signature.PublicKey, expires: time.UnixMilli(permit.ExpiresMs),
	}
	if err := who.judgeBy(view); err != nil {
		return viewer{}, err
	}
	if !s.config.Verifier.Signatures([]identity.Claim{permit.Claim})[0] {
		return viewer{}, errors.New("the permit's signature does not match")
	}
	return who, nil
}
