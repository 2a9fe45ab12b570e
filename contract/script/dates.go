package script

import (
	"regexp"
	"time"

	"go.starlark.net/starlark"

	"harbourline.example/calltree/contract/internal/fault"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
)

// A time is an int of Unix milliseconds, so it is stored, compared and subtracted as any other. The calendar is that of UTC.
// Named zones are left out, because their tables change, and validators would disagree.

const (
	dayMs      = 24 * 3600_000
	earliestMs = -62135596800000 // the start of the year 1
	dateSteps  = 16
)

func dateFunctions() map[string]func(*invocation) (starlark.Value, error) {
	text := func(layout string) func(time.Time) starlark.Value {
		return func(t time.Time) starlark.Value { return starlark.String(t.Format(layout)) }
	}
	return map[string]func(*invocation) (starlark.Value, error){
		"format_date":  ofTime(text(time.DateOnly)),
		"format_time":  ofTime(text("2006-01-02T15:04:05.000Z")),
		"midnight":     ofTime(func(t time.Time) starlark.Value { return starlark.MakeInt64(dayOf(t) * dayMs) }),
		"weekday":      ofTime(func(t time.Time) starlark.Value { return starlark.MakeInt((int(t.Weekday())+6)%7 + 1) }),
		"add_days":     adding(func(t time.Time, days int) time.Time { return t.AddDate(0, 0, days) }),
		"add_months":   adding(addMonths),
		"days_between": daysBetween,
		"parse_time":   parseTime,
	}
}

// moment is an argument that is a time.
type moment struct{ time.Time }

// Unpack implements starlark.Unpacker.
func (m *moment) Unpack(value starlark.Value) error {
	var ms int64
	err := starlark.AsInt(value, &ms)
	m.Time = time.UnixMilli(ms).UTC()
	return err
}

func inCalendar(t time.Time) bool {
	return !t.Before(time.UnixMilli(earliestMs)) && !t.After(time.UnixMilli(limits.LatestTimerMs))
}

// unpackDates pays for a function of dates, and takes all its arguments.
func (call *invocation) unpackDates(variables ...any) error {
	if err := starlark.UnpackPositionalArgs(call.name, call.args, call.kwargs, len(variables), variables...); err != nil {
		return err
	}
	for _, variable := range variables {
		if m, isTime := variable.(*moment); isTime && !inCalendar(m.Time) {
			return fault.New(reason.ScriptYear, call.name)
		}
	}
	return call.charge(dateSteps)
}

// dayOf counts the days since 1970 began.
func dayOf(t time.Time) int64 { return (t.UnixMilli()-earliestMs)/dayMs + earliestMs/dayMs }

func ofTime(convert func(time.Time) starlark.Value) func(*invocation) (starlark.Value, error) {
	return func(call *invocation) (starlark.Value, error) {
		var m moment
		if err := call.unpackDates(&m); err != nil {
			return nil, err
		}
		return convert(m.Time), nil
	}
}

func adding(add func(time.Time, int) time.Time) func(*invocation) (starlark.Value, error) {
	return func(call *invocation) (starlark.Value, error) {
		var m moment
		var count int32
		if err := call.unpackDates(&m, &count); err != nil {
			return nil, err
		}
		sum := add(m.Time, int(count))
		if !inCalendar(sum) {
			return nil, fault.New(reason.ScriptYear, call.name)
		}
		return starlark.MakeInt64(sum.UnixMilli()), nil
	}
}

// addMonths gives the last day of a month that is too short.
func addMonths(t time.Time, months int) time.Time {
	sum := t.AddDate(0, months, 0)
	if sum.Day() != t.Day() {
		return sum.AddDate(0, 0, -sum.Day())
	}
	return sum
}

func daysBetween(call *invocation) (starlark.Value, error) {
	var from, to moment
	if err := call.unpackDates(&from, &to); err != nil {
		return nil, err
	}
	return starlark.MakeInt64(dayOf(to.Time) - dayOf(from.Time)), nil
}

// timeText is stricter than package time, whose leniency has differed between releases of Go.
var timeText = regexp.MustCompile(`^\d{4}-\d\d-\d\d(T\d\d:\d\d:\d\d(\.\d{1,3})?(Z|[+-]([01]\d|2[0-3]):[0-5]\d))?$`)

// parseTime gives None for bad text, so that a method can reject that in its own words.
func parseTime(call *invocation) (starlark.Value, error) {
	var text string
	if err := call.unpackDates(&text); err != nil {
		return nil, err
	}
	layout := time.RFC3339
	if len(text) == len(time.DateOnly) {
		layout = time.DateOnly
	}
	if timeText.MatchString(text) {
		if t, err := time.ParseInLocation(layout, text, time.UTC); err == nil && inCalendar(t) {
			return starlark.MakeInt64(t.UnixMilli()), nil
		}
	}
	return starlark.None, nil
}
