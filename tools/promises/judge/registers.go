package judge

import (
	"encoding/json"
	"math"

	"harbourline.example/calltree/internal/scenario/serial"
	"harbourline.example/calltree/tools/promises/record"
	"harbourline.example/calltree/wire"
)

// register is the committed versions of one key. Every write names the version that it replaced, so their order is known.
type register struct {
	serial.Record[record.Version]
	indexes map[record.Version]int
	// next is the commit that replaced each version, and successors is what it left.
	next       map[record.Version]*commit
	successors map[record.Version]record.Version
}

func (j *judge) register(key string) *register {
	if j.registers[key] == nil {
		j.registers[key] = &register{
			Record: serial.Record[record.Version]{Values: []record.Version{{}}}, indexes: map[record.Version]int{{}: 0},
			next: map[record.Version]*commit{}, successors: map[record.Version]record.Version{},
		}
	}
	return j.registers[key]
}

// sighting is a version that a commit saw, and that was not its own.
type sighting struct {
	record.Access
	by      *commit
	version record.Version
}

// checkOrder checks that the commits fit one serial order, which follows real time and overdraws nothing. It narrows their times,
// so it comes before any check of what was read.
func (j *judge) checkOrder() {
	var sightings, peeks []sighting
	for _, c := range j.commits {
		sightings = append(sightings, j.replay(c)...)
	}
	for _, r := range j.registers {
		for writer := r.next[r.Last()]; writer != nil; writer = r.next[r.Last()] {
			r.Write(&writer.place, r.successors[r.Last()])
			r.indexes[r.Last()] = len(r.Values) - 1
		}
	}
	for _, s := range sightings {
		switch index, committed := j.register(s.Key).indexes[s.version]; {
		case s.Mode == record.Peek:
			peeks = append(peeks, s)
		case committed:
			j.register(s.Key).Read(&s.by.place, index)
		default:
			j.fail(record.Isolated, "%s saw %s at %v, which no call committed", s.by.Name(), s.Key, s.version)
		}
	}
	for _, c := range j.order.Narrow() {
		j.fail(record.Serializable, "each of these must come before the next, and cannot: %v", c.Chain())
	}
	j.checkOverdrafts()
	for _, s := range peeks {
		j.checkUnlocked(s.Key, s.version, s.by.sent, s.by.saved)
	}
}

func (j *judge) checkOverdrafts() {
	j.order.Sweep(math.Inf(1), func(c *serial.Commit, key string) { j.fail(record.Solvent, "%s took %s below zero", c.Name, key) })
}

// replay checks that a commit saw its own writes, notes the versions that it left, and returns what it saw of others.
func (j *judge) replay(c *commit) (sightings []sighting) {
	if c.Plan.Result != "" {
		return nil
	}
	seen := j.seenBy(c.Call, c.outcome)
	j.checkTotal(c, seen)
	before, after := map[string]record.Version{}, map[string]record.Version{}
	for _, access := range c.Plan.Accesses {
		version, found := seen[access.Label]
		if !found {
			j.fail(record.Grounded, "the result of %s lacks %s", c.Name(), access.Label)
		}
		own, touched := after[access.Key]
		if access.Mode == record.Peek || !touched {
			sightings = append(sightings, sighting{access, c, version})
		}
		if access.Mode == record.Peek {
			continue
		}
		if !touched {
			before[access.Key] = version
		} else if version != own {
			j.fail(record.Serializable, "%s left %s at %v, and then saw %v", c.Name(), access.Key, own, version)
		}
		if access.Mode == record.Bump {
			version = record.Version{N: version.N + 1, By: access.Label}
		}
		after[access.Key] = version
	}
	for key, version := range after {
		if version != before[key] {
			j.install(c, key, before[key], version)
		}
	}
	return sightings
}

func (j *judge) seenBy(call *record.Call, outcome *wire.Outcome) (seen map[string]record.Version) {
	if err := json.Unmarshal(outcome.GetResult(), &seen); err != nil {
		j.fail(record.Grounded, "%s returned %s", call.Name(), outcome.GetResult())
	}
	return seen
}

func (j *judge) install(c *commit, key string, replaced, version record.Version) {
	r := j.register(key)
	if rival := r.next[replaced]; rival != nil {
		j.fail(record.Serializable, "%s and %s both replaced %s at %v", rival.Name(), c.Name(), key, replaced)
	}
	r.next[replaced], r.successors[replaced] = c, version
}

func (j *judge) checkTotal(c *commit, seen map[string]record.Version) {
	var total int64
	for _, amount := range seen {
		total += amount.N
	}
	if c.Plan.Total != 0 && total != c.Plan.Total {
		j.fail(record.Serializable, "%s counted %d where there is always %d: %s", c.Name(), total, c.Plan.Total, c.outcome.Result)
	}
}
