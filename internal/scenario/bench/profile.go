package bench

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"

	"golang.org/x/sync/errgroup"

	"harbourline.example/calltree/internal/scenario/canvass"
)

// profile records NAME.cpu for the driver and each validator over a time, and then NAME.heap.
func (n *Network) profile(ctx context.Context, dir string, over time.Duration) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	var profiling errgroup.Group
	for _, v := range n.validators() {
		fetch := func(path, extension string) error {
			return writeFile(filepath.Join(dir, v.Name+extension), func(file io.Writer) error {
				return canvass.Download(ctx, "http://"+v.AdminAddress+"/debug/pprof/"+path, file)
			})
		}
		profiling.Go(func() error {
			if v.PID == 0 || v.Paused {
				return nil
			}
			if err := fetch(fmt.Sprintf("profile?seconds=%.0f", max(1, over.Seconds())), ".cpu"); err != nil {
				return err
			}
			return fetch("heap", ".heap")
		})
	}
	profiling.Go(func() error {
		return writeFile(filepath.Join(dir, "driver.profile"), func(file io.Writer) error {
			if err := pprof.StartCPUProfile(file); err != nil {
				return err
			}
			defer pprof.StopCPUProfile()
			sleep(ctx, over)
			return writeFile(filepath.Join(dir, "driver.memory"), pprof.WriteHeapProfile)
		})
	})
	return profiling.Wait()
}
