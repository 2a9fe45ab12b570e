package contract

import (
	"bytes"
	"reflect"
	"slices"

	"harbourline.example/calltree/contract/internal/fault"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/rule"
)

// A record may have fields that its type lacks, since another version wrote it. A method that reads it and writes it back as the
// same type has not seen those, and so cannot mean to drop them. Put therefore keeps them, at any depth.
//
// An element of a list has no name by which to find it again. So if elements have such fields, the method may only add others at
// the end, and any other change is refused. A type that reads itself decides for itself what to keep.

// notePartial remembers that a record has been read without some of its fields.
func notePartial[T any](ctx Context, key string) {
	if !fault.Follows(ctx.host, rule.UnknownFieldsKept) {
		return
	}
	if ctx.run.partial == nil {
		ctx.run.partial = map[string]reflect.Type{}
	}
	ctx.run.partial[key] = reflect.TypeFor[T]()
}

// withUnknownFields is readable for a record that may have been read only in part.
func withUnknownFields[T any](ctx Context, key string, record T) []byte {
	t := reflect.TypeFor[T]()
	if ctx.run.partial[key] != t {
		return readable(ctx, key, record)
	}
	present := ctx.host.Get(key, ForUpdate)
	encoded := readable(ctx, key, record)
	if present == nil || encoded == nil {
		return encoded
	}
	merged, kept := merge(layoutOf(t).shape, present, encode(ctx, stored[T](ctx, key, present)), encoded)
	if !kept {
		ctx.fail(Failed, reason.FieldsWouldBeLost, key)
	}
	return merged
}

// merge gives the next text those members of the present one that a shape lacks. Known is the present text as the type writes it.
func merge(s *shape, present, known, next []byte) (_ []byte, kept bool) {
	isList := s.kind == listKind
	if !isList && s.kind != structKind && s.kind != mapKind || !hasUnknown(s, present) {
		return next, true
	}
	before, seen, after := partsOf(present), partsOf(known), partsOf(next)
	if isList {
		if len(after) < len(seen) || !slices.EqualFunc(seen, after[:len(seen)], part.equal) {
			return nil, false
		}
		return joinParts('[', append(before, after[len(seen):]...), ']'), true
	}
	if next[0] != '{' { // It has been set to nil.
		return next, true
	}
	old, read := byName(before), byName(seen)
	for i, member := range after {
		if inner := s.of(member.name); inner != nil && old[member.name] != nil {
			after[i].text, kept = merge(inner, old[member.name], read[member.name], member.text)
			if !kept {
				return nil, false
			}
		}
	}
	written := byName(after)
	unknown := slices.DeleteFunc(before, func(member part) bool { return s.of(member.name) != nil || written[member.name] != nil })
	return joinParts('{', append(after, unknown...), '}'), true
}

// of returns the shape of a member or an element, or nil if a struct has no such field.
func (s *shape) of(name string) *shape {
	if s.kind != structKind {
		return s.element
	}
	if i := slices.IndexFunc(s.fields, func(f field) bool { return f.name == name }); i >= 0 {
		return s.fields[i].shape
	}
	return nil
}

func hasUnknown(s *shape, text []byte) bool {
	if s.kind != listKind && s.kind != structKind && s.kind != mapKind {
		return false
	}
	return slices.ContainsFunc(partsOf(text), func(each part) bool {
		inner := s.of(each.name)
		return inner == nil || hasUnknown(inner, each.text)
	})
}

// part is a member of an object, or with no name an element of a list.
type part struct {
	name string
	text []byte
}

func (p part) equal(other part) bool { return bytes.Equal(p.text, other.text) }

// partsOf takes a text that is known to be JSON, and finds none in a scalar.
func partsOf(text []byte) (parts []part) {
	r := reader{tokens: tokens{text: text}, from: fromStore, lax: true}
	take := func(name []byte) *fault.Fault {
		start, each := r.end-len(r.token), part{name: string(name)}
		_, err := r.anything()
		each.text = text[start:r.end]
		parts = append(parts, each)
		return err
	}
	switch {
	case !r.advance(0, 0):
	case r.token[0] == '{':
		_ = r.members(take)
	case r.token[0] == '[':
		_ = r.elements(func() *fault.Fault { return take(nil) })
	}
	return parts
}

func byName(parts []part) map[string][]byte {
	texts := make(map[string][]byte, len(parts))
	for _, each := range parts {
		texts[each.name] = each.text
	}
	return texts
}

func joinParts(open byte, parts []part, end byte) []byte {
	text := []byte{open}
	for i, each := range parts {
		if i > 0 {
			text = append(text, ',')
		}
		if open == '{' {
			name, _ := encodeDelicate(&each.name) // Any string can be written.
			text = append(append(text, name...), ':')
		}
		text = append(text, each.text...)
	}
	return append(text, end)
}
