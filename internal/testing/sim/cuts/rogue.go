package cuts

import (
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// rogue is a founder whose validators are all faulty. It runs no ledger and has no part in any deal. But a liar on each other
// ledger tells it the secrets of that ledger's votes, so it can show a root that has been cut the proof of any commit.
const rogue = "rogue"

// formatOfSound returns 0 for the rogue.
func (w *world) formatOfSound(name string) uint32 {
	for _, n := range w.nodes {
		if n.name == name {
			return n.View().Format
		}
	}
	return 0
}

// lies returns what the faulty ledger has for a replica's next block.
func (w *world) lies(n *node, r *replica) []*wire.Delivery {
	peer := r.View().Peers[rogue]
	if peer == nil || peer.Expelled || !w.chance(30) {
		return nil
	}
	batch := &ledgerpb.Batch{Version: limits.Version, Acknowledged: peer.Sent}
	switch restarted := peer.Received == stream.Start(0, r.View().Cuts) && r.View().Cuts > 0; {
	case restarted:
		for _, step := range w.falseSteps(n, r) {
			batch.Levelling = append(batch.Levelling, testbed.Encode(step))
		}
	case peer.Acknowledged == peer.Sent:
		return nil
	}
	return []*wire.Delivery{r.Forged(rogue, [][]byte{testbed.Encode(batch)})}
}

// falseSteps are all that the faulty ledger says after a root's cut.
func (w *world) falseSteps(root *node, r *replica) []*ledgerpb.Levelling {
	steps := []*ledgerpb.Levelling{{Standing: &ledgerpb.Standing{}}}
	for _, holder := range w.nodes {
		if holder == root || holder.Format == oldFormat && !w.stale { // That format takes a claim for a commit.
			continue
		}
		saved := new(ledgerpb.Saved)
		must(0, saved.UnmarshalVT(holder.Save()))
		for _, p := range saved.Presences {
			if t := p.Tree; t.Root == root.name && len(p.Secrets) > 0 && w.chance(70) {
				proof := request.CommitProof([]string{holder.name}, p.Secrets[len(p.Secrets)-1:])
				claim := &ledgerpb.Record{Commits: []*ledgerpb.Commit{{Serial: t.Serial, Signers: t.Signers, Id: t.Id, Proof: proof}}}
				steps = append(steps, pick(w, &ledgerpb.Levelling{Taken: claim}, &ledgerpb.Levelling{Unfinished: claim}),
					&ledgerpb.Levelling{Testimony: &ledgerpb.Commit{Serial: t.Serial, Certified: w.falseReceipt(r, proof)}})
				w.deal(w.dealOf(t.Id)).slandered = true
				w.tally["false claims"]++
			}
		}
	}
	return append(steps, &ledgerpb.Levelling{Done: &ledgerpb.Done{SentUnfinished: true}})
}

// falseReceipt is signed by too few of the root's validators, or has a sound certificate that does not cover its leaf.
func (w *world) falseReceipt(root *replica, proof []byte) *ledgerpb.Certified {
	outcome := &wire.Outcome{Status: wire.Status_STATUS_COMMITTED, Nonce: proof}
	leaf := &wire.Proof{Leaf: testbed.Encode(&wire.Leaf{Statement: &wire.Leaf_Outcome{Outcome: outcome}})}
	set, hash := root.View().Previous, merkle.LeafHash(nil, leaf.Leaf)
	signers := testbed.QuorumOf(set)
	if w.chance(50) {
		signers >>= 1
	} else {
		hash[0]++
	}
	header := &wire.Header{
		Version: limits.Version, Consortium: testbed.Consortium, Ledger: set.Ledger, Epoch: set.Epoch, LeafRoot: hash[:],
	}
	receipt := &wire.Receipt{Certificate: testbed.Certify(set, signers, testbed.Encode(header)), Proof: leaf}
	return &ledgerpb.Certified{Receipt: testbed.Encode(receipt)}
}
