package contract

import (
	"encoding"
	"encoding/json"
	"reflect"
	"slices"

	"harbourline.example/calltree/contract/internal/fault"
	"harbourline.example/calltree/internal/protocol/rule"
)

// A type is lossy if JSON would leave out one of its fields, although its author has not asked for that. Its author asks by the
// tag json:"-", by a method of the type's own, or by leaving a field unexported or hidden beside others that are written.
// A lossy type is never written, whatever its value, so the first test that writes one shows it.

// loss is a field that would not be written.
type loss struct {
	of    reflect.Type
	field string
}

// lossFinder searches a type, and those within it.
type lossFinder struct {
	done map[writtenType]bool
	// sparesRivalWriters is for format 5.
	sparesRivalWriters bool
}

type writtenType struct {
	goType reflect.Type
	asKey  bool
}

func lossIn(t reflect.Type, sparesRivalWriters bool) *loss {
	return lossFinder{map[writtenType]bool{}, sparesRivalWriters}.find(t, false)
}

// lossFor returns the loss for which a host does not write the type, if there is one.
func (l *layout) lossFor(host Host) *loss {
	switch {
	case l.loss == nil || !fault.Follows(host, rule.TypesJudged):
		return nil
	case fault.Follows(host, rule.RivalWritersJudged):
		return l.loss
	}
	return lossIn(l.goType, true)
}

func (seen lossFinder) find(t reflect.Type, asKey bool) *loss {
	if seen.done[writtenType{t, asKey}] {
		return nil
	}
	seen.done[writtenType{t, asKey}] = true
	method := writerOf(t, asKey)
	switch kind := t.Kind(); {
	case kind == reflect.Struct && method == "":
		return seen.inFields(t)
	case kind == reflect.Struct && !declares(t, method):
		return seen.inHeir(t, method, asKey)
	case method != "" || !slices.Contains(containerKinds, kind):
		return nil
	case kind == reflect.Map:
		if found := seen.find(t.Key(), true); found != nil {
			return found
		}
	}
	return seen.find(t.Elem(), asKey)
}

// writerOf names the method by which a type writes itself, if it does.
func writerOf(t reflect.Type, asKey bool) string {
	has := func(method reflect.Type) bool { return t.Implements(method) || reflect.PointerTo(t).Implements(method) }
	switch {
	case t.Kind() == reflect.Pointer:
		return ""
	case !asKey && has(reflect.TypeFor[json.Marshaler]()):
		return marshalJSON
	case has(reflect.TypeFor[encoding.TextMarshaler]()):
		return marshalText
	}
	return ""
}

// inHeir judges a struct that has inherited its method, which writes one embedded field and nothing else.
func (seen lossFinder) inHeir(t reflect.Type, method string, asKey bool) *loss {
	var giver reflect.Type
	for f := range t.Fields() {
		switch {
		case giver == nil && f.Anonymous && writerOf(indirect(f.Type), method == marshalText) == method:
			giver = f.Type
		case holdsData(f) && (f.IsExported() || f.Anonymous && indirect(f.Type).Kind() == reflect.Struct):
			return &loss{t, f.Name}
		}
	}
	return seen.find(giver, asKey)
}

// inFields judges a struct that is written field by field.
func (seen lossFinder) inFields(t reflect.Type) *loss {
	if found := seen.unwritten(t, nil); found != nil {
		return found
	}
	written := fieldsOf(t)
	for _, f := range (&shaper{begun: map[reflect.Type]*shape{}}).fields(t, nil) {
		if !slices.ContainsFunc(written, func(other field) bool { return other.name == f.name }) {
			return &loss{t, f.name} // Several fields have that name, and none has won it.
		}
	}
	for _, f := range written {
		if found := seen.find(t.FieldByIndex(f.index).Type, false); found != nil {
			return found
		}
	}
	return nil
}

// unwritten finds a struct, among one and those that it embeds, that holds something and has no field for JSON at all.
// It also finds an unexported field that an embedded struct's own method might write, since that method has not been inherited.
func (seen lossFinder) unwritten(t reflect.Type, outer []reflect.Type) *loss {
	for f := range t.Fields() {
		inner := indirect(f.Type)
		switch embeds := f.Anonymous && inner.Kind() == reflect.Struct && f.Tag.Get("json") == ""; {
		case !holdsData(f) || slices.Contains(outer, inner):
		case embeds:
			if found := seen.unwritten(inner, append(outer, t)); found != nil {
				return found
			}
		case len(fieldsOf(t)) == 0, !seen.sparesRivalWriters && !f.IsExported() && !f.Anonymous && writerOf(t, false) != "":
			return &loss{t, f.Name}
		}
	}
	return nil
}

// readerOf names the method by which a type reads itself, if it does.
func readerOf(t reflect.Type, asKey bool) string {
	switch pointer := reflect.PointerTo(t); {
	case !asKey && pointer.Implements(reflect.TypeFor[json.Unmarshaler]()):
		return unmarshalJSON
	case pointer.Implements(reflect.TypeFor[encoding.TextUnmarshaler]()):
		return unmarshalText
	}
	return ""
}

// unreadIn judges a type that reads itself. If that method is inherited, it fills one embedded field and nothing else, however
// the struct is written. Format 5 spares a struct that writes itself.
func unreadIn(t reflect.Type, asKey, sparesWriters bool) *loss {
	method, writes := readerOf(t, asKey), writerOf(t, asKey) != ""
	if t.Kind() != reflect.Struct || method == "" || writes && sparesWriters || declares(t, method) {
		return nil
	}
	var giver reflect.Type
	for f := range t.Fields() {
		inner := indirect(f.Type)
		embeds := f.Anonymous && inner.Kind() == reflect.Struct
		// A struct that is written field by field gives this one a name, unless it is an embedded struct with no tag.
		switch unnamed := writes && f.Anonymous || embeds && f.Tag.Get("json") == ""; {
		case giver == nil && unnamed && readerOf(inner, method == unmarshalText) == method:
			giver = inner
		case holdsData(f) && (f.IsExported() || embeds):
			return &loss{t, f.Name}
		}
	}
	if giver == nil || giver == t {
		return nil
	}
	return unreadIn(giver, asKey, sparesWriters)
}

func holdsData(f reflect.StructField) bool {
	return f.Name != "_" && f.Tag.Get("json") != "-" && f.Type.Size() > 0
}

func indirect(t reflect.Type) reflect.Type {
	if t.Kind() == reflect.Pointer {
		return t.Elem()
	}
	return t
}
