package migrate

import "harbourline.example/calltree/internal/protocol/request"

// Starts reports whether a call would start a tree. A ledger of format 1 is about to switch, and takes every call for new.
func (l *Ledger) Starts(call *request.Call) bool { return l.old != nil || l.core.Starts(call) }
