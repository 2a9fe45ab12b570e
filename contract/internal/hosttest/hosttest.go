// Package hosttest shows tests what a ledger would certify when a method fails.
package hosttest

import (
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/reason"
)

// Rejections runs a method on a host of today and on one of format 1, and returns what each was told. A cause and its
// details are joined by |. Every record and every result is the JSON true.
func Rejections(handler contract.Handler, args string) (certified, format1 string) {
	return run(handler, host{}, args), run(handler, replayer{}, args)
}

func run(handler contract.Handler, h contract.Host, args string) (told string) {
	defer func() { told, _ = recover().(string) }()
	handler.Run(h, []byte(args))
	return ""
}

type host struct{ contract.Host }

func (host) Signers() []string                { return []string{"alice"} }
func (host) Replaying() bool                  { return false }
func (host) Get(string, contract.Lock) []byte { return []byte("true") }
func (host) Start(string, []byte) int         { return 0 }
func (host) Wait(int) []byte                  { return []byte("true") }
func (host) Reject(_, words string)           { panic(words) }

func (host) RejectFor(_ string, cause reason.Cause, details ...string) {
	panic(strings.Join(append([]string{string(cause)}, details...), "|"))
}

type replayer struct{ host }

func (replayer) Format1() {}
