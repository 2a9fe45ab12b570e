package contract

// Asker is a Host that has ports. Every ledger's Host is one.
type Asker interface {
	// Ask places a try through the port that has the contract's name, and returns its result.
	Ask(terms []byte) (result []byte)
	// AskCall is Ask with a port.Call as its terms. Its result is JSON.
	AskCall(method string, args []byte) (result []byte)
	// Asked returns the tries that the tree has placed through that port.
	Asked() []Order
	// Place returns that port's place.
	Place() []byte
	// RequireReconciled refuses the tree while that port is stopped, or its audit leaves a part out.
	RequireReconciled(part string)
}

// Ask has the outside system behind the port of this contract's name place a hold, and returns that system's result. The hold is
// confirmed if the tree commits, and is otherwise cancelled. If the outside system turns it down or does not answer, the whole
// tree aborts, so there is no error to handle.
//
// A dry run asks nothing, and is given the result that governance has set for that.
func (c Context) Ask(terms []byte) (result []byte) { return c.host.(Asker).Ask(terms) }

// Outside names a method of the outside system behind the port of this contract's name.
type Outside[A, R any] string

// Ask is [Context.Ask] with the terms of a port that has callers, which are those that a database or a service expects.
func (method Outside[A, R]) Ask(ctx Context, args A) R {
	return resultOf[R](ctx.host, string(method), ctx.host.(Asker).AskCall(string(method), operand(ctx, args)))
}

// Order is a try that has been placed through a port.
type Order struct {
	ID    [16]byte
	Terms []byte
}

// Asked returns the tries that this attempt of the deal has placed through the port of this contract's name, oldest first. Each
// is held, unless a parallel call is still waiting for it. A dry run has none.
//
// An outside system must reject a try that lacks only what its own attempt holds, since no retry would fare better. So terms
// should name these, or the first of them.
func (c Context) Asked() []Order { return c.host.(Asker).Asked() }

// Place returns the bytes by which governance has named the outside system behind the port of this contract's name.
func (c Context) Place() []byte { return c.host.(Asker).Place() }

// RequireReconciled refuses the tree while the port of this contract's name is stopped, as it is after a cut and while the books
// differ, or while its witnesses' audit leaves out a part of the books, such as one token. It is for a method that asks nothing,
// but moves what that part backs. A silent or closed port passes.
func (c Context) RequireReconciled(part string) { c.host.(Asker).RequireReconciled(part) }
