package contract_test

import (
	"errors"
	"testing"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contracttest"
)

const idle contract.Remote[none, none] = "far/c.idle"

func callOnce(t *testing.T, run func(contract.Context, none) (none, error)) *contracttest.Submission {
	nothing := method(func(contract.Context) none { return none{} })
	return start(t, nil, methods{"run": contract.Func(run, contract.AnyMember), "idle": nothing}).Call("near/c.run", none{}, "alice")
}

func TestAContractsTestShowsAPutThatForwardWouldSkip(t *testing.T) {
	callOnce(t, func(ctx contract.Context, _ none) (none, error) {
		defer items.Put(ctx, "k", item{1})
		return idle.Forward(ctx, none{})
	}).MustAbort(contract.Failed)
}

func TestAMethodMayForwardFromAScanAndDeferAWait(t *testing.T) {
	callOnce(t, func(ctx contract.Context, _ none) (none, error) {
		defer ctx.RequireSigner("alice")
		defer idle.Start(ctx, none{}).Wait()
		items.Put(ctx, "k", item{1})
		for range items.Scan(ctx, "", "") {
			return idle.Forward(ctx, none{})
		}
		return none{}, errors.New("there is no item")
	}).MustCommit(nil)
}

func TestAnErrorBesideAForwardFailsTheTree(t *testing.T) {
	for _, run := range []func(contract.Context, none) (none, error){
		func(ctx contract.Context, _ none) (_ none, err error) {
			defer func() { err = errors.New("the books do not balance") }()
			return idle.Forward(ctx, none{})
		},
		func(ctx contract.Context, _ none) (none, error) {
			defer func() { _, _ = idle.Forward(ctx, none{}) }()
			return none{}, errors.New("the books do not balance")
		},
	} {
		callOnce(t, run).MustAbort(contract.Failed)
	}
}
