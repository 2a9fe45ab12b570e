package cli_test

import (
	"io"
	"net/http"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/ops/config"
)

// checkMonitoring fails if the dashboard, the alerts or the manual name a metric that a validator does not have.
// The validator must have decided a call, and must hold something.
func checkMonitoring(t *testing.T, validatorFolder string) {
	settings, err := config.LoadValidator(validatorFolder)
	must(t, err)
	response, err := http.Get("http://" + settings.AdminListen + "/metrics")
	must(t, err)
	defer response.Body.Close()
	scraped, err := io.ReadAll(response.Body)
	must(t, err)

	metric := regexp.MustCompile(`\b(calltree|process)_[a-z_]+`)
	for _, file := range []string{"deploy/dashboard.json", "deploy/alerts.yml", "docs/monitoring.md"} {
		names := metric.FindAllString(read(t, filepath.Join("..", file)), -1)
		if len(names) == 0 {
			t.Errorf("%s names no metric", file)
		}
		for _, name := range names {
			if !strings.Contains(string(scraped), "# TYPE "+strings.TrimSuffix(name, "_bucket")+" ") {
				t.Errorf("%s names %s, which a validator does not have", file, name)
			}
		}
	}
}
