package node

// leadSettled is more blocks than a leader has under way, so after that many the blocks are the present leader's own.
const leadSettled = 6

// forgeries decides when a block that holds a forgery counts against the present leader.
//
// An honest leader proposes only what it has checked. Execution passes over the rest, but finding it out costs every
// validator far more than it cost the leader, who could otherwise slow the ledger down for as long as it liked.
type forgeries struct {
	leader, blocks int
}

// blame takes each delivered block, and who leads as it is delivered.
func (f *forgeries) blame(leader int, forged bool) bool {
	if leader != f.leader {
		*f = forgeries{leader: leader}
	}
	f.blocks++
	return forged && f.blocks >= leadSettled
}
