package replica

import (
	"math/bits"
	"slices"
	"testing"
	"time"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/order/simplex/simplexpb"
)

func TestBadlySignedVoteCompletesNoQuorum(t *testing.T) {
	play(t, settledWorld(1, 6), func(w *world) {
		for _, n := range w.seats[4:] {
			n.kill()
		}
		mark, liar := w.seats[0], w.seats[6]
		w.submit(w.seats[0])
		w.run(10 * time.Millisecond)
		s := mark.replica.signed[notarize].Statement
		vote := &simplexpb.Message{Notarize: &simplexpb.Vote{Statement: s, Signature: make([]byte, identity.SignatureBytes)}}

		w.tellAsIs(liar, mark, vote)
		if w.run(10 * time.Millisecond); mark.replica.notarized.slot == s.Slot {
			t.Fatal("four votes and a bad signature notarized a block")
		}
		liar.forgive()
		w.tell(liar, mark, vote)
		if w.run(10 * time.Millisecond); mark.replica.notarized.slot != s.Slot {
			t.Error("five votes did not notarize a block")
		}
	})
}

func TestCertificateNeedsJustAQuorumOfTheSetsOwnSeats(t *testing.T) {
	play(t, settledWorld(1, 6), func(w *world) {
		r := w.seats[0].replica
		genuine := r.finalized.proof
		for signers, want := range map[uint32]bool{genuine.Signers: true, 0b1111: false, 0b111111: false, 0b10001111: false} {
			signatures := slices.Repeat(genuine.Signatures, 2)[:bits.OnesCount32(signers)*identity.SignatureBytes]
			if _, valid := r.check(&simplexpb.Certificate{Statement: genuine.Statement, Signers: signers,
				Signatures: signatures}); valid != want {
				t.Errorf("signers %b: valid is %v", signers, valid)
			}
		}
	})
}

// A leader that took a skip without its notarization would propose a block that it cannot justify.
func TestSkipIsTakenOnlyWithItsNotarization(t *testing.T) {
	play(t, settledWorld(1, 6), func(w *world) {
		mark, liar := w.seats[1], w.seats[6]
		slot := mark.replica.slot()
		w.filter = func(_, to *node, m *Message) *Message {
			return without(m, withheld{notarizations: to == mark, finalizations: to == mark})
		}
		w.submit(w.seats[0])
		w.run(10 * time.Millisecond)
		w.filter = apart(mark)
		notarized := w.seats[2].replica.notarized.proof
		skipped := skipOneSlot(w)
		w.filter = nil

		w.tell(liar, mark, &simplexpb.Message{Skipped: skipped})
		if w.run(w.delay); mark.replica.slot() != slot {
			t.Fatalf("a skip alone took it from slot %d to %d", slot, mark.replica.slot())
		}
		w.tell(liar, mark, &simplexpb.Message{Skipped: skipped, Notarized: notarized})
		if w.run(w.delay); mark.replica.slot() != slot+2 {
			t.Errorf("both took it from slot %d to %d", slot, mark.replica.slot())
		}
	})
}

func TestEpochEndsThoughThoseWhoSawItEndHavePrunedItsBlocks(t *testing.T) {
	play(t, settledWorld(1, 5, 6), func(w *world) {
		ahead, behind := w.seats[0], w.seats[1:5]
		w.filter = func(_, to *node, m *Message) *Message {
			return without(m, withheld{finalizations: slices.Contains(behind, to)})
		}
		w.submit(ahead)
		w.run(10 * time.Millisecond)
		w.nameEpoch()
		w.submit(ahead)
		w.await("the handover", func() bool { return ahead.replica.number == 1 })
		ahead.log.Prune(ahead.state.height)
		w.seats[5].retire()
		w.seats[6].retire()
		w.run(10 * time.Millisecond)
		w.heal()
		w.order()
	})
}

// The leaver erases its keys, so the old set may never again have a quorum with which to finalize its last block.
func TestLastFinalizationOfAnEpochSurvivesAPowerCut(t *testing.T) {
	play(t, settledWorld(1), func(w *world) {
		n := w.seats[3]
		w.seats[6] = w.newNode(w.newKey())
		w.nameEpoch()
		w.submit(w.seats[0])
		w.await("the handover", func() bool { return n.replica.number == 1 })
		w.filter = apart(n)
		n.kill()
		n.disk.losePower(nil)
		n.start()
		w.await("the replay of the handover", func() bool { return n.replica.number == 1 })
	})
}
