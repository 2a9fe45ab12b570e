package ledger

import (
	"harbourline.example/calltree/internal/protocol/format2"
	"harbourline.example/calltree/internal/protocol/format3"
	"harbourline.example/calltree/internal/protocol/format4"
	"harbourline.example/calltree/internal/protocol/limits"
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
	parsersOf2 = Parsers{request.ParseLoggedCall, format2.ParseQuery, format2.ParseDecree}.beforeFormat5()
	parsersOf3 = Parsers{request.ParseCall, format3.Fields.ParseQuery, format3.Fields.ParseDecree}.beforeFormat5()
	parsersOf4 = parsersOf5.beforeFormat5()
	parsersOf5 = Parsers{request.ParseCall, request.ParseQuery, request.ParseDecree}
)

func parsersOf(format uint32) Parsers {
	switch {
	case !rule.FieldsOfFormat3.In(format):
		return parsersOf2
	case !rule.FieldsOfFormat4.In(format):
		return parsersOf3
	case !rule.FieldsOfFormat5.In(format):
		return parsersOf4
	}
	return parsersOf5
}

func (p Parsers) beforeFormat5() Parsers {
	return Parsers{
		checking(p.Call, format4.CheckCall), checking(p.Query, format4.CheckQuery), checking(p.Decree, format4.CheckDecree),
	}
}

func checking[T any](parse func(_, _ []byte) (*T, error), check func(*T) error) func(_, _ []byte) (*T, error) {
	return func(consortium, raw []byte) (*T, error) {
		parsed, err := parse(consortium, raw)
		if err == nil {
			err = check(parsed)
		}
		if err != nil {
			return nil, err
		}
		return parsed, nil
	}
}
