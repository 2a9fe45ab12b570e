package mesh

import (
	"context"
	"errors"
	"fmt"
	"net"

	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/internal/validator/mesh/meshpb"
	"harbourline.example/calltree/wire"
)

// Two ledgers that each replace all their seats while they are cut off have no address left at which to greet each other.
// But handovers prove themselves, so they may come from anyone. Once one validator has the other ledger's, it dials the present
// seats and shows them its own.

var errOnlyAsked = errors.New("it only asked for another ledger's handovers")

// Follow takes another ledger's handovers from any source, as far as they are genuine, and links to the set that they lead to.
func (m *Mesh) Follow(ledger string, handovers []*wire.Certificate) error {
	known := m.Validators(ledger)
	if known == nil {
		return nil
	}
	_, err := m.follow(known, handovers)
	return err
}

// Followed returns the handover that ended an epoch of a ledger, if it is among the last few that the mesh has followed, or nil.
func (m *Mesh) Followed(ledger string, epoch uint64) *wire.Certificate {
	return m.directory.handoverOf(ledger, epoch)
}

// noteCut is given a handover that has been checked.
func (m *Mesh) noteCut(handover *wire.Certificate) {
	header, err := certify.ParseHeader(m.config.Consortium, m.ledger, handover.Header)
	if err == nil && header.Cut != nil && m.config.Cut != nil {
		m.config.Cut(anchor.Header{Header: header, Encoded: handover.Header})
	}
}

// follow takes cuts too. That decides only whom to link to: a ledger hears nothing of a cut that it has not accepted.
func (m *Mesh) follow(from *wire.ValidatorSet, handovers []*wire.Certificate) (*wire.ValidatorSet, error) {
	reached, ration := from, m.directory.handoverRation(from.GetLedger())
	err := m.inTurn(func() (err error) {
		for i := 0; i < len(handovers) && err == nil; i++ {
			if ration.Tokens() < 1 {
				err = errRationed
				break
			}
			before := reached
			if reached, err = certify.FollowCuts(m.config.Verifier, m.config.Consortium, before, handovers[i:i+1]); reached != before {
				ration.Allow()
				m.directory.keep(before, handovers[i])
				m.noteCut(handovers[i])
			}
		}
		if m.directory.learn(reached) {
			m.reconcile()
		}
		return err
	})
	return reached, err
}

// Seek asks the validator in a seat of a third ledger for a ledger's next few handovers, and follows them.
func (m *Mesh) Seek(ctx context.Context, ledger, third string, seat int) error {
	return m.seek(ctx, ledger, third, seat, m.asClient)
}

func (m *Mesh) seek(ctx context.Context, ledger, third string, seat int, secure func(net.Conn, Key) *conn) error {
	seats := m.Validators(third).GetValidators()
	if seat >= len(seats) {
		return fmt.Errorf("%s is not registered here", third)
	}
	guide, listed := m.directory.find(id{third, Key(seats[seat].GetNodeKey())})
	if !listed {
		return fmt.Errorf("%s has just been replaced", seats[seat].GetName())
	}
	raw, err := m.reach(ctx, guide)
	if err != nil {
		return err
	}
	c := secure(raw, guide.Key)
	defer c.close()
	defer context.AfterFunc(ctx, c.close)()
	err = c.sendHello(&meshpb.Hello{
		Version: limits.SharedFormat, Consortium: m.config.Consortium, Ledger: m.ledger,
		Sought: ledger, YourEpoch: m.Validators(ledger).GetEpoch(),
	})
	if err != nil {
		return err
	}
	answer, err := c.readHello()
	if err != nil {
		return err
	}
	return m.Follow(ledger, answer.Handovers[:min(len(answer.Handovers), helloHandovers)])
}

func (c *conn) readHello() (*meshpb.Hello, error) {
	f, err := c.frames.next(helloBytes)
	if err != nil {
		return nil, err
	}
	hello := &meshpb.Hello{}
	if err := untrusted.Unmarshal(f.message, hello); err != nil {
		return nil, fmt.Errorf("a malformed hello: %w", err)
	}
	return hello, nil
}

// answerSeeker is the listener's half.
func (m *Mesh) answerSeeker(c *conn, asked *meshpb.Hello) error {
	return errors.Join(errOnlyAsked, c.showHandovers(asked.GetYourEpoch(), func(epoch uint64) *wire.Certificate {
		if m.config.Witness == nil {
			return nil
		}
		return m.config.Witness.HandoverOf(asked.GetSought(), epoch)
	}))
}

func (c *conn) showHandovers(from uint64, ended func(epoch uint64) *wire.Certificate) error {
	answer := &meshpb.Hello{}
	for epoch := from; len(answer.Handovers) < helloHandovers; epoch++ {
		handover := ended(epoch)
		if handover == nil {
			break
		}
		answer.Handovers = append(answer.Handovers, handover)
	}
	answer.Handovers = certify.Fitting(answer.Handovers, helloBytes/2)
	return c.sendHello(answer)
}
