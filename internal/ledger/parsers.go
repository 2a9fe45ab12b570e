package ledger

import (
	"harbourline.example/calltree/internal/protocol/format2"
	"harbourline.example/calltree/internal/protocol/format3"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/released"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
)

// Parsers read requests as one format does.
type Parsers struct {
	Call   func(consortium, raw []byte) (*request.Call, error)
	Query  func(consortium, raw []byte) (*request.Query, error)
	Decree func(consortium, raw []byte) (*request.Decree, error)
}

// Parsers returns those of the format in which the ledger's next payload is written.
func (v *View) Parsers() Parsers { return parsersOf(limits.Written(v.Format)) }

var (
	parsersOf2 = Parsers{request.ParseLoggedCall, format2.ParseQuery, format2.ParseDecree}.withFieldsOf(4)
	parsersOf3 = Parsers{request.ParseCall, format3.Fields.ParseQuery, format3.Fields.ParseDecree}.withFieldsOf(4)
	parsersOf4 = parsersOf8.withFieldsOf(4)
	parsersOf5 = parsersOf8.withFieldsOf(5)
	parsersOf6 = parsersOf8.withFieldsOf(6)
	parsersOf7 = parsersOf8.withFieldsOf(7)
	parsersOf8 = Parsers{request.ParseCall, request.ParseQuery, request.ParseDecree}
)

func parsersOf(format uint32) Parsers {
	switch {
	case !rule.FieldsOfFormat3.In(format):
		return parsersOf2
	case !rule.FieldsOfFormat4.In(format):
		return parsersOf3
	case !rule.FieldsOfFormat5.In(format):
		return parsersOf4
	case !rule.FieldsOfFormat6.In(format):
		return parsersOf5
	case !rule.FieldsOfFormat7.In(format):
		return parsersOf6
	case !rule.FieldsOfFormat8.In(format):
		return parsersOf7
	}
	return parsersOf8
}

func (p Parsers) withFieldsOf(format uint32) Parsers {
	return Parsers{
		checking(format, p.Call, released.CheckCall), checking(format, p.Query, released.CheckQuery),
		checking(format, p.Decree, released.CheckDecree),
	}
}

func checking[T any](
	format uint32, parse func(_, _ []byte) (*T, error), check func(uint32, *T) error,
) func(_, _ []byte) (*T, error) {
	return func(consortium, raw []byte) (*T, error) {
		parsed, err := parse(consortium, raw)
		if err == nil {
			err = check(format, parsed)
		}
		if err != nil {
			return nil, err
		}
		return parsed, nil
	}
}
