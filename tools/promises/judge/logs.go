package judge

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"harbourline.example/calltree/tools/promises/record"
)

// checkLogs checks that each numbered log has the commits' entries, each once and with no gap. It returns the logs' records.
func (j *judge) checkLogs() record.State {
	appended, records := map[string][]string{}, record.State{}
	for _, c := range j.commits {
		for label, log := range c.Plan.Appends {
			appended[log] = append(appended[log], strconv.Quote(label))
		}
	}
	for log, want := range appended {
		records[log+"/@log"] = fmt.Sprintf(`{"length":%d}`, len(want))
		var got []string
		for n := range want {
			key := entryKey(log, n+1)
			records[key], got = j.Last[0][key], append(got, j.Last[0][key])
		}
		slices.Sort(got)
		slices.Sort(want)
		if !slices.Equal(got, want) {
			j.fail(record.Atomic, "the log %s has %v, not %v", log, got, want)
		}
	}
	return records
}

// checkLogRead checks that an entry never changes, and shows only once it is committed. A length stands for its last entry.
func (j *judge) checkLogRead(read *record.Read) {
	if len(j.Last) == 0 {
		return
	}
	log, number, _ := strings.Cut(read.Key, "/@log")
	present, absent := read.Key, ""
	switch {
	case number == "":
		var length int
		_, _ = fmt.Sscanf(read.Value, `{"length":%d}`, &length) // A log that is not there is empty.
		present, absent = entryKey(log, length), entryKey(log, length+1)
	case read.Value == "":
		absent = read.Key
	case read.Value != j.Last[0][read.Key]:
		j.fail(record.Isolated, "%s was read as %s, and then changed", read.Key, read.Value)
	}
	if c := j.writers[log+j.Last[0][present]]; read.Value != "" && (c == nil || c.undecidedAt(read.Done)) {
		j.fail(record.Isolated, "%s was read as %s, which was not committed", read.Key, read.Value)
	}
	if c := j.writers[log+j.Last[0][absent]]; c != nil && c.appliedBefore(read.Sent) {
		j.fail(record.Fresh, "%s was read as %q after %s was applied", read.Key, read.Value, c.Name())
	}
}

func entryKey(log string, number int) string { return fmt.Sprintf("%s/@log/%015d", log, number) }

// mayHaveSeen reports whether the bump that a call shuns had committed when the call was rejected.
func (j *judge) mayHaveSeen(call *record.Call, send *record.Send) bool {
	return slices.ContainsFunc(j.commits, func(c *commit) bool {
		return !c.undecidedAt(send.Saved) &&
			slices.ContainsFunc(c.Plan.Accesses, func(access record.Access) bool { return access.Label == call.Plan.Shuns })
	})
}
