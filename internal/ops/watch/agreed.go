package watch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/wire"
)

// Charter returns the part of an inspection that proposals change, as f + 1 validators report it alike. A proposal is
// built on it, so liars must not be able to choose a member's role, or to hide one who is to be removed.
func Charter(ctx context.Context, c *client.Client, signer client.Signer, ledger string) (*wire.Inspection, error) {
	const pause = 100 * time.Millisecond
	for {
		set, replies, err := askAll(ctx, c, ledger, aQuorum, func(v *client.Validator, ctx context.Context) (*wire.Inspection, error) {
			return InspectOne(ctx, c, v, signer)
		})
		reports, err := answers(replies, err)
		if charter := agreedCharter(set, reports); charter != nil {
			return charter, nil
		}
		if len(reports) <= set.Faulty() {
			return nil, fmt.Errorf("only %d validators of %s answered: %w", len(reports), ledger, err)
		}
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("too few validators of %s agree on its members and settings: %w", ledger, ctx.Err())
		case <-time.After(pause):
		}
	}
}

// Lacking returns an error for each ledger that a charter has registered, and has not expelled, but that is not among the known
// ones. An answer that leaves such a ledger out must not pass for that of every ledger. The charter may be nil.
func Lacking(charter *wire.Inspection, known []string) map[string]error {
	lacking := map[string]error{}
	for _, peer := range charter.GetPeers() {
		if !peer.Expelled && !slices.Contains(known, peer.Ledger) {
			lacking[peer.Ledger] = fmt.Errorf("%s has registered the ledger %s, which this folder does not know: put its genesis in %s/",
				charter.Ledger, peer.Ledger, config.LedgersFolder)
		}
	}
	return lacking
}

func agreedCharter(set *wire.ValidatorSet, reports []*wire.Inspection) *wire.Inspection {
	charters := make([]*wire.Inspection, len(reports))
	for i, r := range reports {
		charters[i] = &wire.Inspection{
			Ledger: r.Ledger, NextProposal: r.NextProposal, Limits: r.Limits, Contracts: r.Contracts, Members: r.Members,
			Rotation: r.Rotation, Format: r.Format, Era: r.Era, SkippedVersions: r.SkippedVersions, HighestVersions: r.HighestVersions,
			UnlocatedRawIds: r.UnlocatedRawIds, Observers: r.Observers, Validators: r.Validators, Sites: r.Sites,
			HeldTimers: r.HeldTimers,
			Withheld:   r.Withheld,
		}
		if state := r.Cut; len(state.GetBarred())+len(state.GetStopped()) > 0 || state.GetClosed() {
			charters[i].Cut = &wire.CutState{Header: state.Header, Barred: state.Barred, Stopped: state.Stopped, Closed: state.Closed}
		}
		if state := r.Cut; state.GetUnconfirmed() {
			charters[i].Cut = &wire.CutState{
				Header: state.Header, Closed: true, Unconfirmed: true, Awaited: state.Awaited, Inventory: state.Inventory,
				Barred: state.Barred, Adopted: state.Adopted, Revoked: state.Revoked, Stopped: state.Stopped,
			}
		}
		for _, status := range r.Ports {
			charters[i].Ports = append(charters[i].Ports, &wire.PortStatus{Port: status.Port, Revoked: status.Revoked})
		}
		for _, peer := range r.Peers {
			charters[i].Peers = append(charters[i].Peers, &wire.PeerState{
				Ledger: peer.Ledger, Epoch: peer.Epoch, Expelled: peer.Expelled, Format: peer.Format, Cuts: peer.Cuts, Cut: peer.Cut,
				MayBeStranger: peer.MayBeStranger,
				Received:      min(peer.Received-stream.StartOf(peer.Received), 1), // Whether it has been heard from.
				HeardBefore:   peer.HeardBefore,
				Unvouched:     peer.Unvouched,
			})
		}
	}
	return agreed(set, charters)
}

var errDisagreement = errors.New("their answers differ")

// answers returns what the validators that answered have said, and the first error.
func answers[T any](replies []reply[T], err error) ([]T, error) {
	var values []T
	for _, reply := range replies {
		if err = cmp.Or(err, reply.err); reply.err == nil {
			values = append(values, reply.value)
		}
	}
	return values, err
}

// agreed returns the first report that so many validators give alike that an honest one does, or else nil.
func agreed[T proto.Message](set *wire.ValidatorSet, reports []T) (none T) {
	for i, report := range reports {
		alike := 0
		for _, other := range reports[:i+1] {
			if proto.Equal(other, report) {
				alike++
			}
		}
		if alike > set.Faulty() {
			return report
		}
	}
	return none
}
