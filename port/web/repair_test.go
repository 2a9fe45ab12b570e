package web_test

import (
	"net/http"
	"sync/atomic"
	"testing"

	"harbourline.example/calltree/port"
)

func TestAServiceIsToldWhichTryIsARepairs(t *testing.T) {
	for verb, want := range map[port.Verb]int64{port.Try: 1, port.Confirm: 0} {
		b := newBank("")
		var told atomic.Int64
		service := served(t, func(w http.ResponseWriter, r *http.Request) {
			if r.Header.Get("Calltree-Repair") == "true" {
				told.Add(1)
			}
			b.ServeHTTP(w, r)
		})
		if _, err := service.Carry(t.Context(), pageOf(verb, 1, 3).WithRepair(port.NewID(1, 2))); err != nil || told.Load() != want {
			t.Errorf("%d requests to %v have the header, and the error is %v", told.Load(), verb, err)
		}
	}
}
