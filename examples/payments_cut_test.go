package examples_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
)

// mockGateway returns the address and the token's file.
func (o office) mockGateway(serve http.HandlerFunc) []string {
	server := httptest.NewServer(serve)
	o.Cleanup(server.Close)
	o.must(os.WriteFile(filepath.Join(o.dir, "token"), []byte("secret"), 0o600))
	return []string{server.URL, "token"}
}

func TestPythonReportsASplitPaymentAndGoesOn(t *testing.T) {
	o := office{t, t.TempDir()}
	access := o.mockGateway(func(w http.ResponseWriter, r *http.Request) {
		if call, _ := io.ReadAll(r.Body); strings.Contains(string(call), "INV-1") {
			w.WriteHeader(http.StatusFailedDependency)
			fmt.Fprint(w, `{"id":"INV-1","outcome":"split","code":"split","reason":"a cut has lost it"}`)
		} else {
			fmt.Fprint(w, `{"id":"INV-2","outcome":"committed"}`)
		}
	})
	o.must(os.WriteFile(filepath.Join(o.dir, "payments.csv"), []byte("id,amount\nINV-1,5\nINV-2,6\n"), 0o600))
	said, err := o.python("pay.py", append(access, "payments.csv")...).Output()
	if err == nil || !strings.Contains(string(said), "INV-1 split") || !strings.Contains(string(said), "INV-2 committed") {
		t.Errorf("it ended with %v, after:\n%s", err, said)
	}
}

func TestPythonOpensANewAccountAfterACut(t *testing.T) {
	const place = `{"key":"new","cursor":"9.1.00112233aabbccdd@1","balance":0}`
	o := office{t, t.TempDir()}
	var listings atomic.Int64
	access := o.mockGateway(func(w http.ResponseWriter, r *http.Request) {
		switch path := r.URL.Path; {
		case path == "/v1/member":
			fmt.Fprint(w, `{"member":"bob"}`)
		case path == "/v1/values":
			fmt.Fprintf(w, `{"values":[%s]}`, place)
		case path == "/v1/listing" && listings.Add(1) == 1:
			fmt.Fprint(w, `{"height":10,"values":[]}`)
		case path == "/v1/listing":
			fmt.Fprint(w, `{"height":20,"values":[{"key":"new"}]}`)
		case strings.HasSuffix(r.FormValue("from"), "@1"):
			fmt.Fprintf(w, `{"opening":%s,"closing":%[1]s,"changes":[],"more":false}`, place)
		default:
			http.Error(w, `{"reason":"the cursor is beyond the cut"}`, http.StatusBadRequest)
		}
	})
	for range 2 {
		o.run(o.python("reconcile.py", append(access, "books.db")...))
	}
}
