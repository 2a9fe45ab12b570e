package script

import (
	"errors"
	"maps"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/segmentio/encoding/json"
	"go.starlark.net/starlark"

	"harbourline.example/calltree/contract/internal/fault"
	"harbourline.example/calltree/contract/internal/verbatim"
	"harbourline.example/calltree/internal/protocol/reason"
)

// Most objects have no more members, and most texts no more bytes, than these.
const (
	usualMembers = 8
	usualBytes   = 64
)

// fromJSON converts what package contract has decoded. An object's keys are put in order.
func (m *machine) fromJSON(data any) (starlark.Value, error) {
	if err := m.charge(1); err != nil {
		return nil, err
	}
	switch data := data.(type) {
	case bool:
		return starlark.Bool(data), nil
	case string:
		return starlark.String(data), m.charge(len(data) / bytesPerStep)
	case json.Number:
		return integer(data)
	case []any:
		elements := make([]starlark.Value, len(data))
		for i := range data {
			var err error
			if elements[i], err = m.fromJSON(data[i]); err != nil {
				return nil, err
			}
		}
		return starlark.NewList(elements), nil
	case map[string]any:
		return m.fromObject(data)
	case *verbatim.Flat:
		return m.dictOf(len(data.Members), func(i int) (string, starlark.Value, error) {
			value, err := m.fromMember(&data.Members[i])
			return data.Members[i].Name, value, err
		})
	}
	return starlark.None, nil
}

// fromMember charges as fromJSON does.
func (m *machine) fromMember(member *verbatim.Member) (starlark.Value, error) {
	if err := m.charge(1); err != nil {
		return nil, err
	}
	if member.IsText {
		return starlark.String(member.Text), m.charge(len(member.Text) / bytesPerStep)
	}
	return starlark.MakeInt64(member.Integer), nil
}

func integer(number json.Number) (starlark.Value, error) {
	if small, err := number.Int64(); err == nil {
		return starlark.MakeInt64(small), nil
	}
	if len(number) > intDigits {
		return nil, errLargeInt
	}
	large, ok := new(big.Int).SetString(string(number), 10)
	if !ok {
		return nil, fault.New(reason.ScriptNotInteger, number)
	}
	value := starlark.MakeBigInt(large)
	return value, checkInt(value)
}

func (m *machine) fromObject(object map[string]any) (starlark.Value, error) {
	names := slices.AppendSeq(make([]string, 0, usualMembers), maps.Keys(object))
	slices.Sort(names)
	return m.dictOf(len(names), func(i int) (string, starlark.Value, error) {
		value, err := m.fromJSON(object[names[i]])
		return names[i], value, err
	})
}

func (m *machine) dictOf(size int, member func(int) (string, starlark.Value, error)) (starlark.Value, error) {
	if err := m.charge(fillSteps(size)); err != nil {
		return nil, err
	}
	dict := m.newDict()
	for i := range size {
		name, value, err := member(i)
		if err == nil {
			err = errors.Join(m.charge(len(name)/bytesPerStep), dict.SetKey(starlark.String(name), value))
		}
		if err != nil {
			return nil, err
		}
	}
	return dict, nil
}

// writingSteps is the cost of writing a value, for each step of its weight.
const writingSteps = 2

// toJSON writes a value as package contract writes Go's maps and slices.
func (m *machine) toJSON(value starlark.Value) (verbatim.JSON, error) {
	if err := m.charge(writingSteps * m.weigh(value)); err != nil {
		return nil, err
	}
	if err := m.checkJSON(value); err != nil {
		return nil, err
	}
	return m.appendJSON(make([]byte, 0, usualBytes), value), nil
}

// checkJSON finds the first part that cannot be written, in the order in which a dict was filled.
func (m *meter) checkJSON(value starlark.Value) (err error) {
	switch value := value.(type) {
	case starlark.NoneType, starlark.Bool, starlark.Int:
	case starlark.String:
		return checkText(value)
	case *starlark.Dict:
		members := m.membersOf(value)
		for i := 0; i < len(members) && err == nil; i++ {
			if name, ok := members[i].key.(starlark.String); !ok {
				err = fault.New(reason.ScriptJSONKey, members[i].key.Type())
			} else if err = checkText(name); err == nil {
				err = m.checkJSON(members[i].value)
			}
		}
		m.drop(members)
	case starlark.Indexable:
		for i := 0; i < value.Len() && err == nil; i++ {
			err = m.checkJSON(value.Index(i))
		}
	default:
		return fault.New(reason.ScriptUnwritable, value.Type())
	}
	return err
}

func (m *meter) appendJSON(text []byte, value starlark.Value) []byte {
	switch value := value.(type) {
	case starlark.Bool:
		return strconv.AppendBool(text, bool(value))
	case starlark.Int:
		if small, fits := value.Int64(); fits {
			return strconv.AppendInt(text, small, 10)
		}
		return append(text, value.String()...)
	case starlark.String:
		return json.AppendEscape(text, string(value), 0)
	case *starlark.Dict:
		members := m.membersOf(value)
		slices.SortFunc(members, func(a, b member) int {
			return strings.Compare(string(a.key.(starlark.String)), string(b.key.(starlark.String)))
		})
		text = append(text, '{')
		for i, each := range members {
			text = m.appendJSON(append(m.appendJSON(separated(text, i), each.key), ':'), each.value)
		}
		m.drop(members)
		return append(text, '}')
	case starlark.Indexable:
		text = append(text, '[')
		for i := range value.Len() {
			text = m.appendJSON(separated(text, i), value.Index(i))
		}
		return append(text, ']')
	}
	return append(text, "null"...)
}

func separated(text []byte, earlier int) []byte {
	if earlier == 0 {
		return text
	}
	return append(text, ',')
}

// checkText catches a string that was sliced in the middle of a character, which JSON would silently alter.
func checkText(text starlark.String) error {
	if !utf8.ValidString(string(text)) {
		return fault.New(reason.ScriptEncoding)
	}
	return nil
}
