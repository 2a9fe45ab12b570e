package contract

import (
	"reflect"

	"harbourline.example/calltree/contract/internal/fault"
	"harbourline.example/calltree/internal/protocol/reason"
)

// Remote names a method as ledger/contract.method, with the types of its arguments and its result. It may be on this
// ledger or any other. If a call fails, the whole tree aborts, so there is no error to handle.
type Remote[A, R any] string

// Call makes a call and waits for its result.
func (r Remote[A, R]) Call(ctx Context, args A) R { return r.start(ctx, args, false).Wait() }

// Start begins a call that runs beside the caller. The tree commits only if it succeeds, even if nobody waits for it.
func (r Remote[A, R]) Start(ctx Context, args A) Pending[R] { return r.start(ctx, args, true) }

func (r Remote[A, R]) start(ctx Context, args A, beside bool) Pending[R] {
	ctx.run.scans.calling(beside)
	return Pending[R]{ctx: ctx, method: string(r), call: ctx.host.Start(string(r), operand(ctx, args))}
}

// Forward ends the method with a call whose result becomes the method's own. The result skips this ledger on its way
// back, which saves a block. Forward returns a zero result and no error, and the method must return just those. The tree
// fails if it returns anything else, or uses its context again, even in a deferred function.
func (r Remote[A, R]) Forward(ctx Context, args A) (result R, err error) {
	ctx.forward(string(r), encodeExactly(ctx, args), nil)
	return result, nil
}

// ForwardWith is Forward for a method that adds fields of its own. Its result, Joined, is the fields of own together
// with those of the call's result. The called ledger sees own.
func ForwardWith[Joined, A, R, Own any](ctx Context, r Remote[A, R], args A, own Own) (result Joined, err error) {
	ctx.forward(string(r), encodeExactly(ctx, args), encodeExactly(ctx, own))
	return result, nil
}

func (c Context) forward(method string, args, fields []byte) {
	c.host.Forward(method, args, fields)
	c.run.forwarded = true
}

// Pending is a call that has been started.
type Pending[R any] struct {
	ctx    Context
	method string
	call   int
}

// Wait returns the call's result. The tree is rejected as failed if that lacks a field of R or has one of another
// type. Fields that R does not know are ignored, so that the called contract can add some.
func (p Pending[R]) Wait() R {
	encoded := p.ctx.host.Wait(p.call)
	p.ctx.run.scans.answered()
	return resultOf[R](p.ctx.host, p.method, encoded)
}

func resultOf[R any](host Host, method string, encoded []byte) R {
	result, err := decode[R](host, encoded, fromCallee)
	if unfit := layoutOf(reflect.TypeFor[R]()).unfit; unfit != "" {
		fault.Worded(unfit, reason.UnfitResultType, method).Reject(host, Failed)
	}
	if err != nil {
		fault.At("the result of "+method, err).Reject(host, Failed)
	}
	return result
}
