package cli

import (
	"os"
	"path/filepath"
	"strings"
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

func TestATokenFileThatLinksToNothingIsNamedAsSuch(t *testing.T) {
	link, target := filepath.Join(t.TempDir(), "token"), filepath.Join(t.TempDir(), "secret")
	if err := os.Symlink(target, link); err != nil {
		t.Fatal(err)
	}
	if _, err := loadToken(link); err == nil || !strings.Contains(err.Error(), "is a link to "+target) {
		t.Errorf("got %v", err)
	}
	want, err := loadToken(target)
	if err != nil {
		t.Fatal(err)
	}
	if got, err := loadToken(link); got != want {
		t.Errorf("once the target is there, the link gives %q, %v", got, err)
	}
}
