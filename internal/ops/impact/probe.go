package impact

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"harbourline.example/calltree/contract"
)

// probe is as much of a host as a method's rules and the check of its arguments may use.
type probe struct {
	contract.Host
	ledger, caller string
	signers        []string
}

func (p probe) Ledger() string    { return p.ledger }
func (p probe) Caller() string    { return p.caller }
func (p probe) Signers() []string { return p.signers }
func (probe) ID() string          { return "probe" }
func (probe) TimeMs() int64       { return time.Now().UnixMilli() }

func (probe) Reject(_, reason string) { panic(reason) }

// guarded returns the panic or the rejection of a contract's code as an error.
func guarded(run func()) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%.200v", fmt.Sprint(cause))
		}
	}()
	run()
	return nil
}

// allowedBy is false if a rule panics, since the call would fail.
func (p probe) allowedBy(handler contract.Handler) (allowed bool) {
	return handler != nil && guarded(func() { allowed = handler.Allows(p) }) == nil && allowed
}

var errOpaque = errors.New("its handler does not say what it takes")

// takes returns why a version would not run a method with some arguments.
func (v *version) takes(method string, args []byte) error {
	switch handler := v.Method(method).(type) {
	case nil:
		return errors.New("that method is gone")
	case contract.Checker:
		return guarded(func() { handler.Check(probe{}, args) })
	}
	return errOpaque
}

// permission is what a rule for reading has said.
type permission struct {
	allowed bool
	steps   int
	// failure is where the rule failed, if it did.
	failure string
}

func ask(rule func() (bool, int, error)) (p permission) {
	var err error
	if guarded(func() { p.allowed, p.steps, err = rule() }) != nil {
		return permission{failure: "it panics"}
	}
	if err == nil {
		return p
	}
	var placed interface{ Place() string }
	if errors.As(err, &placed) {
		p.failure = placed.Place()
	}
	return permission{steps: p.steps, failure: cmp.Or(p.failure, "it returns an error")}
}
