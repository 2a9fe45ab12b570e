package cli

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
)

func TestGatewaysThatStartTogetherShareOneToken(t *testing.T) {
	for range 20 {
		dir := t.TempDir()
		path := filepath.Join(dir, "token")
		var tokens [8]string
		var started sync.WaitGroup
		gate := make(chan struct{})
		for i := range tokens {
			started.Go(func() {
				<-gate
				var err error
				if tokens[i], err = loadToken(path); err != nil {
					t.Error(err)
				}
			})
		}
		close(gate)
		started.Wait()
		stored, _ := os.ReadFile(path)
		for _, token := range tokens {
			if token+"\n" != string(stored) {
				t.Fatalf("a gateway has the token %q, and the file %q", token, stored)
			}
		}
		if files, _ := os.ReadDir(dir); len(files) != 1 {
			t.Fatalf("the folder holds %v", files)
		}
	}
}
