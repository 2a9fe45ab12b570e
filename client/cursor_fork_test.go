package client_test

import (
	"errors"
	"testing"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/limits"
)

func TestACursorWhoseBlockAKeptForkLacksResumesFromTheFirstBlock(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.publish([]string{"first", "of the fork", "of the fork too"})
	_, _, err := idsFrom(t, s.accepting(s.cut(3)), "2.1.0123456789abcdef")
	if lost, ok := errors.AsType[*client.LostCursorError](err); !ok || lost.Resume().String() != "1.0@1" {
		t.Error(err)
	}
}

func TestAReaderOfChangesResumesBeforeTheKeptBlocksThatAreLaterThanItsOwn(t *testing.T) {
	t.Parallel()
	s, began := newScript(t), time.Now().Add(-time.Hour).Truncate(time.Second)
	s.with(func() { s.statesFormat = byte(limits.Format) })
	for minute := range 6 {
		s.with(func() { s.timeMs = began.Add(time.Duration(minute) * time.Minute).UnixMilli() })
		s.publish([]string{"-"})
	}
	s.enterNewestFormat()
	c := s.accepting(s.cut(6))
	s.publish([]string{"-"})
	for read, want := range map[time.Duration]string{150 * time.Second: "3.0@1", -time.Minute: "1.0@1", 5 * time.Minute: "7.0@1"} {
		span := client.ChangeRange{From: must(client.ParseCursor("100.1.0123456789abcdef")), FromTime: began.Add(read)}
		var err error
		for _, err = range c.Changes(patient(t), alice, "cash", span) {
			break
		}
		if lost, ok := errors.AsType[*client.LostCursorError](err); !ok || lost.Resume().String() != want {
			t.Errorf("a reader of %v should resume at %s: %v", read, want, err)
		}
	}
}

func TestAReaderResumesAtTheForkThatACutNames(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.with(func() { s.statesFormat = byte(limits.Format) })
	s.publish([]string{"first", "second", "of the fork", "of the fork too"})
	s.enterNewestFormat()
	c := s.accepting(s.cutOfFork(4, 3))
	s.publish([]string{"-"})
	for _, cursor := range []string{"100.1.0123456789abcdef", "4.1.0123456789abcdef", "4.0"} {
		_, _, err := idsFrom(t, c, cursor)
		if lost, ok := errors.AsType[*client.LostCursorError](err); !ok || lost.Resume().String() != "3.0@1" {
			t.Errorf("from %s: %v", cursor, err)
		}
	}
}
