package devnet

import (
	"fmt"
	"math"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// confine keeps the running validators to a share of the cores that this process may use.
func (n *Network) confine(percent float64) error {
	var all, kept unix.CPUSet
	if err := unix.SchedGetaffinity(0, &all); err != nil {
		return err
	}
	for cpu, wanted := 0, max(1, int(math.Round(float64(all.Count())*percent/100))); kept.Count() < wanted; cpu++ {
		if all.IsSet(cpu) {
			kept.Set(cpu)
		}
	}
	n.confined.Store(kept != all)
	// The second pass catches the threads that were started during the first.
	for range 2 {
		for _, v := range n.Validators() {
			threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", v.PID)) // A validator that is not running has none.
			for _, thread := range threads {
				if id, err := strconv.Atoi(thread.Name()); err == nil {
					_ = unix.SchedSetaffinity(id, &kept) // It fails only if the thread has ended.
				}
			}
		}
	}
	return nil
}
