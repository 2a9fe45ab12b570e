// Package format3 reads messages as format 3 did, for the replay of its blocks. Package format2 says how and why.
package format3

import "harbourline.example/calltree/internal/protocol/format2"

// Fields has the messages of a batch, a leaf, a query or a proposal that have gained fields since.
var Fields = format2.LastFields{
	"calltree.ledger.v1.Result": 9,
	"calltree.ledger.v1.Batch":  20, "calltree.ledger.v1.Tree": 10, "calltree.ledger.v1.Vote": 3, "calltree.v1.Outcome": 25,
	"calltree.ledger.v1.Call": 18, "calltree.v1.Proposal": 12, "calltree.v1.Settlement": 3, "calltree.v1.InboxQuery": 3,
}
