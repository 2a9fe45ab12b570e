package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"golang.org/x/sync/errgroup"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/scenario/workload"
)

// connectingAtOnce keeps the clients that have yet to show a key well within the room that a validator has for strangers.
const connectingAtOnce = 200

// clients stand for the programs with which institutions send their deals. Each has connections of its own. They share the
// certificates that they have checked, or else the driver would need a core for every few of them.
type clients struct {
	// common is for the signers that have none of their own.
	common   *client.Client
	byMember map[string][]*client.Client
}

// newClients deals a number of clients out to the institutions in turn. Zero is one each, and one is the network's own.
func newClients(network *Network, count int) clients {
	cs := clients{common: network.Client, byMember: map[string][]*client.Client{}}
	if count == 1 {
		return cs
	}
	for n := range cmp.Or(count, len(workload.Institutions)) {
		member := workload.Institutions[n%len(workload.Institutions)]
		cs.byMember[member] = append(cs.byMember[member], client.New(client.Config{Trust: network.Client.Trust().Clone()}))
	}
	return cs
}

// of returns the client that sends a line's call. An institution spreads its ids over its clients.
func (cs clients) of(line *workload.Line) *client.Client {
	if len(line.Signers) == 0 || len(cs.byMember[line.Signers[0]]) == 0 {
		return cs.common
	}
	own := cs.byMember[line.Signers[0]]
	return own[crc32.Checksum([]byte(line.ID), castagnoli)%uint32(len(own))]
}

// castagnoli is not the table that divides ids among drivers, which would leave some clients of each driver with none.
var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// firstQuestions is how many it takes to settle with a leader: one goes to any seat, while the leader is being dialled.
const firstQuestions = 2

// connect has each client ask some questions of each ledger where deals begin, so that no run is timed with its handshakes.
func (cs clients) connect(ctx context.Context, network *Network) error {
	ctx, cancel := within(ctx, firstAnswerTime, "connecting the clients")
	defer cancel()
	roots := slices.DeleteFunc(slices.Clone(network.ledgers), func(ledger string) bool {
		_, kind := workload.SplitRegion(ledger)
		return kind == workload.Customs || kind == workload.Insurance
	})
	var group errgroup.Group
	group.SetLimit(connectingAtOnce)
	for member, own := range cs.byMember {
		for _, c := range own {
			for _, root := range roots {
				group.Go(func() (err error) {
					for n := 0; n < firstQuestions && err == nil; n++ {
						_, err = c.Status(ctx, network.Signer(member), root, member, "first-question")
					}
					return err
				})
			}
		}
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("connecting the institutions' clients: %w", errors.Join(context.Cause(ctx), err))
	}
	return nil
}

func (cs clients) close() {
	for _, own := range cs.byMember {
		for _, c := range own {
			c.Close()
		}
	}
}
