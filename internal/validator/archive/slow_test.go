package archive_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"harbourline.example/calltree/internal/validator/nodepb"
)

// A request for a statement follows links through many files, and begins again whenever one of them is late.
func TestReadersOfSlowStorageGetOnByAskingAgain(t *testing.T) {
	// Which of many readers get in each other's way is a matter of chance.
	for _, readers := range append(slices.Repeat([]uint64{8}, 30), 1) {
		t.Run(fmt.Sprint(readers, " readers"), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				dir, b := moved(t, nil)
				restarted := newNetwork(t).add(cooled(t, dir, blocks, b, "first", nil), 0)
				runFor(t, time.Minute, restarted)
				b.delay = 20 * time.Second
				apart := restarted.Archive.LocalFrom() / 8
				request := func(reader uint64) (err error) {
					for n := reader; n < 8 && err == nil; n += readers {
						err = restarted.Archive.Read(1+n*apart, func(*nodepb.Archived) bool { return false })
					}
					return err
				}
				var all sync.WaitGroup
				for reader := range readers {
					all.Go(func() {
						time.Sleep(time.Duration(reader) * time.Second)
						for tries := 0; request(reader) != nil; tries++ {
							if time.Sleep(4 * time.Second); tries == 100 {
								t.Errorf("reader %d is still refused", reader)
								return
							}
						}
					})
				}
				all.Wait()
				time.Sleep(b.delay)
			})
		})
	}
}
