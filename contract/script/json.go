package script

import (
	"encoding/json"
	"errors"
	"maps"
	"math/big"
	"slices"
	"unicode/utf8"

	"go.starlark.net/starlark"

	"harbourline.example/calltree/contract/internal/fault"
	"harbourline.example/calltree/internal/protocol/reason"
)

// fromJSON converts what package contract has decoded. An object's keys are put in order.
func (m *meter) fromJSON(data any) (starlark.Value, error) {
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
	}
	return starlark.None, nil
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

func (m *meter) fromObject(object map[string]any) (starlark.Value, error) {
	if err := m.charge(fillSteps(len(object))); err != nil {
		return nil, err
	}
	dict := starlark.NewDict(len(object))
	for _, name := range slices.Sorted(maps.Keys(object)) {
		value, err := m.fromJSON(object[name])
		if err == nil {
			err = errors.Join(m.charge(len(name)/bytesPerStep), dict.SetKey(starlark.String(name), value))
		}
		if err != nil {
			return nil, err
		}
	}
	return dict, nil
}

// toJSON converts a value for package contract to encode.
func (m *meter) toJSON(value starlark.Value) (any, error) {
	if err := m.charge(2 * m.weigh(value)); err != nil {
		return nil, err
	}
	return plain(value)
}

func plain(value starlark.Value) (data any, err error) {
	switch value := value.(type) {
	case starlark.NoneType:
		return nil, nil
	case starlark.Bool:
		return bool(value), nil
	case starlark.Int:
		return json.Number(value.String()), nil
	case starlark.String:
		return string(value), checkText(value)
	case starlark.Indexable:
		elements := make([]any, value.Len())
		for i := 0; i < len(elements) && err == nil; i++ {
			elements[i], err = plain(value.Index(i))
		}
		return elements, err
	case *starlark.Dict:
		object := make(map[string]any, value.Len())
		for key, element := range value.Entries() {
			name, ok := key.(starlark.String)
			if !ok {
				return nil, fault.New(reason.ScriptJSONKey, key.Type())
			}
			if err = checkText(name); err == nil {
				object[string(name)], err = plain(element)
			}
			if err != nil {
				return nil, err
			}
		}
		return object, nil
	}
	return nil, fault.New(reason.ScriptUnwritable, value.Type())
}

// checkText catches a string that was sliced in the middle of a character, which JSON would silently alter.
func checkText(text starlark.String) error {
	if !utf8.ValidString(string(text)) {
		return fault.New(reason.ScriptEncoding)
	}
	return nil
}
