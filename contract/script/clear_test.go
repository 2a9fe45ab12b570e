package script

import (
	"reflect"
	"testing"

	"go.starlark.net/starlark"
)

// Clearing is charged by a dict's length, and the library wipes its whole table, which never shrinks.
func TestAClearedDictKeepsNoTable(t *testing.T) {
	dict := starlark.NewDict(2000)
	m := &machine{}
	m.left = 100
	if _, err := m.callNative(methods["dict"]["clear"], dict, nil, nil); err != nil {
		t.Fatal(err)
	}
	if buckets := reflect.ValueOf(dict).Elem().FieldByName("ht").FieldByName("table").Len(); buckets > 1 {
		t.Errorf("the next clear would wipe %d buckets, for one step", buckets)
	}
	if err := dict.SetKey(starlark.String("k"), starlark.None); err != nil || dict.Len() != 1 {
		t.Errorf("the dict is of no use afterwards: %v", err)
	}
}
