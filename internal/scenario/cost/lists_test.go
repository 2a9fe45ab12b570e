//go:build unix

package cost

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// listPaths returns the ways to a message's lists of numbers or strings, through at most so many nested messages.
func listPaths(message protoreflect.MessageDescriptor, depth int) (paths [][]protoreflect.FieldDescriptor) {
	for i := range message.Fields().Len() {
		field := []protoreflect.FieldDescriptor{message.Fields().Get(i)}
		if inner := field[0].Message(); inner == nil && field[0].IsList() {
			paths = append(paths, field)
		} else if inner != nil && depth > 0 {
			for _, rest := range listPaths(inner, depth-1) {
				paths = append(paths, slices.Concat(field, rest))
			}
		}
	}
	return paths
}

// arrange fills a list in pieces of so many runs. If a field on the way is in a oneof, its rivals come first.
func arrange(path []protoreflect.FieldDescriptor, runBytes, runs int) []byte {
	const total = 32 << 10
	piece, rivals := bytes.Repeat(within(path[len(path)-1].Number(), bytes.Repeat([]byte{1}, runBytes)), runs), []byte(nil)
	for _, outer := range slices.Backward(path[:len(path)-1]) {
		if piece = within(outer.Number(), piece); rivals != nil {
			rivals = within(outer.Number(), rivals)
		}
		for i := 0; outer.ContainingOneof() != nil && i < outer.ContainingOneof().Fields().Len(); i++ {
			if rival := outer.ContainingOneof().Fields().Get(i); rival != outer {
				rivals = append(rivals, within(rival.Number(), nil)...)
			}
		}
	}
	return append(rivals, bytes.Repeat(piece, max(total/len(piece), 1))...)
}

func TestNoListOfAnyMessageIsCostlyHoweverItIsCutUp(t *testing.T) {
	unknown := protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1)
	for _, d := range doors {
		for _, path := range listPaths(d.message, 2) {
			for _, cut := range []struct{ runBytes, runs int }{{1, 300}, {1, 20_000}, {8, 16}, {1000, 4}} {
				for _, tail := range [][]byte{nil, unknown} {
					encoded := append(arrange(path, cut.runBytes, cut.runs), tail...)
					run := target(func(input) cost { return d.cost(encoded) })
					if took := run(nil); took.memory > limit && run.confirm(nil, took).memory > limit {
						t.Errorf("%s, %s in pieces of %v, and then %x: %v", d.name, path[len(path)-1].FullName(), cut, tail, took)
					}
				}
			}
		}
	}
}
