package ledger

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
)

// Estate is all that a ledger has besides its contracts' keys. When the consortium is founded again, each part of it is either
// exported or named as left behind, unless it means nothing to another consortium. TestNothingIsLeftBehindInSilence lists them.
type Estate struct{ l *Ledger }

// Estate may be used until the next block.
func (l *Ledger) Estate() Estate { return Estate{l} }

// Export yields the used ids, the counts of cuts, other roots' calls, the ports and the timers, in a fixed order and in the form
// that Import takes.
func (e Estate) Export(yield func(key string, value []byte) bool) {
	more := true
	line := func(key string, value []byte) bool {
		more = more && yield(key, value)
		return more
	}
	e.exportUsed(line)
	e.exportCuts(line)
	e.l.exportApplied(line)
	porting{e.l.state}.export(line)
	agenda{e.l.state}.export(line)
}

func (e Estate) exportCuts(yield func(key string, value []byte) bool) {
	if !e.l.has(rule.Cuts) && e.l.cutsEver() == 0 { // Its export is compared with those of an earlier release.
		return
	}
	yield(usedCutsKey, fmt.Append(nil, e.l.cutsEver()+1))
	e.l.store.Scan(logCutsPrefix, "", func(key string, stored []byte) bool {
		cuts, _ := binary.Uvarint(stored)
		return yield(usedCutsKey+":"+key[len(logCutsPrefix):], fmt.Append(nil, cuts))
	})
}

// LeftBehind says in sentences what no first state can hold, and what to do about each.
func (e Estate) LeftBehind() []string {
	l, c := e.l, e.l.charter
	left := []string{"Outcomes, events, changes and statements. Members keep their own copies."}
	name := func(what string, names []string, remedy string) {
		if len(names) > 0 {
			left = append(left, fmt.Sprintf("%s: %s. %s.", what, strings.Join(names, ", "), remedy))
		}
	}
	count := func(what string, count int, remedy string) {
		if count > 0 {
			name(what, []string{strconv.Itoa(count)}, remedy)
		}
	}
	undecided := 0
	var inLine []string
	l.eachPresence(func(p *presence) {
		if p.InLine {
			inLine = append(inLine, p.Tree.Root+"/"+p.Tree.Signers[0]+"/"+p.Tree.Id)
		} else if !p.Tree.DryRun {
			undecided++
		}
	})
	count("Undecided deals, of which it has nothing", undecided, "Enter by hand those that their roots have committed")
	slices.Sort(inLine)
	name("Committed deals that wait for their turn on a numbered log, of which it has nothing", inLine, "Enter them by hand")
	count("Commits that another ledger may not have applied", l.unapplied.Len(), "Enter them there by hand")
	count("Splits that it has named", len(keysWith(l.store, droppedPrefix))+len(keysWith(l.store, announcedPrefix)),
		"Put right by hand those that their parties have not")
	count("Repaired orders of ports, whose deals it no longer names", len(keysWith(l.store, dealPrefix)),
		"Tell the parties of those that are still open how they end")
	count("Periods whose deals a cut has left unreconciled", e.unreconciledPeriods(), "Enter those deals and their ids by hand")
	count("Calls that a peer says it has carried out, and that are undecided here", len(keysWith(l.store, claimPrefix)),
		"Found that peer again from an export that has them as #applied/ lines, or add their ids by hand")
	count("Rejections that a cut has barred", len(l.barredCalls)+len(l.barredIDs), "Their signers must not sign those ids again")
	if l.unconfirmed() {
		left = append(left, "The confirmation of its last cut. Lost blocks may have taken away anything that it allows.")
	}
	name("Contracts that a lost block had replaced, or was to", e.replacedContracts(), "Give the new plan their successors")
	name("Ledgers that it has expelled", e.expelled(), "Leave them out of the new plan, or expel them again")
	name("Members who have joined, left or changed keys since the genesis", e.changedMembers(), "Give the new plan today's")
	name("Contracts that the genesis did not have", e.laterContracts(),
		"Name them in the new plan, under later_contracts if they must be proposed again")
	if !proto.Equal(c.Limits, limits.WithDefaults(l.config.Ledger.Limits)) {
		left = append(left, "Limits that differ from those of the genesis. Set them in the new plan.")
	}
	if c.Validators.Scheme != l.config.Ledger.Validators.Scheme {
		left = append(left, "A scheme that differs from that of the genesis. Set it in the new plan.")
	}
	var sites, observers []string
	for _, placed := range c.Sites {
		sites = append(sites, placed.Validator+" at "+placed.Site)
	}
	for _, observer := range c.Observers {
		observers = append(observers, observer.Name)
	}
	name("Sites", sites, "Name each in its validator's public file")
	name("Observers", observers, "Propose them again")
	idle := func(member string) bool { return len(l.delegates[member]) == 0 }
	name("The delegates of", slices.DeleteFunc(slices.Sorted(maps.Keys(l.delegates)), idle), "Each member must add its own again")
	count("Revoked delegates' keys", len(keysWith(l.store, revokedPrefix)), "They have no power unless a member adds one again")
	count("Drafts in members' inboxes", len(keysWith(l.store, draftPrefix)), "Those still wanted must be prepared and signed again")
	return left
}

func (e Estate) unreconciledPeriods() (count int) {
	for _, period := range e.l.charter.Cut.GetUnlisted() {
		if period.Unreconciled {
			count++
		}
	}
	return count
}

func (e Estate) replacedContracts() (names []string) {
	for _, stopped := range e.l.charter.Cut.GetStopped() {
		names = append(names, stopped.Name)
	}
	for _, lost := range e.l.charter.LostSchedule.GetActivations() {
		names = append(names, lost.Contract.Name)
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

func (e Estate) expelled() []string {
	names := slices.Clone(e.l.charter.Barred)
	for _, p := range e.l.peers {
		if p.Expelled {
			names = append(names, p.Peer())
		}
	}
	return slices.Sorted(slices.Values(names))
}

func (e Estate) changedMembers() (names []string) {
	founders := e.l.config.Genesis.Members
	if e.l.latecomer {
		founders = e.l.config.Ledger.Members
	}
	joined := maps.Clone(e.l.members)
	for _, founder := range founders {
		if !proto.Equal(founder, joined[founder.Name]) {
			names = append(names, founder.Name)
		}
		delete(joined, founder.Name)
	}
	return append(names, slices.Sorted(maps.Keys(joined))...)
}

func (e Estate) laterContracts() (names []string) {
	versions := slices.Clone(e.l.charter.Contracts)
	for _, scheduled := range e.l.charter.Activations {
		versions = append(versions, scheduled.Contract)
	}
	for _, v := range versions {
		founding := slices.ContainsFunc(e.l.config.Ledger.Contracts, programKey{name: v.Name, version: v.Version}.is)
		if !founding && !e.l.port(v.Name).PassesCallsOn() {
			names = append(names, fmt.Sprintf("%s (version %d)", v.Name, v.Version))
		}
	}
	return names
}
