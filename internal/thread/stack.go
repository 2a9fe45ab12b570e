package thread

// roomyBytes makes a stack large enough for a check of certificates.
const roomyBytes = 24 << 10

// withRoom runs a new goroutine's work on a stack that has been grown in one step while it was empty. Go would otherwise double
// it several times, and each time walk and copy all of its frames.
func withRoom(run func()) {
	grow(false)
	run()
}

// grow needs a large frame, and does not touch it.
//
//go:noinline
func grow(touch bool) {
	if touch {
		var frame [roomyBytes]byte
		keep(frame[:])
	}
}

//go:noinline
func keep([]byte) {}
