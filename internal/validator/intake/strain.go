package intake

import (
	"encoding/binary"
	"slices"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/throttle"
)

// A validator that has clients asks the ledgers that it feeds for their strain. Most often only a leader has clients.
const (
	// A noticeable strain is reported this often, and sooner if it changes by more than a fifth.
	reportEvery = time.Second
	reportLasts = reportEvery + 2*throttle.Period
	askEvery    = time.Second
	// lately is how long a client, a batch or a question keeps the reports going.
	lately = 3 * time.Second

	// A report is microseconds, big-endian. A question is one zero byte.
	reportBytes = 4
)

// exchange is what this validator and those of other ledgers have told each other of their strain.
type exchange struct {
	calledAt time.Time
	told     report
	peers    map[string]*neighbour
}

type neighbour struct {
	throttle       *throttle.Throttle
	fedAt, askedAt time.Time
	// By seat: what it last reported, and when it last asked.
	reports [limits.Seats]report
	asks    [limits.Seats]time.Time
}

type report struct {
	strain time.Duration
	at     time.Time
}

func (e *exchange) neighbour(ledger string) *neighbour {
	if e.peers[ledger] == nil {
		e.peers[ledger] = &neighbour{throttle: throttle.New()}
	}
	return e.peers[ledger]
}

// strain is the third highest that a ledger's seats report.
func (n *neighbour) strain(now time.Time) time.Duration {
	var strains [limits.Seats]time.Duration
	for seat, report := range n.reports {
		if now.Sub(report.at) < reportLasts {
			strains[seat] = report.strain
		}
	}
	slices.Sort(strains[:])
	return strains[limits.Quorum-1]
}

func (in *Intake) askForStrain(now time.Time) {
	e := &in.admission.exchange
	for name, peer := range e.peers {
		if now.Sub(e.calledAt) < lately && now.Sub(peer.fedAt) < lately && now.Sub(peer.askedAt) >= askEvery {
			peer.askedAt = now
			for _, validator := range in.view.Peers[name].Validators.GetValidators() {
				in.Network.Send(mesh.Key(validator.GetNodeKey()), mesh.Strain, []byte{0})
			}
		}
	}
}

func (in *Intake) reportStrain(now time.Time, strain time.Duration) {
	e := &in.admission.exchange
	changed := 5*(strain-e.told.strain).Abs() > e.told.strain
	if max(strain, e.told.strain) < throttle.NoticeableStrain*3/4 || !changed && now.Sub(e.told.at) < reportEvery {
		return
	}
	e.told = report{strain, now}
	message := binary.BigEndian.AppendUint32(nil, uint32(min(strain, time.Minute).Microseconds()))
	for name, peer := range e.peers {
		for seat, validator := range in.view.Peers[name].Validators.GetValidators() {
			if now.Sub(peer.asks[seat]) < lately {
				in.Network.Send(mesh.Key(validator.GetNodeKey()), mesh.Strain, message)
			}
		}
	}
}

// ReceiveStrain takes a message from the mesh's Strain channel.
func (in *Intake) ReceiveStrain(from mesh.Peer, message []byte) {
	now := time.Now()
	in.mu.Lock()
	defer in.mu.Unlock()
	known := in.view.Peers[from.Ledger]
	if known == nil {
		return
	}
	e := &in.admission.exchange
	switch seat, peer := known.Validators.Seat(from.Key[:]), e.neighbour(from.Ledger); {
	case seat < 0, len(message) == reportBytes && now.Sub(peer.askedAt) >= lately:
	case len(message) == reportBytes:
		peer.reports[seat] = report{time.Duration(binary.BigEndian.Uint32(message)) * time.Microsecond, now}
	default:
		if now.Sub(peer.asks[seat]) >= lately {
			e.told.at = time.Time{} // A newcomer does not wait for the next change.
		}
		peer.asks[seat] = now
	}
}
