package contract

import (
	"bytes"
	"maps"
	"reflect"
	"slices"
	"strings"
)

// A type does not show what its own method for reading does. One that decodes into a copy of its struct, as most do, still
// inherits the method of whatever that embeds, and so fills nothing else. Only the values show that.

// readsBack reports whether a value that was read from a text still has all that the text has. It may have gained defaults.
func readsBack(pointer any, text []byte) bool {
	again, err := encodeDelicate(pointer)
	return err == nil && (bytes.Equal(again, text) || includes(untyped(again), untyped(text)))
}

// untyped reads a text that is known to be JSON.
func untyped(text []byte) any {
	data, _ := readAs[any](&reader{tokens: tokens{text: text}, from: fromStore, lax: true}, layoutOf(reflect.TypeFor[any]()))
	return data
}

// includes reports whether two JSON values are the same, but for further members in the objects of the first.
func includes(whole, part any) bool {
	if isNothing(whole) && isNothing(part) {
		return true
	}
	switch part := part.(type) {
	case []any:
		list, isList := whole.([]any)
		return isList && slices.EqualFunc(list, part, includes)
	case map[string]any:
		object, isObject := whole.(map[string]any)
		for name, member := range part {
			if !includes(object[name], member) {
				return false
			}
		}
		return isObject
	}
	return whole == part
}

// isNothing is true of null, [] and {}, which Go's own nil and empty values are written as.
func isNothing(data any) bool {
	v := reflect.ValueOf(data)
	return data == nil || (v.Kind() == reflect.Slice || v.Kind() == reflect.Map) && v.Len() == 0
}

// holdsStruct reports whether some struct in a type, at any depth, is as wanted.
func holdsStruct(t reflect.Type, wanted func(reflect.Type) bool, seen map[reflect.Type]bool) bool {
	if seen[t] {
		return false
	}
	seen[t] = true
	if t.Kind() != reflect.Struct {
		return slices.Contains(containerKinds, t.Kind()) && holdsStruct(t.Elem(), wanted, seen)
	}
	for f := range t.Fields() {
		if holdsStruct(f.Type, wanted, seen) {
			return true
		}
	}
	return wanted(t)
}

// isHeir reports whether a struct embeds a type that reads itself.
func isHeir(t reflect.Type) bool {
	for f := range t.Fields() {
		if f.Anonymous && readerOf(indirect(f.Type), false) != "" {
			return true
		}
	}
	return false
}

// passedOver finds a field of such a struct that has not been given the value which the data has for it.
func passedOver(v reflect.Value, data any) (found *loss) {
	list, _ := data.([]any)
	object, _ := data.(map[string]any)
	switch v.Kind() {
	case reflect.Pointer:
		return passedOver(v.Elem(), data)
	case reflect.Struct:
		return passedOverIn(v, object)
	case reflect.Slice, reflect.Array:
		for i := 0; i < min(v.Len(), len(list)) && found == nil; i++ {
			found = passedOver(v.Index(i), list[i])
		}
	case reflect.Map:
		elements := map[string]reflect.Value{}
		for key, element := range v.Seq2() {
			name, err := keyText(key)
			if _, twice := elements[name]; twice || err != nil {
				return nil // It cannot be written, so its keys cannot be matched with their names.
			}
			elements[name] = element
		}
		for _, name := range slices.Sorted(maps.Keys(elements)) {
			if found := passedOver(elements[name], object[name]); found != nil {
				return found
			}
		}
	default:
	}
	return found
}

func passedOverIn(v reflect.Value, object map[string]any) *loss {
	t, names := v.Type(), slices.Sorted(maps.Keys(object))
	heir := isHeir(t)
	for _, f := range fieldsOf(t) {
		name := f.name
		if _, exact := object[name]; !exact { // Package json then takes another case.
			if i := slices.IndexFunc(names, func(other string) bool { return strings.EqualFold(other, name) }); i >= 0 {
				name = names[i]
			}
		}
		if object[name] == nil {
			continue
		}
		member := memberOf(v, f)
		if heir && !isReadByGiver(t, f) && lacks(member, object[name], f.shape) && ignores(v, f, object, name) {
			return &loss{t, f.name}
		}
		if found := passedOver(member, object[name]); found != nil {
			return found
		}
	}
	return nil
}

// memberOf returns zero for a field behind a nil pointer.
func memberOf(v reflect.Value, f field) reflect.Value {
	if member, behindNil := v.FieldByIndexErr(f.index); behindNil == nil {
		return member
	}
	return reflect.Zero(v.Type().FieldByIndex(f.index).Type)
}

// isReadByGiver reports whether a field belongs to an embedded struct that declares its method, and so chooses what to keep.
func isReadByGiver(t reflect.Type, f field) bool {
	if len(f.index) == 1 {
		return false
	}
	owner := indirect(t.FieldByIndex(f.index[:len(f.index)-1]).Type)
	return readerOf(owner, false) != "" && !isHeir(owner)
}

// lacks reports whether a field is not what its data gives when that is read by itself.
func lacks(member reflect.Value, data any, s *shape) bool {
	alone, ok := readData(data, member.Type(), s)
	return ok && !isSame(alone, member) && (!isEmpty(alone) || !isEmpty(member))
}

// ignores reports whether a struct's method gives a field its value whatever the data has there, and so has not converted it.
func ignores(v reflect.Value, f field, object map[string]any, name string) bool {
	spoiled := maps.Clone(object)
	spoiled[name] = []any{[]any{true}}
	other, ok := readData(spoiled, v.Type(), layoutOf(v.Type()).shape)
	return ok && isSame(memberOf(other, f), memberOf(v, f))
}

func isSame(a, b reflect.Value) bool {
	return a.CanInterface() && b.CanInterface() && reflect.DeepEqual(a.Interface(), b.Interface())
}

// readData takes a panic for a refusal, since a type's method need not expect data that no caller has sent.
func readData(data any, t reflect.Type, s *shape) (v reflect.Value, ok bool) {
	defer func() { _ = recover() }()
	text, err := encodeDelicate(&data)
	v = reflect.New(t).Elem()
	r := reader{tokens: tokens{text: text}, from: fromStore}
	return v, err == nil && r.read(s, v) == nil
}
