package testbed

import (
	"bytes"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"

	"harbourline.example/calltree/internal/ledger"
)

// What a checkpoint omits may change a header only many blocks later, and only under some loads. Saving again does not show
// it either. So CheckRestored compares the memory of two ledgers. Every field counts, unless it is listed here with its reason.

// unsaved has the fields, and the whole types, on which no later block depends.
var unsaved = strings.Fields(strings.Join([]string{
	// Given to the ledger, or built from what is.
	"ledger.shared.config ledger.shared.programs ledger.sources ledger.digestingStore",
	// Memory for reuse. What is in use is reached by other fields.
	"ledger.presence.room ledger.segment.room ledger.committed.room ledger.segment.kept reuse.Pool hold.Table.spareNodes",
	"hold.Owner.firstHolds hold.Hold.firstTouch hold.Hold.firstStretch hold.entry.firstHolder btree.FreeListG",
	// Places in tables. Their sizes are compared, and their contents are reached by other fields.
	"flat.Map.slots btree.BTreeG.root hold.Hold.slot ledger.job.index",
	// Set before they are used, in each block or each checkpoint.
	"hold.Table.TimeMs hold.Table.ActiveMs hold.Table.Caps hold.effort",
	"ledger.meter.budget ledger.meter.extra ledger.meter.spent ledger.meter.jobBegan ledger.meter.disksFull ledger.generator",
	"ledger.Ledger.passed ledger.forest.room ledger.presences.parkedBytes ledger.presence.turns ledger.presence.turnsAt",
	"ledger.host ledger.spanWriter ledger.postings.deal ledger.postings.links ledger.postings.stored ledger.strand.calls",
	"stream.Stream.Room stream.Stream.Deferred stream.Stream.openBytes ledgerpb.Stream.Fates",
	"ledger.commitLog.first ledger.commitLog.sequence ledger.commitLog.commit ledger.delegateChanges hold.wakeState.searching",
	// Built when first needed, or cleared late.
	"hold.Table.obstacles hold.entry.indexed hold.Owner.scanned orders.Book.listed",
	// Copies of what the store has, and never changes.
	"ledger.ids.readPages",
	// Hints for speed, and figures for operators.
	"ledger.alarm ledger.strides ledger.lane.lastSteps ledger.segment.lane ledger.waves.threads ledger.waves.helpers",
	"ledger.waves.trialCounts ledger.forest.lineStands ledger.state.commits stream.Stream.LastRoundTripMs",
}, " "))

// unordered has the collections whose layout depends on their past. Only their sizes are compared.
var unordered = strings.Fields("hold.entry.holders ledger.lane.jobs")

// CheckRestored fails unless a checkpoint of the ledger would bring back all that it has in memory.
func (l *Ledger) CheckRestored() error {
	restored, err := ledger.Restore(l.Config, l.Save())
	if err != nil {
		return err
	}
	c := comparison{met: map[meeting]bool{}, differing: map[string]bool{}}
	c.compare("", reflect.ValueOf(l.Ledger), reflect.ValueOf(restored))
	if len(c.differing) > 0 {
		return fmt.Errorf("a restart of %s after block %d changes %s", l.Name, l.View().Height, slices.Sorted(maps.Keys(c.differing)))
	}
	return nil
}

type comparison struct {
	met       map[meeting]bool
	differing map[string]bool
}

type meeting struct {
	of   reflect.Type
	a, b uintptr
}

func (c *comparison) compare(field string, a, b reflect.Value) {
	if !c.alike(field, a, b) {
		c.differing[field] = true
	}
}

// alike compares the values themselves, and has compare look at whatever they contain.
func (c *comparison) alike(field string, a, b reflect.Value) bool {
	if !a.IsValid() || !b.IsValid() || a.Type() != b.Type() {
		return !a.IsValid() && !b.IsValid()
	}
	switch a.Kind() {
	case reflect.Func:
	case reflect.Interface:
		return c.alike(field, a.Elem(), b.Elem())
	case reflect.Pointer:
		if m := (meeting{a.Type(), a.Pointer(), b.Pointer()}); m.a != m.b && !c.met[m] {
			c.met[m] = m.a != 0 && m.b != 0
			return c.alike(field, a.Elem(), b.Elem())
		}
	case reflect.Struct:
		if field == "hold.Waiter.entry" && a.FieldByName("lines").IsNil() {
			return b.FieldByName("lines").IsNil() // A dry run waits in no line, and looks its key up afresh.
		}
		for _, f := range fieldsOf(a.Type()) {
			x, y := a.Field(f.index), b.Field(f.index)
			if f.unordered {
				x, y = reflect.ValueOf(x.Len()), reflect.ValueOf(y.Len())
			}
			c.compare(f.name, x, y)
		}
	case reflect.Slice, reflect.Array:
		if a.Kind() == reflect.Slice && a.Type().Elem().Kind() == reflect.Uint8 {
			return bytes.Equal(a.Bytes(), b.Bytes())
		}
		for i := range min(a.Len(), b.Len()) {
			c.compare(field, a.Index(i), b.Index(i))
		}
		return a.Len() == b.Len()
	case reflect.Map:
		for _, key := range append(a.MapKeys(), b.MapKeys()...) {
			c.compare(field, unlessZeroCount(a.MapIndex(key)), unlessZeroCount(b.MapIndex(key)))
		}
	default:
		return a.Equal(b)
	}
	return true
}

// unlessZeroCount takes a count of zero in a map for no entry.
func unlessZeroCount(v reflect.Value) reflect.Value {
	if count := reflect.Indirect(v); count.CanInt() && count.IsZero() {
		return reflect.Value{}
	}
	return v
}

type comparedField struct {
	name      string
	index     int
	unordered bool
}

var fieldsByType sync.Map

func fieldsOf(t reflect.Type) (fields []comparedField) {
	if known, ok := fieldsByType.Load(t); ok {
		return known.([]comparedField)
	}
	owner, _, _ := strings.Cut(t.String(), "[")
	own, isMessage := t.FieldByName("sizeCache")
	isMessage = isMessage && len(own.Index) == 1
	for i := range t.NumField() {
		name := owner + "." + t.Field(i).Name
		if !slices.Contains(unsaved, owner) && !slices.Contains(unsaved, name) && (!isMessage || t.Field(i).IsExported()) {
			fields = append(fields, comparedField{name, i, slices.Contains(unordered, name)})
		}
	}
	fieldsByType.Store(t, fields)
	return fields
}
