package fleet

import (
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/budget"
	"harbourline.example/calltree/internal/testing/mutator"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/mesh"
)

// Siege is one validator that sends another whatever its user makes up, for a search for the messages that cost the most.
// Until then it behaves, and remembers what it sends and hears.
type Siege struct {
	liar   *liar
	victim *machine
}

// Besiege makes a new fleet's machines and links quick, and picks the two validators. The victim is of the first ledger.
func (f *Fleet) Besiege(ledger string, seat, victimSeat int) *Siege {
	f.near, f.across, f.unit, f.uplink = leastUnit, leastUnit, leastUnit, 0
	l := &liar{machine: f.named(ledger).seated()[seat], audience: all}
	l.liar, l.forger = l, l.newForger()
	l.signs = true
	return &Siege{l, f.groups[0].seated()[victimSeat]}
}

// Share is the part of a core that the victim allows the sender.
func (s *Siege) Share() budget.Share {
	if s.liar.group == s.victim.group {
		return budget.Seat
	}
	return budget.Foreign
}

// Forge returns signed messages that are like a real one of a channel, which is the sender's latest if age is 0. They are
// variants in one field if there are several, and each has some more changes.
func (s *Siege) Forge(random *rand.Rand, channel mesh.Channel, age, count, changes int) (encoded [][]byte) {
	l, model := s.liar, decode(channel, s.liar.latest[channel])
	forger := mutator.New(random, l.Tally, func() []string { return []string{l.name, s.victim.name} })
	var heard []proto.Message
	for _, message := range slices.Backward(l.tape) {
		if message.Channel == channel {
			heard = append(heard, decode(channel, message.Bytes))
		}
	}
	for _, message := range slices.Backward(heard) {
		forger.Remember(message)
	}
	if age > 0 && len(heard) > 0 {
		model = heard[age%len(heard)]
	}
	messages := []proto.Message{model}
	if count > 1 {
		messages = forger.Variants(model, count)
	}
	for _, message := range messages {
		for range changes {
			forger.Mutate(message)
		}
		l.signAgain(message)
		encoded = append(encoded, testbed.Encode(message))
	}
	return encoded
}

// Flood gives the victim some messages in turn, again and again, as fast as its door takes them. It runs the fleet meanwhile.
// Each event goes through do, which is told afterwards whether the victim had a part in it, and may end the flood. The victim's
// work takes next to no simulated time, or that would limit the flood in place of the budget.
func (s *Siege) Flood(messages []mesh.Message, lasts time.Duration, do func(event func() (victims bool)) (more bool)) {
	victim, ran := s.victim, false
	threads, until := victim.process.threads, victim.Now()+lasts
	victim.unit, victim.disk.instant = time.Nanosecond, true
	threads.observe = func() { ran = true }
	threads.Go(func() {
		for i := 0; victim.Now() < until && victim.replica != nil; i++ {
			message := messages[i%len(messages)]
			victim.replica.driver.Receive(s.liar.peer(), message.Channel, message.Bytes)
			if len(message.Bytes) > message.Channel.Limit() {
				return // The link would be closed.
			}
		}
	})
	for more := true; more && victim.Now() < until; {
		event := victim.Next()
		more = do(func() bool {
			ran = false
			event()
			return ran
		})
	}
}
