package blockpath

import (
	"reflect"
	"testing"
)

func TestAPartUsesOnlyThoseListedBeforeIt(t *testing.T) {
	machine := reflect.TypeFor[Machine]()
	for i := range machine.NumField() {
		for field := range machine.Field(i).Type.Fields() {
			for j := i; j < machine.NumField(); j++ {
				if field.Type == reflect.PointerTo(machine.Field(j).Type) {
					t.Errorf("%s uses %s", machine.Field(i).Name, machine.Field(j).Name)
				}
			}
		}
	}
}
