package booking

import (
	"maps"
	"testing"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contracttest"
)

type object = map[string]any

var trip = object{"night": "may-1", "train": "ic7", "budget": 200}

// open returns the three ledgers with two rooms and one seat on sale.
func open(t *testing.T) *contracttest.Network {
	n := contracttest.New(t, contracttest.Config{
		Members: []string{"alice", "bob", "hotelier", "railway"},
		Ledgers: []contracttest.Ledger{{Name: "agency"}, {Name: "hotel"}, {Name: "train"}},
	})
	n.Deploy("agency", "trips.star")
	n.Deploy("hotel", "rooms.star")
	n.Deploy("train", "seats.star")
	n.Call("hotel/rooms.offer", object{"night": "may-1", "rooms": 2, "price": 120}, "hotelier").MustCommit(nil)
	n.Call("train/seats.offer", object{"train": "ic7", "seats": 1, "price": 45}, "railway").MustCommit(nil)
	return n
}

func TestBooksBothAndCancelsBoth(t *testing.T) {
	n := open(t)
	before := n.State()
	n.CallWithID("spring", "agency/trips.book", trip, "alice").MustCommit(nil)
	if rooms, seats := n.Balance("hotel/rooms/free/may-1"), n.Balance("train/seats/free/ic7"); rooms != 1 || seats != 0 {
		t.Errorf("%d rooms and %d seats are free, want 1 and 0", rooms, seats)
	}
	var listed map[string]struct{ Price int }
	if n.Call("agency/trips.trips", object{}, "alice").MustCommit(&listed); len(listed) != 1 || listed["spring"].Price != 165 {
		t.Errorf("the trips are %v, want spring at 165", listed)
	}
	if key := "hotel/rooms/stay/alice/spring"; !n.MayRead("alice", key) || n.MayRead("bob", key) {
		t.Error("a stay must be shown to its guest and not to another")
	}

	n.Call("agency/trips.cancel", object{"trip": "spring"}, "bob").MustAbort(contract.NotFound)
	n.Call("agency/trips.cancel", object{"trip": "spring"}, "alice").MustCommit(nil)
	if after := n.State(); !maps.Equal(before, after) {
		t.Errorf("cancelling left %v, want %v", after, before)
	}
}

func TestBooksNeitherIfAnythingFails(t *testing.T) {
	n := open(t)
	n.Call("agency/trips.book", object{"night": "may-1", "train": "ic7", "budget": 164}, "bob").MustAbort("too_dear")
	n.Call("agency/trips.book", trip, "alice").MustCommit(nil)
	before := n.State()
	n.Call("agency/trips.book", trip, "bob").MustAbort(contract.Insufficient)
	n.Call("hotel/rooms.reserve", object{"guest": "bob", "night": "may-1"}, "bob").MustAbort(contract.Unauthorized)
	if after := n.State(); !maps.Equal(before, after) || len(n.Holds()) > 0 || len(n.Events()) != 1 {
		t.Errorf("failed bookings left state %v, holds %v and events %v", after, n.Holds(), n.Events())
	}
}
