package ledger

import (
	"runtime"
	"testing"
)

// beneath runs a function with so many more frames on the stack.
func beneath(frames int, run func()) {
	if frames == 0 {
		run()
		return
	}
	beneath(frames-1, run)
}

func TestADeepStackIsWalkedOnlyAFewTimes(t *testing.T) {
	const frames = 10_000
	beneath(frames, func() {
		walked := 0
		stack := wholeStack(func(skip int, to []uintptr) int {
			found := runtime.Callers(skip, to)
			walked += skip + found
			return found
		})
		if len(stack) < frames || walked > 3*len(stack) {
			t.Errorf("walked %d frames to find %d of %d", walked, len(stack), frames)
		}
	})
}

func TestAPanicIsSeenAtAnyDepth(t *testing.T) {
	var none map[int]int
	var nowhere *int
	for name, begin := range map[string]func(){
		"no panic":       func() {},
		"its own":        func() { panic("no") },
		"the runtime's":  func() { none[0]++ },
		"from a signal":  func() { *nowhere++ },
		"one that ended": func() { defer func() { _ = recover() }(); panic("no") },
	} {
		for frames := range 300 {
			var seen bool
			func() {
				defer func() {
					if panicking := recover() != nil; seen != panicking {
						t.Errorf("%s, %d frames away: got %v, want %v", name, frames, seen, panicking)
					}
				}()
				defer beneath(frames, func() { seen = isPanicking() })
				begin()
			}()
		}
	}
}
