package budget

import (
	"testing"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
)

func stopped() (*Accounts, *time.Time) {
	now := time.Unix(1000, 0)
	return New(func() time.Time { return now }), &now
}

// admitted counts the messages that pass the door in ten seconds, if each then causes some work.
func admitted(share Share, each, causes Cost) (perSecond int) {
	a, now := stopped()
	for end := now.Add(10 * time.Second); now.Before(end); {
		wait := a.Admit(Peer{}, share, each)
		if *now = now.Add(wait); wait == 0 {
			perSecond++
			a.Charge(Peer{}, causes)
		}
	}
	return perSecond / 10
}

func TestAPeerGetsItsShareOfACoreAndNoMore(t *testing.T) {
	for name, c := range map[string]struct {
		share        Share
		each, causes Cost
		least, most  int
	}{
		"empty messages":                {Seat, Received(0), 0, 50_000, 51_000},
		"a MiB from another ledger":     {Foreign, Received(1 << 20), 0, 64, 70},
		"a MiB of old blocks":           {Seat, Received(50), Sent(1 << 20), 50, 61},
		"forgeries":                     {Seat, Received(500), Forgery, 1, 1},
		"more than it could save up":    {Foreign, Received(10 << 20), 0, 6, 7},
		"certificates of other ledgers": {Foreign, Received(500), Certificate, 140, 145},
	} {
		if got := admitted(c.share, c.each, c.causes); got < c.least || got > c.most {
			t.Errorf("%s: %d a second, want %d to %d", name, got, c.least, c.most)
		}
	}
}

// At 30,000 deals a second, one follower may forward every call of a ledger by itself, and a block comes every 14 ms.
func TestHonestPeersNeedLessThanTheirShares(t *testing.T) {
	const deals, blocks, callBytes, dealBytes = 30_000, 72, 600, 1000
	for name, c := range map[string]struct {
		share Share
		cost  Cost
	}{
		"a follower": {Seat, deals*(Received(callBytes)+Item) + blocks*(4*Received(500)+Signing/4)},
		"a leader":   {Seat, blocks * (Received(deals*dealBytes*2/blocks) + 4*Received(1000) + Signing/4)},
		"a carrier":  {Foreign, blocks * (Received(deals*dealBytes/blocks) + Certificate)},
	} {
		if used := time.Duration(c.cost) * time.Duration(c.share); used >= time.Second {
			t.Errorf("%s needs %v of its share in each second", name, used)
		}
	}
}

func TestOnlyWhatAMessageCausesPutsAPeerInDebt(t *testing.T) {
	a, now := stopped()
	for a.Admit(Peer{1}, Foreign, Received(limits.PayloadBytes)) == 0 {
		if a.Owes(Peer{1}) {
			t.Fatal("a message that has passed the door would be dropped")
		}
	}
	if a.Charge(Peer{2}, Forgery); !a.Owes(Peer{2}) || a.Owes(Peer{3}) {
		t.Fatal("the fine did not fall on the forger alone")
	}
	if *now = now.Add(time.Second); a.Owes(Peer{2}) {
		t.Fatal("the fine outlasts a second")
	}
}

func TestAPeerFillsOnlyItsOwnMemory(t *testing.T) {
	for bytes, want := range map[int]int{1: HeldBytes / LeastHeld, limits.PayloadBytes: 3} {
		a, _ := stopped()
		held := 0
		for a.Hold(Peer{1}, bytes) {
			held++
		}
		if a.Release(Peer{1}, bytes); held != want || !a.Hold(Peer{1}, bytes) || !a.Hold(Peer{2}, bytes) {
			t.Errorf("%d messages of %d bytes were held, want %d, and then room for more", held, bytes, want)
		}
	}
}

func TestSettledAccountsAreForgotten(t *testing.T) {
	a, now := stopped()
	a.Hold(Peer{}, HeldBytes)
	for n := range 4 * usualPeers {
		a.Charge(Peer{1, byte(n), byte(n >> 8)}, Message)
		*now = now.Add(time.Millisecond)
	}
	if len(a.accounts) > usualPeers || a.Hold(Peer{}, 1) {
		t.Errorf("%d accounts are kept, or one that holds memory was forgotten", len(a.accounts))
	}
}
