package judge

import (
	"fmt"
	"maps"
	"strconv"

	"harbourline.example/calltree/tools/promises/record"
)

// checkAgreement checks that the validators end at rest, and in one state.
func (j *judge) checkAgreement() {
	if j.Held != 0 {
		j.fail(record.Released, "%d holds and trees were not released in time", j.Held)
	}
	for _, line := range j.Stops {
		j.fail(record.Durable, "an honest validator stopped: %s", line)
	}
	for _, file := range j.KeptKeys {
		j.fail(record.Certified, "a retired validator kept %s", file)
	}
	if len(j.Last) < max(j.mostSeats, 1) {
		j.fail(record.Durable, "%d seats exported their state", len(j.Last))
		return
	}
	for seat, state := range j.Last {
		if !maps.Equal(state, j.Last[0]) {
			j.fail(record.Durable, "seats 0 and %d end in different states", seat)
		}
	}
}

// checkEnd checks that every validator holds exactly what the commits did, and nothing else.
func (j *judge) checkEnd() {
	j.checkAgreement()
	if len(j.Last) == 0 {
		return
	}
	want := j.replayed()
	maps.Copy(want, j.checkLogs())
	for key, value := range want {
		if !sameJSON(j.Last[0][key], value) {
			j.fail(record.Atomic, "%s ends as %q, not %s", key, j.Last[0][key], value)
		}
	}
	for key, value := range j.Last[0] {
		if want[key] == "" {
			j.fail(record.Atomic, "%s ends as %s, which no commit wrote", key, value)
		}
	}
}

func (j *judge) replayed() record.State {
	state := maps.Clone(j.First)
	for _, c := range j.commits {
		maps.Copy(state, c.Plan.Writes)
		for key, change := range c.Plan.Moves {
			state[key] = strconv.FormatInt(amount(state[key])+change, 10)
		}
	}
	for key, r := range j.registers {
		if last := r.Last(); last.N > 0 {
			state[key] = fmt.Sprintf(`{"n":%d,"by":%q}`, last.N, last.By)
		}
	}
	return state
}
