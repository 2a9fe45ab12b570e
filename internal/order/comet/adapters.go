package comet

import (
	"bytes"
	"context"
	"errors"
	"sync"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"harbourline.example/calltree/internal/order/comet/cometpb"
)

// These types fill the state machine's sockets. Each embeds a nil interface for the methods that the first block of a
// chain never calls, and runs on the state machine's goroutine, under its lock.

// application makes and judges proposals. Blocks are executed elsewhere.
type application struct {
	proxy.AppConnConsensus
	*instance
}

func (a application) PrepareProposal(context.Context, *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	a.prepared = a.propose()
	tx := transaction(a.prepared)
	a.payloads.Store(string(tx), a.prepared)
	return &abci.ResponsePrepareProposal{Txs: [][]byte{tx}}, nil
}

func (a application) ProcessProposal(_ context.Context, r *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	if a.accepts(r.Hash) {
		return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_ACCEPT}, nil
	}
	return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
}

// accepts demands that a block proposed again is the one that a quorum prevoted. CometBFT is content with any polka in
// that round, which would let a liar name whom it likes as the author, and so as the next leader.
func (a application) accepts(hash []byte) bool {
	if proposal := a.machine.Proposal; proposal != nil && proposal.POLRound >= 0 {
		polka, _ := a.machine.Votes.Prevotes(proposal.POLRound).TwoThirdsMajority()
		return bytes.Equal(polka.Hash, hash)
	}
	return a.machine.Round > 0 || !a.deposed()
}

func (application) FinalizeBlock(context.Context, *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	return &abci.ResponseFinalizeBlock{TxResults: []*abci.ExecTxResult{{}}}, nil
}

func (application) Commit(context.Context) (*abci.ResponseCommit, error) {
	return &abci.ResponseCommit{}, nil
}

// decisionSink is an empty block store, which hands over the block that it is asked to save.
type decisionSink struct {
	state.BlockStore
	*instance
}

func (decisionSink) Height() int64 { return 0 }

func (decisionSink) LoadBlockMeta(int64) *types.BlockMeta { return nil }

func (d decisionSink) SaveBlock(b *types.Block, _ *types.PartSet, commit *types.Commit) {
	author, payload := d.contents(b)
	votes := appendSet(nil, d.machine.Votes.Precommits(commit.Round))
	d.decided <- &cometpb.Decision{Height: d.height, Author: author, Payload: payload, Votes: votes}
}

// noStore forgets the state after the chain's only block.
type noStore struct{ state.Store }

func (noStore) Save(state.State) error { return nil }

func (noStore) SaveFinalizeBlockResponse(int64, *abci.ResponseFinalizeBlock) error { return nil }

// closedBus returns an event bus that drops events without waking a goroutine.
var closedBus = sync.OnceValue(func() *types.EventBus {
	bus := types.NewEventBus()
	if err := errors.Join(bus.Start(), bus.Stop()); err != nil {
		panic(err)
	}
	return bus
})
