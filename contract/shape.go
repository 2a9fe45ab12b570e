package contract

import (
	"cmp"
	"encoding"
	"encoding/json"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// maxFields lets one word record which fields of an object have been seen.
const maxFields = 64

// shape is the JSON that a Go type accepts.
type shape struct {
	kind    kind
	nilable bool // Go writes the zero value as null
	// key and element are the parts of a map. A list and a quoted value have only an element.
	key, element *shape
	fields       []field
}

type kind uint8

const (
	booleanKind kind = iota
	integerKind
	stringKind
	listKind
	mapKind
	structKind
	anyKind
	// These are written as strings.
	bytesKind
	textKind   // has an UnmarshalText method
	quotedKind // is tagged string
	// These may be written as any JSON, which is judged once it has been read.
	timeKind
	customKind // has an UnmarshalJSON method
	scalarKind // is a json.Number or, in a record, a float or a time.Duration
)

type field struct {
	name     string
	index    []int
	optional bool
	// tagged is set if its name comes from a tag.
	tagged bool
	shape  *shape
}

// layout is what is known of a whole type.
type layout struct {
	*shape
	goType reflect.Type
	// unfit says why the type cannot be an argument or a result. It can still be a record.
	unfit string
	// endless is set if it holds a map or a slice that is its own element, on which the encoder would overflow its stack.
	endless bool
	// loss is set if the type is lossy.
	loss *loss
	// unread is set if a struct in it has a field that its method for reading would pass over. Format 5 finds fewer.
	unread, unreadIn5 *loss
	// heirs is set if only a value can show that: see readback.go.
	heirs bool
	// embedsWriters is the same for writing: see unwritten.go.
	embedsWriters bool
	// plain is nil for a type that is not.
	plain *plain
	// rivals is set if some struct in it has two fields of one name. Such a type is written by encoding/json, because the
	// quicker library does not always choose between them as Go does.
	rivals bool
	// delicate is set if it holds, or might hold, something else that the quicker library gets wrong: an embedded pointer, an
	// array, an interface, a duration or a time as a map's key, a quoted value that is no plain integer, or a type with
	// methods of its own for JSON or text.
	delicate bool
	// unchecked is set if it holds a time or a json.Number, which the quicker library writes without a look at whether it can,
	// or embeds a type that writes itself.
	unchecked bool
	// format2 is the layout by which format 2 read a type that has rivals. It took the first of the least deeply embedded.
	format2 *layout
}

var layouts sync.Map // reflect.Type to *layout

// recentLayouts has a place for each type, which other types may share. It spares nearly every search of layouts.
var recentLayouts [256]atomic.Pointer[layout]

func layoutOf(t reflect.Type) *layout {
	const typeAlignment = 32
	recent := &recentLayouts[reflect.ValueOf(t).Pointer()/typeAlignment%uintptr(len(recentLayouts))]
	found := recent.Load()
	if found == nil || found.goType != t {
		found = findLayout(t)
		recent.Store(found)
	}
	return found
}

func findLayout(t reflect.Type) *layout {
	known, ok := layouts.Load(t)
	if !ok {
		s := shaper{begun: map[reflect.Type]*shape{}}
		s.shape = s.of(t)
		if s.unfit == "" {
			s.plain = plainOf(t, s.shape, 0)
		}
		if s.rivals {
			s.format2 = &layout{shape: (&shaper{begun: map[reflect.Type]*shape{}, takesFirst: true}).of(t)}
		}
		s.goType, s.loss, s.heirs = t, lossIn(t, false), holdsStruct(t, isHeir, map[reflect.Type]bool{})
		s.embedsWriters = holdsStruct(t, hasEmbeddedWriter, map[reflect.Type]bool{})
		known, _ = layouts.LoadOrStore(t, &s.layout)
	}
	return known.(*layout)
}

// mustCrossLedgers panics unless T can be an argument or a result.
func mustCrossLedgers[T any]() {
	if unfit := layoutOf(reflect.TypeFor[T]()).unfit; unfit != "" {
		panic("contract: " + unfit)
	}
}

type shaper struct {
	layout
	// begun is needed because a type may contain itself.
	begun map[reflect.Type]*shape
	// takesFirst makes the shape of format 2.
	takesFirst bool
}

func (b *shaper) refuse(format string, args ...any) {
	b.unfit = cmp.Or(b.unfit, fmt.Sprintf(format, args...))
}

var (
	nilableKinds   = []reflect.Kind{reflect.Pointer, reflect.Slice, reflect.Map, reflect.Interface}
	containerKinds = []reflect.Kind{reflect.Pointer, reflect.Slice, reflect.Map, reflect.Array}
)

func (b *shaper) of(t reflect.Type) *shape {
	if s := b.begun[t]; s != nil {
		return s
	}
	s := &shape{nilable: slices.Contains(nilableKinds, t.Kind())}
	b.begun[t] = s
	if isOwnElement(t) {
		b.endless = true
		b.refuse("a %v is its own element; put a struct in between", t)
		s.kind = anyKind
		return s
	}
	for t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	switch zero, pointer := reflect.Zero(t), reflect.PointerTo(t); {
	case t == reflect.TypeFor[time.Duration]():
		s.kind = scalarKind
		b.refuse("JSON libraries disagree on a time.Duration; use an integer, and name its unit")
	case t == reflect.TypeFor[time.Time]():
		s.kind, b.unchecked = timeKind, true
	case t == reflect.TypeFor[json.Number]():
		s.kind, b.unchecked = scalarKind, true
	case t.Kind() == reflect.Interface:
		s.kind = anyKind
	case pointer.Implements(reflect.TypeFor[json.Unmarshaler]()):
		s.kind, b.unread = customKind, cmp.Or(b.unread, unreadIn(t, false, false))
		b.unreadIn5 = cmp.Or(b.unreadIn5, unreadIn(t, false, true))
	case pointer.Implements(reflect.TypeFor[encoding.TextUnmarshaler]()):
		s.kind, b.unread = textKind, cmp.Or(b.unread, unreadIn(t, false, false))
	case t.Kind() == reflect.String:
		s.kind = stringKind
	case t.Kind() == reflect.Slice && t.Elem().Kind() == reflect.Uint8:
		s.kind, s.element = bytesKind, b.of(t.Elem())
	case zero.CanInt(), zero.CanUint():
		s.kind = integerKind
	case t.Kind() == reflect.Bool:
		s.kind = booleanKind
	case t.Kind() == reflect.Array, t.Kind() == reflect.Slice:
		s.kind, s.element = listKind, b.of(t.Elem())
	case t.Kind() == reflect.Map:
		s.kind, s.key, s.element = mapKind, b.inString(t.Key()), b.of(t.Elem())
		b.delicate = b.delicate || s.key.kind == scalarKind || s.key.kind == timeKind || isDelicate(t.Key(), s.key.kind)
	case t.Kind() == reflect.Struct:
		s.kind, s.fields = structKind, b.distinct(t, b.fields(t, nil))
	default:
		s.kind = scalarKind
		b.refuse("a %v cannot be an argument or a result", t)
	}
	b.delicate = b.delicate || isDelicate(t, s.kind)
	return s
}

func isDelicate(t reflect.Type, k kind) bool {
	return writesItself(t) && k != timeKind || k == anyKind || k == customKind || k == textKind || t.Kind() == reflect.Array
}

func isOwnElement(t reflect.Type) bool {
	var outer []reflect.Type
	for ; slices.Contains(containerKinds, t.Kind()); t = t.Elem() {
		if slices.Contains(outer, t) {
			return true
		}
		outer = append(outer, t)
	}
	return false
}

// inString is the shape of a type that is written within a string, where every JSON library carries it unchanged.
func (b *shaper) inString(t reflect.Type) *shape {
	b.unread = cmp.Or(b.unread, unreadIn(indirect(t), true, false))
	return (&shaper{begun: map[reflect.Type]*shape{}}).of(t)
}

// quotable reports whether the tag option string means anything for a type.
func quotable(t reflect.Type) bool { return t.Kind() <= reflect.Float64 || t.Kind() == reflect.String }

// usableName matches the names that the encoder takes from a tag.
var usableName = regexp.MustCompile(`^[\pL\p{Nd}!#$%&()*+\-./:;<=>?@[\]^_{|}~ ]+$`)

// fields lists a struct's fields, with those of the structs that it embeds.
func (b *shaper) fields(t reflect.Type, outer []reflect.Type) (fields []field) {
	for f := range t.Fields() {
		tag := strings.Split(f.Tag.Get("json"), ",")
		name, options := cmp.Or(usableName.FindString(tag[0]), f.Name), tag[1:]
		inner := f.Type
		if inner.Kind() == reflect.Pointer {
			inner = inner.Elem()
		}
		embeds := f.Anonymous && inner.Kind() == reflect.Struct
		switch {
		case embeds && tag[0] == "":
			if inner != f.Type {
				b.delicate = true
				b.refuse("%v embeds a pointer; embed %v itself", t, inner)
			}
			b.unchecked = b.unchecked || writesItself(inner)
			if slices.Contains(outer, inner) {
				continue
			}
			for _, promoted := range b.fields(inner, append(outer, t)) {
				promoted.index = slices.Concat(f.Index, promoted.index)
				fields = append(fields, promoted)
			}
		case !f.IsExported() && !embeds, name == "-" && len(options) == 0:
		default:
			if slices.Contains(options, "omitzero") {
				b.refuse("%v.%s is tagged omitzero; an optional field is tagged omitempty", t, f.Name)
			}
			each := field{name: name, index: f.Index, optional: slices.Contains(options, "omitempty"), tagged: name == tag[0]}
			if slices.Contains(options, "string") && quotable(inner) {
				each.shape = &shape{kind: quotedKind, element: b.inString(f.Type)}
				b.delicate = b.delicate || each.shape.element.kind != integerKind || isDelicate(inner, integerKind)
			} else {
				each.shape = b.of(f.Type)
			}
			fields = append(fields, each)
		}
	}
	return fields
}

// distinct keeps at most one field of each name, by Go's rule. The least deeply embedded wins, and among those the one that
// is tagged. If that leaves several, none does.
func (b *shaper) distinct(t reflect.Type, fields []field) (visible []field) {
	tied := map[string]bool{}
	for i, f := range fields {
		rival := slices.IndexFunc(visible, func(earlier field) bool { return earlier.name == f.name })
		if rival >= 0 || i == maxFields {
			b.refuse("%v has two fields named %q, or more than %d fields", t, f.name, maxFields)
		}
		if rival < 0 {
			visible = append(visible, f)
			continue
		}
		b.rivals = true
		if order := cmp.Compare(b.rank(f), b.rank(visible[rival])); order < 0 {
			visible[rival], tied[f.name] = f, false
		} else if order == 0 {
			tied[f.name] = !b.takesFirst
		}
	}
	return slices.DeleteFunc(visible, func(f field) bool { return tied[f.name] })
}

// rank is lower for a field that has a better claim to its name.
func (b *shaper) rank(f field) int {
	if f.tagged && !b.takesFirst {
		return 2*len(f.index) - 1
	}
	return 2 * len(f.index)
}
