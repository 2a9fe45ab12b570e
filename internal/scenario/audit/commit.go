package audit

import "harbourline.example/calltree/internal/scenario/serial"

// commit is a call that committed.
type commit struct {
	*call
	serial.Commit
	result  string // canonical JSON
	claimed claims
	found   title // the cargo as it was before the call
}

// claims are the fields of a result that depend on when the call ran. A missing one is -1.
type claims struct {
	Version int64 `json:"version"`
	Edition int64 `json:"edition"`
	Tick    int64 `json:"tick"`
	Funds   int64 `json:"funds"`
}
