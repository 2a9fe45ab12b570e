package ledger_test

import "testing"

func TestADryRunThatChangesABalanceAndReadsItSeesASavedCall(t *testing.T) {
	for _, c := range []struct{ saved, dry, want string }{
		{"add f 100", "add f -50 balance f", "rehearsed {f=110}"},
		{"add f 100", "add f -50 add f -10 scan f", "rehearsed {f=100}"},
		{"add f -40", "add f 5 balance f add f -25 balance f", "rehearsed {f=25,f=0}"},
	} {
		w := newWorld(t, "a f 60", nil)
		w.restarts = true
		w.submit(w.fresh("saved", "b", "call a [ "+c.saved+" ]"))
		w.deliver(w.ledger("b"), w.ledger("a"))
		w.deliver(w.ledger("a"), w.ledger("b"))
		w.wantCommitted("saved")
		dry := w.fresh("dry", "a", c.dry)
		dry.DryRun = true
		w.submit(dry)
		w.pass(200)
		w.wantEnding("dry", c.want)
	}
}

func TestADryRunNeverShowsABalanceBelowZero(t *testing.T) {
	for _, c := range []struct{ dry, meanwhile, want string }{
		{"add f -50 call b [ ] balance f", "add f -60", "rejected insufficient"},
		{"add f -50 call b [ ] scan f", "add f -60", "rejected insufficient"},
		{"balance f call b [ ] add f -100 balance f", "add f 100", "rejected insufficient"},
	} {
		w := newWorld(t, "a f 60", nil)
		w.restarts = true
		dry := w.fresh("dry", "a", c.dry)
		dry.DryRun = true
		w.submit(dry, w.fresh("real", "a", c.meanwhile))
		w.wantCommitted("real")
		w.wantEnding("dry", c.want)
	}
}
