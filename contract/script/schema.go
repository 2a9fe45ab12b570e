package script

import (
	"maps"
	"slices"

	"harbourline.example/calltree/internal/protocol/schema"
)

var (
	anything = &schema.Type{Kind: schema.Any, Nullable: true}
	anyText  = &schema.Type{Kind: schema.String}
	// schemas are by the kinds of parameters.
	schemas = map[string]*schema.Type{
		"string": anyText, "int": {Kind: schema.Integer, Bits: 256, Signed: true}, "bool": {Kind: schema.Bool},
		"list": {Kind: schema.List, Element: anything}, "dict": {Kind: schema.Map, Key: anyText, Element: anything},
	}
)

// MethodNames implements schema.Program.
func (p *program) MethodNames() []string { return slices.Sorted(maps.Keys(p.methods)) }

// Schema implements schema.Handler.
func (m *method) Schema() schema.Method {
	args := &schema.Type{Kind: schema.Struct}
	for _, p := range m.parameters {
		args.Fields = append(args.Fields, schema.Field{Name: p.name, Optional: p.byDefault != nil, Type: schemas[p.kind]})
	}
	return schema.Method{Args: args, Named: m.named}
}
