// Package relay has the messages that carry streams between ledgers, in relaypb.
package relay

import "harbourline.example/calltree/internal/validator/blockpath"

// ErrRolledBack is blockpath.ErrRolledBack.
var ErrRolledBack = blockpath.ErrRolledBack
