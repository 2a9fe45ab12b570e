package judge

import (
	"encoding/json"
	"slices"
	"strconv"
	"strings"
	"time"

	"harbourline.example/calltree/internal/scenario/serial"
	"harbourline.example/calltree/tools/promises/record"
)

func (j *judge) checkReads() {
	for _, read := range j.Reads {
		j.checkRead(read)
	}
}

func (j *judge) checkRead(read *record.Read) {
	_, notBalance := strconv.ParseInt(j.First[read.Key], 10, 64)
	switch {
	case slices.Contains(retryable, read.Code):
	case read.Forbidden:
		if read.Code != "unauthorized" {
			j.fail(record.Private, "a forbidden read of %s gave %q %s", read.Key, read.Value, read.Code)
		}
	case read.Code != "":
		j.fail(record.Answered, "a read of %s failed as %s", read.Key, read.Code)
	case strings.Contains(read.Key, record.RegisterPrefix):
		var version record.Version
		if err := json.Unmarshal([]byte(read.Value), &version); err != nil && read.Value != "" {
			j.fail(record.Isolated, "%s was read as %s", read.Key, read.Value)
		}
		j.checkUnlocked(read.Key, version, read.Sent, read.Done)
	case strings.Contains(read.Key, "/@log"):
		j.checkLogRead(read)
	case notBalance == nil:
		j.checkBalanceRead(read)
	default:
		j.checkWrittenOnceRead(read)
	}
}

// checkRehearsals checks what dry runs saw of other calls' writes. They lock nothing, so each sight is judged alone.
func (j *judge) checkRehearsals() {
	for _, call := range j.Calls {
		for _, send := range call.Sends {
			if !call.DryRun || send.Verdict != record.Accepted || call.Plan.Result != "" {
				continue
			}
			seen, bumped := j.seenBy(call, send.Outcome), map[string]bool{}
			for _, access := range call.Plan.Accesses {
				if access.Mode == record.Peek || !bumped[access.Key] {
					j.checkUnlocked(access.Key, seen[access.Label], send.Sent, send.Saved)
				}
				if next := j.register(access.Key).next[seen[access.Label]]; access.Mode != record.Peek && next != nil &&
					next.saved.Before(send.Sent) {
					j.fail(record.Fresh, "the dry run %s missed %s, which had been saved", call.Name(), next.Name())
				}
				bumped[access.Key] = bumped[access.Key] || access.Mode == record.Bump
			}
		}
	}
}

// checkUnlocked checks a register's version that was seen between two times.
func (j *judge) checkUnlocked(key string, version record.Version, sent, done time.Time) {
	r := j.register(key)
	index, committed := r.indexes[version]
	switch low, high := r.Window(serial.ByApplied.Between(ms(sent), ms(done))); {
	case !committed || index >= high:
		j.fail(record.Isolated, "%s was seen at %v, which was not committed", key, version)
	case index < low:
		j.fail(record.Fresh, "%s was seen at %v after %v was applied", key, version, r.Values[low])
	}
}

func (j *judge) checkWrittenOnceRead(read *record.Read) {
	writer := j.writers[read.Key]
	switch {
	case sameJSON(read.Value, j.First[read.Key]):
		if writer != nil && writer.appliedBefore(read.Sent) {
			j.fail(record.Fresh, "%s was unchanged %v after %s was applied", read.Key, read.Sent.Sub(writer.applied), writer.Name())
		}
	case writer == nil || writer.undecidedAt(read.Done) || !sameJSON(read.Value, writer.Plan.Writes[read.Key]):
		j.fail(record.Isolated, "%s was read as %s, which was not committed", read.Key, read.Value)
	}
}
