package contract

import (
	"bytes"
	"maps"
	"reflect"
	"slices"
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

// holdsHeir reports whether some struct in a type, at any depth, embeds a type that reads itself.
func holdsHeir(t reflect.Type, seen map[reflect.Type]bool) bool {
	if seen[t] {
		return false
	}
	if seen[t] = true; t.Kind() != reflect.Struct {
		return slices.Contains(containerKinds, t.Kind()) && holdsHeir(t.Elem(), seen)
	}
	for f := range t.Fields() {
		if holdsHeir(f.Type, seen) {
			return true
		}
	}
	return isHeir(t)
}

func isHeir(t reflect.Type) bool {
	for f := range t.Fields() {
		if f.Anonymous && readerOf(indirect(f.Type), false) != "" {
			return true
		}
	}
	return false
}

// passedOver finds a field of such a struct that is empty, although the data from which it was read has a value for it.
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
	t := v.Type()
	for _, f := range fieldsOf(t) {
		data := object[f.name]
		if data == nil {
			continue
		}
		member, behindNil := v.FieldByIndexErr(f.index)
		empty := behindNil != nil || member.IsZero()
		if empty && isHeir(t) && !isReadByGiver(t, f) && fills(data, t.FieldByIndex(f.index).Type, f.shape) {
			return &loss{t, f.name}
		}
		if found := passedOver(member, data); found != nil {
			return found
		}
	}
	return nil
}

// isReadByGiver reports whether a field belongs to an embedded struct that declares its method, and so chooses what to keep.
func isReadByGiver(t reflect.Type, f field) bool {
	if len(f.index) == 1 {
		return false
	}
	owner := indirect(t.FieldByIndex(f.index[:len(f.index)-1]).Type)
	return readerOf(owner, false) != "" && !isHeir(owner)
}

// fills reports whether some data, read by itself, gives more than an empty value of a type.
func fills(data any, t reflect.Type, s *shape) bool {
	text, err := encodeDelicate(&data)
	v := reflect.New(t).Elem()
	r := reader{tokens: tokens{text: text}, from: fromStore}
	return err == nil && r.read(s, v) == nil && !v.IsZero() && !isEmpty(v)
}
