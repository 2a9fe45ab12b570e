package ledger

import (
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
)

// Only formats 5 and 6 need this file, in which a holder committed on a participant's word. See claims.go for today's rule.

// followClaims commits a tree on the first proof that counts its vote, and reports whether there was one.
func (v levelling) followClaims(p *presence, proofs [][]byte) bool {
	for _, proof := range proofs {
		fits := len(proof) <= usualProofBytes || len(proof) <= limits.ProofBytes && v.l.has(rule.CommitsDenied)
		if !fits || p.Fenced {
			continue
		}
		if counted := v.l.provedVotes(p, proof); counted > 0 {
			v.l.onDecision(v.peer, p.Tree.Serial, counted, proof)
			return true
		}
	}
	return false
}
