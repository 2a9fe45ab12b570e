package validator

import (
	"os"
	"testing"
	"time"
)

func TestThreadsTurnsAreReadAgainFromTheOpenFiles(t *testing.T) {
	files := waitFiles{open: map[int]*os.File{}}
	first, _ := files.totals()
	if first == 0 {
		t.Skip("this kernel keeps no statistics of waits")
	}
	main := files.open[os.Getpid()]
	for range 1000 { // Other tests' threads may end meanwhile, and take their turns with them.
		time.Sleep(time.Millisecond)
		turns, _ := files.totals()
		if turns > first && main != nil && files.open[os.Getpid()] == main {
			return
		}
		first = turns
	}
	t.Error("the turns never grew, or the files were opened again")
}
