package client_test

import (
	"errors"
	"testing"

	"harbourline.example/calltree/client"
)

func TestAStatementNeverSaysToResumeBeyondItsReader(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.publish([]string{"1", "2", "3", "4", "lost", "lost too"})
	c := s.accepting(s.cut(4))
	for from, want := range map[string]string{"1": "2.0@1", "2.1": "2.0@1", "4": "5.0@1", "5": "5.0@1"} {
		period := client.Period{From: must(client.ParseBound(from)), To: must(client.ParseBound("6"))}
		for _, err := range c.Statement(patient(t), bob, bobsBalance, period) {
			if lost, ok := errors.AsType[*client.LostCursorError](err); !ok || lost.Resume().String() != want {
				t.Errorf("from %s, it should resume at %s: %v", from, want, err)
			}
		}
	}
}
