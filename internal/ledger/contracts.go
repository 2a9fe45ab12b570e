package ledger

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contract/script"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

type programKey struct {
	name    string
	version uint32
	// format is that by whose rules a source has been compiled.
	format uint32
}

func (k programKey) sourceKey() string {
	return fmt.Sprintf("%s%s/%d", sourcePrefix, k.name, k.version)
}

// activeVersion returns the version of a contract that new segments run, or nil.
func (l *catalogue) activeVersion(name string) *wire.ContractVersion {
	for _, active := range l.charter.Contracts {
		if active.Name == name {
			return active
		}
	}
	return nil
}

// program returns a version that has been active. If this validator lacks it, the validator is broken: others may have
// it, so no answer that it could give would be theirs.
func (l *catalogue) program(name string, version uint32) contract.Program {
	key := programKey{name, version, l.format()}
	program := l.programs[key]
	if program == nil {
		l.inTurn()
		var err error
		if program, err = l.loadProgram(key); err != nil {
			l.broken = fmt.Errorf("ledger %s needs version %d of contract %s: %w", l.name, version, name, err)
			return nil
		}
		key.name = strings.Clone(name) // It may be borrowed from a batch.
		l.programs[key] = program
	}
	return program
}

// CheckScheduled fails if this binary lacks a version that has been approved, and is not active yet.
func (l *catalogue) CheckScheduled() error {
	for _, activation := range l.charter.Activations {
		l.program(activation.Contract.Name, activation.Contract.Version)
	}
	return l.broken
}

// MissingContract is a version that the ledger needs and this binary does not have.
type MissingContract struct { //nolint:errname // It reads better in errors.As without the suffix.
	Name    string
	Version uint32
}

func (MissingContract) Error() string { return "this binary does not have it" }

func (l *catalogue) loadProgram(key programKey) (contract.Program, error) {
	if book := l.port(key.name); book.PassesCallsOn() {
		return passage{book}, nil
	}
	if source := l.store.Get(key.sourceKey()); source != nil {
		program, err := l.compile(key.name, string(source))
		if err != nil && l.broken == nil { // It was deployed in an earlier format, whose rules its top level needs.
			return script.CompileFormat2(key.name, string(source))
		}
		return program, err
	}
	for _, definition := range l.config.Contracts {
		if definition.Name == key.name && definition.Version == key.version {
			return definition.Program, nil
		}
	}
	return nil, MissingContract{key.name, key.version}
}

func (l *catalogue) compile(name, source string) (contract.Program, error) {
	if l.config.Compile == nil {
		l.broken = errors.New("this binary cannot run deployed contracts")
		return nil, l.broken
	}
	if !l.has(rule.ScriptConversions) {
		return script.CompileFormat2(name, source)
	}
	if !l.has(rule.ScriptReckoning) {
		return script.CompileFormat6(name, source)
	}
	return l.config.Compile(name, source)
}

func (k programKey) is(v *wire.ContractVersion) bool {
	return v != nil && v.Name == k.name && v.Version == k.version
}

func (l *catalogue) checkActivation(activation *wire.Activation) *wire.Fault {
	if name := activation.Contract.GetName(); !request.ValidName(name) {
		return l.fault(contract.Invalid, reason.BadName, "contract", name, limits.NameBytes)
	}
	if name := activation.Contract.Name; l.port(name).PassesCallsOn() {
		return l.fault(contract.Invalid, reason.PortOrContract, name)
	}
	if fault := l.checkRawIDs(activation); fault != nil {
		return fault
	}
	key := programKey{name: activation.Contract.Name, version: activation.Contract.Version}
	sameContract := func(a *wire.Activation) bool { return a.Contract.Name == key.name }
	if l.has(rule.ActivationsChecked) && activation.Height > l.chain.Height && key.is(l.activeVersion(key.name)) &&
		!slices.ContainsFunc(l.charter.Activations, sameContract) {
		return l.fault(contract.Invalid, reason.RunsAlready, key.version, key.name)
	}
	if activation.Source != "" {
		return l.checkSource(key, activation.Source)
	}
	if l.has(rule.ActivationsChecked) && l.store.Get(key.sourceKey()) != nil {
		// That source would run, and not what was approved.
		return l.fault(contract.Invalid, reason.VersionExists, key.name, key.version)
	}
	return nil
}

func (l *revocations) scheduleActivation(activation *wire.Activation) {
	key := programKey{name: activation.Contract.Name, version: activation.Contract.Version}
	if activation.Source != "" && !slices.ContainsFunc(l.charter.Known, key.is) {
		l.store.Set(key.sourceKey(), []byte(activation.Source))
	}
	l.locateRawIDs(key.name, activation.RawIds)
	l.overruleLostSchedule(activation.Contract)
	// The new version runs from its height on, so it replaces what was due then or later, and its own earlier schedule.
	c := l.charter
	c.Known = append(c.Known, activation.Contract)
	c.Activations = slices.DeleteFunc(c.Activations, func(a *wire.Activation) bool {
		stands := l.has(rule.ActivationsChecked) && a.Height < activation.Height && a.Contract.Version != key.version
		replaced := a.Contract.Name == key.name && !stands
		if replaced && l.has(rule.ActivationsChecked) {
			c.Cancelled = append(c.Cancelled, a.Contract)
		}
		return replaced
	})
	c.Activations = append(c.Activations, &wire.Activation{Contract: activation.Contract, Height: activation.Height})
	l.activateContracts()
}

// checkSource looks at a new version's source. A version's meaning never changes, since segments in flight depend on it.
// One that is running or due may be named again with the same source, to call another off or to put itself off.
func (l *catalogue) checkSource(key programKey, source string) *wire.Fault {
	due := slices.ContainsFunc(l.charter.Activations, func(a *wire.Activation) bool { return key.is(a.Contract) })
	if l.has(rule.ActivationsChecked) && (due || key.is(l.activeVersion(key.name))) &&
		string(l.store.Get(key.sourceKey())) == source {
		return nil
	}
	if slices.ContainsFunc(l.charter.Known, key.is) {
		return l.fault(contract.Invalid, reason.VersionExists, key.name, key.version)
	}
	if fault := l.checkNotSkipped(key); fault != nil {
		return fault
	}
	var explained interface {
		Because() (reason.Cause, []string)
	}
	if _, err := l.compile(key.name, source); errors.As(err, &explained) {
		cause, details := explained.Because()
		return l.faultOf(contract.Invalid, cause, details)
	} else if err != nil {
		return l.fault(contract.Invalid, reason.DoesNotCompile, key.name)
	}
	return nil
}

func (l *revocations) activateContracts() {
	defer l.stopSuperseded()
	c := l.charter
	due := func(a *wire.Activation) bool { return a.Height <= l.chain.Height }
	if l.holdsVersions() || !slices.ContainsFunc(c.Activations, due) {
		return
	}
	defer l.noteRevoked(l.grants())
	for _, activation := range c.Activations {
		if due(activation) {
			l.resume(activation.Contract.Name)
		}
		// A version that is running already is left as it is, so that the drafts which were prepared for it stay valid.
		next := activation.Contract
		if due(activation) && (!l.has(rule.ActivationsChecked) || !proto.Equal(next, l.activeVersion(next.Name))) {
			replaced := func(old *wire.ContractVersion) bool { return old.Name == next.Name }
			c.Contracts = append(slices.DeleteFunc(slices.Clone(c.Contracts), replaced), next)
			// A segment that still needs an old version has it compiled again.
			maps.DeleteFunc(l.programs, func(key programKey, _ contract.Program) bool { return key.name == next.Name })
			l.program(next.Name, next.Version)
			l.noteActivation(next.Name)
		}
	}
	c.Activations = slices.DeleteFunc(c.Activations, due)
}
